package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// regrowing forces a group on with some survivors, and gives it learners.
func (cl *cluster) regrowing(survivors, learners []NodeID) {
	lost := except(cl.founders, survivors...)
	cl.crash(cl.founders...)
	cl.start(survivors...)
	cl.forceAtABestCopy(0, lost...)
	cl.converge()
	cl.start(learners...)
	for _, id := range learners {
		cl.change((*Group).AddLearner, id)
	}
	cl.converge()
}

// forceAtABestCopy does what the operator's command does. Of the replicas that no other is ahead of, it takes the nth.
func (cl *cluster) forceAtABestCopy(n int, without ...NodeID) Loss {
	cl.t.Helper()
	var best []NodeID
	for _, id := range cl.runningIDs() {
		_, err := cl.node(id).group(0).Assess(context.Background(), without)
		if _, behind := errors.AsType[BetterCopyError](err); !behind {
			require.NoError(cl.t, err, "at node %d", id)
			best = append(best, id)
		}
	}
	require.NotEmpty(cl.t, best)
	loss, err := cl.force(best[n%len(best)], without...)
	require.NoError(cl.t, err)
	return loss
}

func TestRestartedSurvivorsGoOnFromALearnerThatIsAhead(t *testing.T) {
	fallsBehind := map[string]func(cl *cluster, survivors []NodeID){
		"a write was not flushed": func(cl *cluster, survivors []NodeID) {
			for _, id := range survivors {
				cl.node(id).stall("sync")
			}
			cl.leader(0).propose(0, "unflushed")
			time.Sleep(tickInterval)
			cl.crash(survivors...)
		},
		"old disks lack saved steps": func(cl *cluster, survivors []NodeID) {
			old := map[NodeID]image{}
			for _, id := range survivors {
				old[id] = cl.backup(id)
			}
			cl.converge()
			time.Sleep(tickInterval)
			cl.crash(survivors...)
			for id, disk := range old {
				cl.images[id] = disk
			}
		},
	}
	for how, fallBehind := range fallsBehind {
		for _, survivors := range [][]NodeID{{a}, {a, b}} {
			for _, learnerRestarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s on %v, the learner restarts: %v", how, survivors, learnerRestarts), func(t *testing.T) {
					simulate(t, options{}, func(cl *cluster) {
						cl.regrowing(survivors, []NodeID{d})
						fallBehind(cl, survivors)
						cl.site = append([]NodeID{d}, survivors...)
						if learnerRestarts {
							cl.crash(d)
							cl.start(d)
						}
						cl.start(survivors...)
						cl.requireStuck(a)
						require.True(t, cl.status(a).AwaitsForce)
						loss := cl.forceAtABestCopy(0)
						require.Equal(t, Loss{Kept: loss.Kept, Voters: cl.site, SurvivorsRestarted: true}, loss)
						cl.converge()
					})
				})
			}
		}
	}
}

func TestALearnerIsNotForcedWhileASurvivorHasKeptRunning(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.regrowing([]NodeID{a, b}, []NodeID{d})
		cl.site = []NodeID{a, b, d}
		cl.only(func(_ NodeID, m message) bool { return m.raft == nil })
		cl.crash(a, d)
		cl.start(a, d)
		time.Sleep(5 * time.Second)
		_, err := cl.force(d)
		require.ErrorContains(t, err, "no server was named")
		cl.heal()
		cl.converge()
	})
}

// The power goes at a random moment of the promotions, while some disks are slow and some links cut.
func TestAGroupThatAsksToBeForcedAgainCanBe(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, options{seed: seed}, func(cl *cluster) {
				random := rand.New(rand.NewPCG(seed, 2))
				survivors, learners := []NodeID{a, b}[:1+random.IntN(2)], []NodeID{d, v}[:1+random.IntN(2)]
				cl.regrowing(survivors, learners)
				all, leader := slices.Concat(survivors, learners), cl.leader(0)
				for _, id := range all {
					cl.node(id).slow("sync", time.Duration(random.IntN(20))*time.Millisecond)
					if random.IntN(6) == 0 {
						cl.cut(leader.id, id)
					}
				}
				for _, id := range learners[:random.IntN(len(learners)+1)] {
					go func() { _ = leader.group(0).Promote(context.Background(), id) }() // the power cut may end it
				}
				for range 1 + random.IntN(20) {
					leader.propose(0, cl.nextValue(0))
					time.Sleep(3 * time.Millisecond)
				}
				down := slices.DeleteFunc(slices.Clone(all), func(id NodeID) bool { return slices.Contains(learners, id) && random.IntN(3) == 0 })
				cl.crash(down...)
				cl.heal()
				cl.site = all
				cl.start(down...)
				time.Sleep(5 * time.Second)
				if slices.ContainsFunc(all, func(id NodeID) bool { return cl.status(id).AwaitsForce }) {
					cl.forceAtABestCopy(random.IntN(len(all)))
				}
				cl.converge()
			})
		})
	}
}
