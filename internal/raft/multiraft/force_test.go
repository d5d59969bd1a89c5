package multiraft

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (cl *cluster) force(at NodeID, without ...NodeID) (Loss, error) {
	return cl.node(at).group(0).Force(context.Background(), without, nil)
}

// giveUp strikes values from the acknowledged ones.
func (cl *cluster) giveUp(count int) {
	h := cl.histories[0]
	h.mu.Lock()
	defer h.mu.Unlock()
	h.acked = h.acked[:len(h.acked)-count]
}

func TestForceKeepsAllThatASurvivorHolds(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.isolate(c)
		cl.write(0, 3, 0) // b does not know that the last is committed
		last := cl.status(a).Commit
		cl.crash(a, b, c)
		cl.heal()
		cl.start(b, c)
		cl.requireStuck(b, a)

		_, err := cl.force(c, a)
		better, _ := errors.AsType[BetterCopyError](err)
		require.Equal(t, b, better.At)
		assessed, err := cl.node(b).group(0).Assess(context.Background(), []NodeID{a})
		require.NoError(t, err)
		cl.requireStuck(b, a)

		loss, err := cl.force(b, a)
		require.NoError(t, err)
		require.Equal(t, Loss{Kept: last, Voters: []NodeID{b, c}}, loss)
		require.Equal(t, assessed, loss)
		cl.crash(b, c) // at once
		cl.start(b, c, d)
		cl.requireStuck(b)
		require.True(t, cl.status(b).AwaitsForce)
		_, err = cl.force(b)
		require.NoError(t, err)
		cl.converge()
		cl.change((*Group).AddLearner, d)
		cl.change((*Group).Promote, d)
		cl.crash(b)
		cl.converge()
	})
}

func TestForceReportsWhatWitnessesKnowAndOverridesAServerThatReturns(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(tickInterval)
		old, kept := cl.backup(b), cl.status(a).Commit
		cl.isolate(c)
		cl.write(0, 3, 0)
		require.NoError(t, cl.node(a).machine(0).Flush())
		cl.crash(a)
		cl.restartFrom(b, old)
		cl.heal()
		cl.requireStuck(b, a)

		loss, err := cl.force(b, a)
		require.NoError(t, err)
		require.Equal(t, Loss{Kept: kept, Witnessed: kept + 3, Voters: []NodeID{b, c}}, loss)
		cl.giveUp(3)
		cl.converge()

		cl.start(a)
		cl.change((*Group).AddLearner, a)
		cl.change((*Group).Promote, a)
		cl.setWitnesses(0, v, w)
		cl.converge()
		require.Equal(t, cl.values(b), cl.values(a))
	})
}

func TestForceOnARunningReplica(t *testing.T) {
	for _, one := range []struct {
		at      NodeID
		without []NodeID
	}{{a, []NodeID{b, c}}, {c, []NodeID{a, b}}, {a, []NodeID{c, v, w}}, {b, []NodeID{c, v, w}}} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.write(0, 3, 0)
			leader := cl.node(a)
			cl.crash(one.without...)
			if cl.node(a) != nil {
				leader.propose(0, "stuck")
				time.Sleep(pollInterval)
			}
			_, err := cl.force(one.at, one.without...)
			require.NoError(t, err)
			cl.converge()
			require.Equal(t, one.at, cl.status(one.at).Voters[0])
		})
	}
}

func TestAnIdleGroupThatStirsAsTheSurveyEndsIsNotForced(t *testing.T) {
	for name, stir := range map[string]func(leader *node){
		"an entry":   func(leader *node) { leader.propose(0, "late") },
		"a transfer": func(leader *node) { leader.group(0).Transfer(b) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, at := range []NodeID{a, b} {
				for early := 50 * time.Microsecond; early < tickInterval; early *= 2 {
					simulate(t, witnessed, func(cl *cluster) {
						cl.crash(c)
						time.Sleep(surveyTime)
						time.AfterFunc(surveyTime-early, func() { stir(cl.node(a)) })
						_, err := cl.force(at, c)
						require.ErrorContains(cl.t, err, "not stuck", "at node %d, %v before the end", at, early)
					})
				}
			}
		})
	}
}

