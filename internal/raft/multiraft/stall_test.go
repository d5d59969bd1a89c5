package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadersStayWhileEveryDiskIsSlow(t *testing.T) {
	const groups = 6
	for _, flush := range []time.Duration{190 * time.Millisecond, 380 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(flush.String(), func(t *testing.T) {
			simulate(t, options{groups: groups}, func(cl *cluster) {
				terms := func() (all []uint64) {
					for id := range GroupID(groups) {
						all = append(all, cl.node(a).group(id).Status().Term)
					}
					return all
				}
				before := terms()
				for i, id := range []NodeID{a, b, c} {
					cl.node(id).slow("sync", flush+flush*time.Duration(i)/10)
				}
				for i := range GroupID(5 * groups) {
					cl.leader(i%groups).propose(i%groups, "x")
					time.Sleep(flush * 7 / 10)
					require.Equal(cl.t, before, terms())
				}
			})
		})
	}
}

func TestALeaderHandsOverOnceTheOtherDisksHaveRecovered(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		defer cl.node(a).stall("sync")()
		resumeB, resumeC := cl.node(b).stall("sync"), cl.node(c).stall("sync")
		cl.node(a).propose(0, "x")
		time.Sleep(10 * time.Second)
		resumeB()
		resumeC()
		time.Sleep(3 * tickInterval)
		require.NotEqual(t, a, cl.leader(0).id)
	})
}

func TestAStalledLeaderHandsOverToASlowFollower(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		defer cl.node(a).stall("sync")()
		cl.node(b).slow("sync", 380*time.Millisecond)
		cl.node(c).slow("sync", 380*time.Millisecond)
		cl.node(a).propose(0, "x")
		time.Sleep(5 * time.Second)
		require.NotEqual(t, a, cl.leader(0).id)
	})
}
