package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// strandPromotion leaves d with the latest log, and with a promotion that only a knows to be committed. No flushed write is lost.
func (cl *cluster) strandPromotion() {
	cl.t.Helper()
	cl.start(d)
	cl.change((*Group).AddLearner, d)
	cl.converge()
	time.Sleep(tickInterval)
	commit := cl.status(a).Commit
	cl.only(func(_ NodeID, m message) bool { return m.raft.GetCommit() <= commit })
	ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
	defer cancel()
	require.ErrorIs(cl.t, cl.node(a).group(0).Promote(ctx, d), context.DeadlineExceeded)
	require.Contains(cl.t, cl.status(a).Voters, d)

	// b takes over, and its first entry reaches only d before its power goes.
	cl.isolate(a)
	successor, sent := cl.node(b), new(atomic.Bool)
	cl.only(func(to NodeID, m message) bool {
		switch {
		case m.raft == nil:
		case m.raft.GetType() == raftpb.MsgPreVote:
			return m.from == b
		case m.raft.GetType() == raftpb.MsgVote:
			successor.stall("sync")
		case len(m.raft.GetEntries()) > 0:
			sent.Store(true)
			return to == d
		}
		return true
	})
	cl.await("the successor's first entry", sent.Load)
	time.Sleep(pollInterval)
	cl.crash(b)
	require.NotContains(cl.t, cl.status(d).Voters, d)
	cl.heal()
	cl.start(b)
}

func TestAGroupElectsALeaderThoughItsLatestLogIsOnAVoterThatMissedItsPromotion(t *testing.T) {
	knownbug.Expect(t, "waited in vain for a write")
	simulate(t, options{}, func(cl *cluster) {
		cl.strandPromotion()
		cl.converge()
	})
}

func TestEmptyingAVoterThatMissedItsPromotionLetsTheGroupGoOn(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.strandPromotion()
		time.Sleep(3 * electionTimeout)
		cl.restartFrom(d, emptyImage())
		cl.converge()
	})
}
