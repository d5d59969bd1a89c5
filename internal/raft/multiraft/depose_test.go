package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReplicaThatKeepsUpDeposesItsLeader(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.only(func(to NodeID, m message) bool { return to != c || len(m.raft.GetEntries()) == 0 })
		cl.node(b).group(0).Depose(a)
		time.Sleep(time.Second)
		led := cl.status(b)
		require.Equal(t, b, led.Leader)
		cl.node(c).group(0).Depose(b)
		time.Sleep(time.Second)
		require.Equal(t, led.Term, cl.status(b).Term)
	})
}
