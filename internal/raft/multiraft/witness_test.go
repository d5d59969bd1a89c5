package multiraft

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// v and w are the usual witnesses.
const v, w NodeID = 5, 6

var witnessed = options{witnesses: []NodeID{v, w}}

func (cl *cluster) setWitnesses(id GroupID, ids ...NodeID) {
	cl.t.Helper()
	cl.await("the witnesses to be set", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		leader := cl.leader(id)
		return leader != nil && leader.group(id).SetWitnesses(ctx, ids) == nil
	})
}

func (cl *cluster) runningIDs() (ids []NodeID) {
	for _, n := range cl.running() {
		ids = append(ids, n.id)
	}
	return ids
}

// testimony returns what a running server has flushed as a witness.
func (cl *cluster) testimony(id NodeID, group GroupID) (t testimony, flushed bool) {
	e := cl.node(id).engine
	require.NoError(cl.t, e.call(func() error {
		t = e.store.testimonies[group]
		flushed = e.store.flushed(t.at)
		return nil
	}))
	return t, flushed
}

func (cl *cluster) requireStuck(id NodeID, waitingFor ...NodeID) {
	cl.t.Helper()
	time.Sleep(10 * time.Second)
	require.Nil(cl.t, cl.leader(0))
	require.Equal(cl.t, waitingFor, cl.status(id).WaitingFor)
}

func TestPowerCutUnderLoadWithAnyOneServerMissing(t *testing.T) {
	for _, missing := range []NodeID{a, b, c, v} {
		for _, slow := range []NodeID{b, c, w} {
			for hops := range 12 {
				t.Run(fmt.Sprintf("%d missing, %d slow, after %d hops", missing, slow, hops), func(t *testing.T) {
					simulate(t, witnessed, func(cl *cluster) {
						cl.node(slow).slow("sync", 20*time.Millisecond)
						for range hops {
							cl.node(a).propose(0, cl.nextValue(0))
							time.Sleep(hop)
						}
						all := cl.runningIDs()
						cl.crash(all...)
						cl.start(except(all, missing)...)
						cl.converge()
						cl.start(missing)
						cl.converge()
					})
				})
			}
		}
	}
}

func TestSurvivorsDoNotWaitForWhatOnlyTheLeaderHad(t *testing.T) {
	for _, restarted := range [][]NodeID{{b}, {b, c}, {b, c, v, w}} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.only(func(_ NodeID, m message) bool { return len(m.raft.GetEntries()) == 0 })
			cl.node(a).propose(0, "uncommitted")
			time.Sleep(3 * tickInterval)
			cl.crash(append(restarted, a)...)
			cl.heal()
			cl.start(restarted...)
			if len(restarted) == 2 { // a, b and c may have saved it, with both witnesses late
				cl.giveUpWithNoLoss(a)
			}
			cl.converge()
		})
	}
}

func TestForgetfulSurvivorRecoversFromTheOther(t *testing.T) {
	for _, forgetful := range []NodeID{b, v} {
		simulate(t, witnessed, func(cl *cluster) {
			old := cl.backup(forgetful)
			cl.write(0, 3, 0)
			cl.crash(a)
			restartWith := func(disk image) {
				cl.crash(b, c, v, w)
				cl.images[forgetful] = disk
				cl.start(b, c, v, w)
			}
			restartWith(old)
			cl.converge()
			restartWith(emptyImage())
			cl.giveUpWithNoLoss(a)
			cl.converge()
		})
	}
}

// giveUpWithNoLoss is for servers that could be abandoned ones. They must wait for the one that is away, and keep all if they are forced.
func (cl *cluster) giveUpWithNoLoss(away NodeID) {
	cl.t.Helper()
	cl.requireStuck(b, away)
	loss, err := cl.force(c, away)
	if better := (BetterCopyError{}); errors.As(err, &better) {
		loss, err = cl.force(better.At, away)
	}
	require.NoError(cl.t, err)
	require.Zero(cl.t, loss.Witnessed)
}

func TestSurvivorsWaitIfTheOnlyGoodCopyIsAway(t *testing.T) {
	for _, deaf := range []NodeID{v, w} {
		simulate(t, witnessed, func(cl *cluster) {
			old := cl.backup(b)
			cl.isolate(c)
			cl.isolate(deaf)
			cl.write(0, 3, 0)
			cl.crash(cl.runningIDs()...)
			cl.heal()
			cl.images[b] = old
			cl.start(b, c, deaf)
			cl.requireStuck(b, a, v+w-deaf)
			cl.start(v + w - deaf)
			cl.requireStuck(b, a)
			cl.start(a)
			cl.converge()
		})
	}
}

