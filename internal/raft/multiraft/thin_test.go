package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	withNoSpare = options{usesSpares: true, witnesses: []NodeID{v, w}, site: []NodeID{a, b, c, v, w}}
	withSpare   = options{usesSpares: true, witnesses: []NodeID{v, w}, site: []NodeID{a, b, c, d, v, w}, founding: func(cl *cluster) { cl.start(d) }}
)

func TestAnEntryThatThreeServersSavedOutlastsAPowerCutAndTwoOldDisks(t *testing.T) {
	for _, site := range []options{withNoSpare, withSpare} {
		for _, savers := range [][]NodeID{{a, b, c}, {a, b, v}} {
			for _, away := range savers {
				t.Run(fmt.Sprintf("%d of %d save, %d is away", savers, site.site, away), func(t *testing.T) {
					simulate(t, site, func(cl *cluster) {
						time.Sleep(3 * tickInterval)
						forgetful := except(savers, away)
						old := []image{cl.backup(forgetful[0]), cl.backup(forgetful[1])}
						cl.crash(except([]NodeID{a, b, c, v, w}, savers...)...)
						cl.write(0, 1, 0)
						cl.crash(cl.runningIDs()...)
						cl.images[forgetful[0]], cl.images[forgetful[1]] = old[0], old[1]
						cl.start(except(site.site, away)...)
						time.Sleep(10 * time.Second)
						require.Nil(t, cl.leader(0), "it went on without the entry")
						if cl.start(away); away != v {
							cl.converge()
						}
					})
				})
			}
		}
	}
}

// The leader has yet to hear that the sixth server has joined.
func TestAnEntryOutlastsAPowerCutAndTwoOldDisksThoughItsLeaderKnewOfNoSpare(t *testing.T) {
	site := withSpare
	site.oldMaps = []NodeID{a}
	simulate(t, site, func(cl *cluster) {
		time.Sleep(3 * tickInterval)
		old := []image{cl.backup(a), cl.backup(b)}
		cl.crash(v, w)
		cl.write(0, 1, 0)
		cl.crash(cl.runningIDs()...)
		cl.images[a], cl.images[b], cl.oldMaps = old[0], old[1], nil
		cl.start(except(site.site, c)...)
		time.Sleep(10 * time.Second)
		require.Nil(cl.t, cl.leader(0), "it went on without the entry")
	})
}

// The others still have the map with the sixth server.
func TestAnEntryOutlastsAPowerCutAndTwoOldDisksThoughItsLeaderKnewThatTheSpareHadLeft(t *testing.T) {
	simulate(t, withSpare, func(cl *cluster) {
		time.Sleep(3 * tickInterval)
		old := []image{cl.backup(a), cl.backup(b)}
		cl.crash(v, w)
		cl.set(func() { cl.oldMaps = []NodeID{a} })
		time.Sleep(3 * tickInterval)
		cl.write(0, 1, 0)
		cl.crash(cl.runningIDs()...)
		cl.images[a], cl.images[b], cl.oldMaps = old[0], old[1], nil
		cl.start(except(withSpare.site, c)...)
		time.Sleep(10 * time.Second)
		require.Nil(cl.t, cl.leader(0), "it went on without the entry")
	})
}

// The sixth server is leaving, and goes only when the leader has said so.
func TestThreeServersSaveOnceTheirGroupHasGivenUpItsSpares(t *testing.T) {
	simulate(t, withSpare, func(cl *cluster) {
		time.Sleep(3 * tickInterval)
		cl.crash(v, w)
		require.True(cl.t, cl.leader(0).group(0).Status().UsesSpares)
		cl.set(func() { cl.oldMaps = []NodeID{a, b, c} })
		time.Sleep(time.Second)
		require.False(cl.t, cl.leader(0).group(0).Status().UsesSpares)
		cl.crash(d)
		cl.write(0, 1, 0)
	})
}

func TestASiteWithASpareComesBackFromAPowerCutWithoutAnyOneServer(t *testing.T) {
	for _, missing := range withSpare.site {
		for hops := range 6 {
			t.Run(fmt.Sprintf("%d missing, after %d hops", missing, hops), func(t *testing.T) {
				simulate(t, withSpare, func(cl *cluster) {
					for range hops {
						cl.node(a).propose(0, cl.nextValue(0))
						time.Sleep(hop)
					}
					cl.crash(withSpare.site...)
					cl.start(except(withSpare.site, missing)...)
					cl.converge()
				})
			})
		}
	}
}

func TestAPowerCutWaitsForAllThatMayHaveTheOnlyCopy(t *testing.T) {
	for _, c := range []struct {
		site    options
		missing []NodeID
	}{{withNoSpare, []NodeID{a}}, {withNoSpare, []NodeID{v}}, {withSpare, []NodeID{a, d}}} {
		simulate(t, c.site, func(cl *cluster) {
			cl.write(0, 1, 0)
			cl.crash(c.site.site...)
			cl.start(except(c.site.site, c.missing...)...)
			cl.requireStuck(b, c.missing...)
			cl.start(c.missing[len(c.missing)-1])
			cl.converge()
		})
	}
}

func TestThreeServersSaveOnlyWithASpareAndWaitOneRoundForIt(t *testing.T) {
	simulate(t, withSpare, func(cl *cluster) {
		cl.crash(c, w)
		cl.write(0, 1, 0)
		began := time.Now()
		cl.write(0, 1, 0)
		require.LessOrEqual(t, time.Since(began), pollInterval)
		cl.crash(d)
		waiting := cl.node(a).propose(0, cl.nextValue(0))
		time.Sleep(5 * time.Second)
		require.False(t, waiting.finished())
		cl.start(d)
		cl.await("the spare's word", waiting.finished)
		cl.converge()
	})
}
