package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestATransferOutlastsTheLossOfItsLastMessage(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		time.Sleep(2 * tickInterval)
		cl.only(func(_ NodeID, m message) bool { return m.raft.GetType() != raftpb.MsgTimeoutNow })
		cl.node(a).group(0).Transfer(b)
		time.Sleep(tickInterval)
		require.Equal(t, a, cl.status(b).Leader)
		cl.heal()
		time.Sleep(tickInterval)
		require.Equal(t, b, cl.status(b).Leader)
	})
}

func TestAnHeirThatHadGivenUpOnItsLeaderTakesOver(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		time.Sleep(2 * tickInterval)
		cl.only(func(to NodeID, m message) bool { return to != b || m.raft.GetType() == raftpb.MsgTimeoutNow })
		heir := cl.node(b).group(0)
		require.NoError(t, heir.call(func() error {
			heir.forgetLeader()
			must(heir.raft().Campaign())
			heir.handleReady()
			require.Equal(t, raft.StatePreCandidate, heir.role)
			return nil
		}))
		term := cl.status(a).Term
		cl.node(a).group(0).Transfer(b)
		time.Sleep(tickInterval)
		require.Equal(t, term+1, cl.status(b).Term)
		cl.heal()
		cl.converge()
	})
}