func TestWitnessesNoticeTwoReplicasRolledBackByMoreThanATick(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		oldB, oldC := cl.backup(b), cl.backup(c)
		cl.write(0, 3, 0)
		time.Sleep(tickInterval + pollInterval)
		cl.crash(a, b, c)
		cl.images[b], cl.images[c] = oldB, oldC
		cl.start(b, c)
		cl.requireStuck(c, a)
	})
}

// The leader holds b's acknowledgement, which b forgets. It then tries to make
// up its three copies from a server that has been sealed since.
func TestLeaderThatWasShutOutSavesNothing(t *testing.T) {
	thirds := map[string]func(*cluster) NodeID{
		"a witness":   func(*cluster) NodeID { return v },
		"the replica": func(*cluster) NodeID { return c },
		"a witness that forgot the seal": func(cl *cluster) NodeID {
			cl.restartFrom(v, emptyImage())
			return v
		},
	}
	for name, third := range thirds {
		t.Run(name, func(t *testing.T) {
			simulate(t, witnessed, func(cl *cluster) {
				old := cl.backup(b)
				cl.isolate(c)
				cl.write(0, 1, 0) // so that a knows the witnesses
				cl.heal()
				cl.converge()
				cl.set(func() { cl.blind = true })
				cl.only(func(to NodeID, m message) bool { return m.from != a || to == b })
				r := cl.node(a).propose(0, "e")
				time.Sleep(pollInterval)
				thaw := cl.freeze(a)
				cl.only(func(to NodeID, m message) bool { return to != a && m.from != a && m.raft == nil })
				cl.restartFrom(b, old)
				cl.await("b to do without a", func() bool { return cl.status(b).Term > termLeap })
				other := third(cl)
				cl.only(func(to NodeID, m message) bool { return to == a && m.from == other || m.from == a && to == other })
				thaw()
				<-r.done
				require.False(t, r.saved)
				cl.heal()
				cl.converge()
			})
		})
	}
}

// freeze stops a server's loop, and with it its clock.
func (cl *cluster) freeze(id NodeID) (thaw func()) {
	thawed := make(chan struct{})
	n := cl.node(id)
	n.engine.post(func() {
		select {
		case <-thawed:
		case <-n.dead:
		}
	})
	return func() { close(thawed) }
}

func TestSealLeavesBehindTermsThatOnlyTheAbsentVoterKnows(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		old := cl.backup(b)
		cl.only(func(to NodeID, m message) bool { return to <= b && m.from <= b })
		for range 3 {
			term := cl.status(a).Term
			cl.node(a).engine.post(func() { cl.node(a).group(0).raiseTerm(term + 1) })
			cl.await("b to elect a", func() bool { return cl.status(a).Term > term && cl.status(b).Leader != 0 && cl.status(b).Term > term })
		}
		unheard := cl.status(a).Term
		cl.crash(a)
		cl.restartFrom(b, old)
		cl.heal()
		cl.await("a leader", func() bool { return cl.leader(0) != nil })
		require.Greater(t, cl.status(cl.leader(0).id).Term, unheard)
		cl.start(a)
		cl.converge()
	})
}

func TestSavingNeedsAnyThreeOfTheFive(t *testing.T) {
	for _, stalled := range [][]NodeID{{v, w}, {b, v}, {c, w}} {
		simulate(t, witnessed, func(cl *cluster) {
			for _, id := range stalled {
				cl.node(id).stall("sync")
			}
			cl.write(0, 20, 0)
			require.EqualValues(t, 2, cl.status(a).Term)
		})
	}
	simulate(t, witnessed, func(cl *cluster) {
		cl.crash(a, v)
		cl.write(0, 3, 0)
		cl.crash(w)
		r := cl.leader(0).propose(0, "x")
		time.Sleep(5 * time.Second)
		require.False(t, r.finished(), "only two servers have it")
		cl.start(v)
		<-r.done
		require.True(t, r.saved)
	})
}