func TestAnIdleGroupThatKeepsItsLeaderIsForcedOnlyIfItCannotSave(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.crash(c, w)
		time.Sleep(surveyTime)
		_, err := cl.force(a, c, w)
		require.ErrorContains(cl.t, err, "not stuck")
		cl.crash(v)
		time.Sleep(surveyTime)
		_, err = cl.force(a, c, w, v)
		require.NoError(cl.t, err)
	})
}

func TestForceIsRefusedUnlessItIsTheLastResort(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		refused := func(why string, at NodeID, without ...NodeID) {
			t.Helper()
			_, err := cl.force(at, without...)
			require.ErrorIs(t, err, ErrBadForce)
			require.ErrorContains(t, err, why)
		}
		cl.crash(c)
		refused("not stuck", a, c)
		refused("not stuck", b, c)
		cl.crash(a, b, w)
		cl.start(b)
		refused("none of", b, d)
		refused("node 2 is running", b, a, b, c)
		refused("node 5 is running", b, a, c, v)
		refused("node 3 does not answer", b, a)

		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() {
			_, err := cl.node(b).group(0).Force(ctx, []NodeID{a, c}, nil)
			done <- err
		}()
		time.Sleep(tickInterval)
		refused("under way", b, a, c)
		cancel()
		require.ErrorIs(t, <-done, context.Canceled)
		cl.start(a, c)
		cl.requireStuck(b, w)
		cl.start(w)
		cl.converge()
		require.Equal(t, cl.founders, cl.status(b).Voters)
	})
}

// While the survivor is frozen, its operator gives up on it, and the server with the last entries is brought back.
func TestAForceThatWasFrozenGivesNothingUp(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.isolate(c)
		cl.write(0, 3, 0)
		cl.crash(a, b, c)
		cl.heal()
		cl.start(c)
		survivor := cl.node(c).group(0)
		time.AfterFunc(surveyTime/2, func() { _ = survivor.call(func() error { time.Sleep(time.Minute); return nil }) })
		_, err := cl.force(c, a, b)
		require.ErrorIs(t, err, ErrBadForce)
		cl.start(a, b)
		cl.converge()
	})
}

// lastWriteOnlyInTails saves an entry on a, b and the witnesses, and cuts the power before they hear that two replicas have it.
func (cl *cluster) lastWriteOnlyInTails() {
	time.Sleep(tickInterval + tickInterval/4)
	cl.only(func(to NodeID, _ message) bool { return to != c })
	cl.timeOfWrite(100)
	cl.crash(a, b, c, v, w)
	cl.heal()
}

func TestForceKeepsWhatOnlyTheWitnessesHold(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.lastWriteOnlyInTails()
		cl.start(c, v, w)
		loss, err := cl.force(c, a, b)
		require.NoError(t, err)
		cl.converge()
		require.Zero(t, loss.Witnessed)
	})
}

func TestAGroupThatCanRecoverIsNotForcedHoweverLongItTakes(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.lastWriteOnlyInTails()
		cl.images[a], cl.images[b] = emptyImage(), emptyImage()
		cl.only(func(_ NodeID, m message) bool { return m.raft == nil })
		cl.start(a, b, c, v, w)
		_, err := cl.force(c)
		require.ErrorIs(t, err, ErrBadForce)
		cl.heal()
		cl.converge()
	})
}

func TestACopyFromALostServerDoesNotHoldUpItsAbandonment(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: smallBudget / 4}, func(cl *cluster) {
		cl.crash(c)
		for range 40 {
			cl.write(0, 1, smallBudget/8)
			time.Sleep(tickInterval / 2)
		}
		cl.start(c)
		g, importing := cl.node(c).group(0), false
		cl.await("a copy", func() bool { return g.call(func() error { importing = g.importing; return nil }) == nil && importing })
		cl.isolate(a)
		cl.isolate(b)
		time.Sleep(time.Second)
		_, err := g.Assess(context.Background(), []NodeID{a, b})
		require.NoError(t, err)
		cl.heal()
		cl.converge()
	})
}
