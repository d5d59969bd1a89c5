package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// commitUnheard has a commit a change of members, and cuts it off before any other replica hears of that.
func (cl *cluster) commitUnheard(call func(*Group, context.Context, NodeID) error, id NodeID) {
	cl.t.Helper()
	cl.converge()
	time.Sleep(tickInterval)
	before := cl.status(a)
	cl.only(func(_ NodeID, m message) bool { return m.raft.GetCommit() <= before.Commit })
	ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
	defer cancel()
	require.ErrorIs(cl.t, call(cl.node(a).group(0), ctx, id), context.DeadlineExceeded)
	require.NotEqual(cl.t, before.Voters, cl.status(a).Voters)
	cl.isolate(a)
}

// electUnheard has a successor take over, whose entries reach at most one other replica. It calls voted before the first is written.
func (cl *cluster) electUnheard(successor, reached NodeID, voted func()) {
	cl.t.Helper()
	sent := new(atomic.Bool)
	cl.only(func(to NodeID, m message) bool {
		switch {
		case m.raft == nil:
			return m.kind != kindTail
		case m.raft.GetType() == raftpb.MsgPreVote:
			return m.from == successor
		case m.raft.GetType() == raftpb.MsgVote:
			voted()
		case len(m.raft.GetEntries()) > 0:
			sent.Store(m.from == successor)
			return to == reached
		}
		return true
	})
	cl.await("the successor's first entry", sent.Load)
	time.Sleep(pollInterval)
}

// strandPromotion leaves d with the latest log, and with a promotion that only a knows to be committed. b is off, and no flushed write is lost.
func (cl *cluster) strandPromotion() {
	cl.t.Helper()
	cl.start(d)
	cl.change((*Group).AddLearner, d)
	cl.commitUnheard((*Group).Promote, d)
	successor := cl.node(b)
	cl.electUnheard(b, d, func() { successor.stall("sync") })
	cl.crash(b)
	require.NotContains(cl.t, cl.status(d).Voters, d)
}

func (cl *cluster) growToFour() {
	cl.start(d)
	cl.change((*Group).AddLearner, d)
	cl.change((*Group).Promote, d)
}

func TestAGroupElectsALeaderThoughItsLatestLogIsOnAVoterThatMissedItsPromotion(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.strandPromotion()
		cl.heal()
		cl.start(b)
		cl.converge()
	})
}

func TestAGroupElectsALeaderThoughOnlyADeadServerKnewOfAPromotion(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.strandPromotion()
		cl.crash(a)
		cl.heal()
		cl.start(b)
		cl.converge()
		cl.start(a)
		cl.converge()
	})
}

// b has the latest log, and takes it that three of four must vote. No replica restarts.
func TestAGroupElectsALeaderThoughItsLatestLogIsOnAVoterThatMissedARemoval(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.growToFour()
		cl.commitUnheard((*Group).Remove, c)
		cl.electUnheard(b, 0, func() {})
		cl.crash(c, d)
		time.Sleep(3 * electionTimeout)
		cl.heal()
		cl.converge()
	})
}

// c acknowledges d's first entry and forgets it. It then hears that d was removed, and so does not ask it.
func TestALeaderThatMissedItsOwnRemovalSavesNothingOnceOthersKnowOfIt(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.growToFour()
		cl.commitUnheard((*Group).Remove, d)
		cl.electUnheard(d, c, func() {})
		commit := cl.status(d).Commit
		cl.crash(c)
		cl.heal()
		apart := func(to NodeID, m message) bool {
			return m.raft == nil || m.from != a && to != a && m.from != c && to != c
		}
		cl.only(func(to NodeID, m message) bool { return apart(to, m) && len(m.raft.GetEntries()) == 0 })
		cl.images[c] = emptyImage()
		cl.start(c)
		time.Sleep(3 * tickInterval)
		require.Empty(t, cl.status(c).WaitingFor)

		cl.only(apart)
		time.Sleep(3 * tickInterval)
		require.Equal(t, commit, cl.status(d).Commit)
		cl.crash(d)
		cl.heal()
		cl.converge()
	})
}

// Version 4 reads a report as far as vouched, and does nothing with an empty tail.
func TestARelayBeginsAsAnEmptyTail(t *testing.T) {
	relay := &raftpb.Message{Index: new(uint64(6)), Entries: []*raftpb.Entry{{Index: new(uint64(7)), Data: []byte("entry")}}}
	empty, body := appendNumbers(new(report).appendTo(nil), bit(false)), (&report{relay: relay}).appendTo(nil)
	require.Equal(t, empty, body[:len(empty)])
	read, err := parseReport(body)
	require.NoError(t, err)
	require.Equal(t, "entry", string(read.relay.GetEntries()[0].GetData()))
}