func TestOneLateServerCostsNoWaitAndTwoCostOne(t *testing.T) {
	for _, stalled := range [][]NodeID{{}, {c}, {v}, {c, v}, {v, w}} {
		simulate(t, witnessed, func(cl *cluster) {
			var resumes []func()
			for _, id := range stalled {
				resumes = append(resumes, cl.node(id).stall("sync"))
			}
			timeOfWrites := func() time.Duration {
				start := time.Now()
				for range 50 {
					r := cl.node(a).propose(0, cl.nextValue(0))
					<-r.done
					require.True(t, r.saved)
				}
				return time.Since(start)
			}
			// A second pass shows that the leader goes back to wanting four copies.
			for range 2 {
				if len(stalled) > 1 {
					require.InDelta(t, 2*tickInterval, timeOfWrites(), float64(tickInterval), "on fake time, %v", stalled)
				}
				require.Less(t, timeOfWrites(), tickInterval, "on fake time, %v", stalled)
				for _, resume := range resumes {
					resume()
				}
				cl.converge()
				time.Sleep(3 * tickInterval)
				for i, id := range stalled {
					resumes[i] = cl.node(id).stall("sync")
				}
			}
		})
	}
}

func TestAFourthServerIsAwaitedForOneToTwoTicksThoughTwoAreSuspected(t *testing.T) {
	for _, suspected := range [][]NodeID{nil, {v}, {v, w}} {
		for _, flush := range []time.Duration{pollInterval / 3, 4 * pollInterval, time.Second} {
			for phase := time.Duration(0); phase < tickInterval; phase += 3 * pollInterval {
				simulate(t, witnessed, func(cl *cluster) {
					cl.write(0, 3, 0)
					cl.set(func() { cl.suspected = suspected })
					time.Sleep(5*tickInterval + phase)
					cl.node(v).slow("sync", flush)
					cl.node(w).slow("sync", flush)
					took := cl.timeOfWrite(0)
					require.GreaterOrEqual(t, took, min(flush, tickInterval), "on fake time, %v", suspected)
					require.Less(t, took, 2*tickInterval+pollInterval, "on fake time, %v", suspected)
				})
			}
		}
	}
}

func TestNewLeaderBringsUpALaggardWithOnlyAWitnessBesides(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.isolate(c)
		cl.write(0, 3, 0)
		cl.only(func(to NodeID, m message) bool { return to != a || m.raft != nil })
		for range 3 { // more than Raft sends unacknowledged
			cl.node(a).propose(0, cl.nextValue(maxInflightBytes*3/8))
		}
		time.Sleep(tickInterval)
		cl.crash(a)
		cl.heal()
		cl.converge()
	})
}

func TestTestimonyOutlastsTrimmingAndDropping(t *testing.T) {
	simulate(t, options{groups: 2, budget: smallBudget}, func(cl *cluster) {
		cl.start(d)
		cl.replace(c, d)
		cl.setWitnesses(1, d)
		cl.setWitnesses(1)
		before, _ := cl.testimony(d, 1)
		require.NotZero(t, before.end)
		require.NoError(t, cl.node(d).engine.Drop(1))
		cl.outgrow()
		cl.crash(d)
		cl.start(d)
		after, _ := cl.testimony(d, 1)
		require.Greater(t, after.at, before.at)
		before.at = after.at
		require.Equal(t, before, after)
	})
}

func TestSealIsAnsweredOnlyOnceFlushed(t *testing.T) {
	for _, stalled := range []NodeID{c, v} {
		simulate(t, witnessed, func(cl *cluster) {
			time.Sleep(2 * tickInterval)
			cl.crash(a, b)
			cl.only(func(_ NodeID, m message) bool { return m.raft.GetType() != raftpb.MsgPreVote })
			resume := cl.node(stalled).stall("sync")
			cl.start(b)
			cl.requireStuck(b, a)
			require.Less(t, cl.status(b).Term, uint64(termLeap))
			require.Equal(t, stalled == c, cl.status(c).Term > termLeap, "replicas are sealed after the witnesses")
			resume()
			cl.heal()
			cl.converge()
		})
	}
}

// answerAndDie leaves b and c with a floor that only a reaches, by an entry that was never saved.
func (cl *cluster) answerAndDie() {
	cl.isolate(a)
	cl.node(a).propose(0, cl.nextValue(0))
	time.Sleep(pollInterval)
	all := cl.runningIDs()
	cl.crash(all...)
	cl.heal()
	cl.only(func(_ NodeID, m message) bool { return m.raft.GetType() != raftpb.MsgPreVote })
	cl.start(all...)
	time.Sleep(electionTimeout / 2)
	cl.crash(a)
	cl.heal()
}

func TestARestartDoesWithoutAServerThatDiesAfterItsAnswer(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.answerAndDie()
		cl.converge()
		cl.start(a)
		cl.converge()
	})
}

func TestWithNoWitnessesARestartSaysThatItWaitsForAServerThatDiedAfterItsAnswer(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.answerAndDie()
		cl.requireStuck(b, a)
		cl.start(a)
		cl.converge()
	})
}
