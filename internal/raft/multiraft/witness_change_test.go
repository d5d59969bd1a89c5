package multiraft

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldDiskFindsTheNewWitnesses(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		old := cl.backup(b)
		cl.start(d)
		cl.isolate(c)
		cl.setWitnesses(0, d)
		cl.write(0, 3, 0)
		cl.crash(a, d)
		cl.restartFrom(b, old)
		cl.heal()
		cl.requireStuck(b, a, d)
		cl.start(d)
		cl.requireStuck(b, a)
		cl.start(a)
		cl.converge()
	})
}

func TestChangeOfWitnessesNeedsTheOldAndTheNew(t *testing.T) {
	for _, deaf := range [][]NodeID{{v, w}, {d}} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.start(d)
			cl.crash(c)
			last := cl.status(a).Commit
			cl.only(func(to NodeID, m message) bool {
				return m.kind != kindNote || m.report.end.index <= last || !slices.Contains(deaf, to)
			})
			ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
			defer cancel()
			require.ErrorIs(t, cl.node(a).group(0).SetWitnesses(ctx, []NodeID{d}), context.DeadlineExceeded)
			require.Equal(t, last, cl.status(a).Commit)
			cl.heal()
			cl.converge()
			require.Equal(t, []NodeID{d}, cl.status(b).Witnesses)
		})
	}
}

func TestNoSealOnceTheWitnessesMayBeGone(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		old := cl.backup(b)
		cl.isolate(c)
		cl.setWitnesses(0)
		cl.write(0, 3, 0)
		cl.crash(a)
		cl.restartFrom(b, old)
		cl.heal()
		cl.requireStuck(b, a)
		require.Less(t, cl.status(b).Term, uint64(termLeap))
	})
}

var fiveWitnessed = options{witnesses: []NodeID{v, w}, site: []NodeID{a, b, c, v, w}}

// Three servers of five may all have been abandoned. Any fourth will do, even the one that was replaced.
func TestWitnessReplacesADeadReplica(t *testing.T) {
	for _, fourth := range []NodeID{a, c} {
		simulate(t, fiveWitnessed, func(cl *cluster) {
			cl.crash(c)
			cl.replace(c, v)
			require.Equal(t, []NodeID{w}, cl.status(a).Witnesses)
			cl.crash(a, b, v, w)
			cl.start(b, v, w)
			cl.requireStuck(b, a, c)
			cl.start(fourth)
			cl.converge()
		})
	}
}

// The three may have been abandoned, though v never stopped.
func TestOneReplicaRestartsByTheWordOfItsOnlyWitnessAndAFourthServer(t *testing.T) {
	for _, fourth := range []NodeID{a, c} {
		simulate(t, fiveWitnessed, func(cl *cluster) {
			cl.crash(c)
			cl.replace(c, v)
			cl.crash(a, b)
			cl.start(b)
			cl.requireStuck(b, a, c)
			cl.start(fourth)
			cl.converge()
		})
	}
}

func TestADeadServerBecomesAWitnessAndKeepsItsWordWhenItIsBack(t *testing.T) {
	simulate(t, fiveWitnessed, func(cl *cluster) {
		cl.crash(c)
		cl.replace(c, v)
		cl.crash(b)
		cl.setWitnesses(0, c, w)
		cl.replace(b, w)
		require.Equal(t, []NodeID{c}, cl.status(a).Witnesses)
		old := cl.backup(v)
		cl.write(0, 3, 0)
		cl.crash(a, v, w)
		cl.images[v] = old
		cl.start(b, v, w)
		cl.requireStuck(w, a, c)
		cl.start(c)
		cl.converge()
	})
}

func TestAVoterStaysWhileTheGroupCouldNotSaveWithoutIt(t *testing.T) {
	simulate(t, options{witnesses: []NodeID{v}}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.change((*Group).Promote, d)
		cl.crash(c, v)
		time.Sleep(2 * electionTimeout)
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		require.ErrorIs(t, cl.node(a).group(0).Remove(ctx, b), context.DeadlineExceeded)
		cl.converge()
	})
}

func TestLearnerSetsTheFloorOfASealOnlyIfItIsPastItsPromotion(t *testing.T) {
	for _, past := range []bool{false, true} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.start(d)
			cl.change((*Group).AddLearner, d)
			cl.converge()
			cl.only(func(to NodeID, _ message) bool { return to == c || to == d })
			g := cl.node(a).group(0)
			ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
			defer cancel()
			require.ErrorIs(t, g.Promote(ctx, d), context.DeadlineExceeded)
			if past {
				cl.only(func(to NodeID, _ message) bool { return to == d })
				require.NoError(t, g.call(func() error { return g.raft().Propose(nil) }))
			}
			time.Sleep(tickInterval)
			cl.crash(a, b, c, v, w)
			cl.only(func(_ NodeID, m message) bool { return m.kind != kindTail })
			cl.start(b, c, v, w)
			time.Sleep(5 * time.Second)
			require.Equal(t, past, slices.Contains(cl.status(b).WaitingFor, a))
			require.Equal(t, past, cl.leader(0) == nil)
			cl.heal() // The learner's relay is as good as a's return.
			cl.converge()
			cl.start(a)
			cl.converge()
		})
	}
}

func TestUnfitWitnessesAreRefusedOrAwaited(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		g := cl.node(a).group(0)
		for _, ids := range [][]NodeID{{0}, {b}, {d, v, w}} {
			require.ErrorIs(t, g.SetWitnesses(ctx, ids), ErrBadChange)
		}
		require.ErrorIs(t, g.SetWitnesses(ctx, []NodeID{d}), context.DeadlineExceeded, "d is not running")
		cl.crash(c)
		cl.converge()
	})
	simulate(t, options{founders: []NodeID{a}}, func(cl *cluster) {
		require.ErrorIs(t, cl.node(a).group(0).SetWitnesses(context.Background(), []NodeID{d}), ErrBadChange)
	})
}
