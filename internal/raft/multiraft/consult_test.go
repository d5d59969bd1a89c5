package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwoEmptiedReplicasWaitThroughRestartsUntilTheyAreForced(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(a, b)
		cl.images[a], cl.images[b] = emptyImage(), emptyImage()
		cl.start(a, b)
		for range 2 {
			cl.requireStuck(a)
			require.Equal(t, []NodeID{a, b}, cl.status(a).LostCopies)
			cl.crash(a, b, c)
			cl.start(a, b, c)
		}
		_, err := cl.force(c)
		require.NoError(t, err)
		cl.converge()
	})
}

// a has its floor from b, but nothing else yet, when b is emptied too.
func TestAnEmptiedReplicaKeepsTheFloorThatItHadFromAnother(t *testing.T) {
	for _, onThird := range []bool{true, false} {
		simulate(t, options{}, func(cl *cluster) {
			if !onThird {
				cl.isolate(c)
			}
			cl.write(0, 3, 0)
			time.Sleep(tickInterval)
			cl.crash(a)
			cl.heal()
			cl.only(reportsOnly)
			cl.images[a] = emptyImage()
			cl.start(a)
			time.Sleep(tickInterval)
			cl.restartFrom(b, emptyImage())
			time.Sleep(tickInterval)
			if cl.heal(); onThird {
				cl.converge()
				return
			}
			cl.requireStuck(a)
			require.Equal(t, []NodeID{a, b}, cl.status(a).LostCopies)
		})
	}
}

func TestAnEmptiedReplicaHeedsAnotherThatHasLostItsMachine(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.crash(c)
		cl.outgrow()
		saved := cl.status(a).Commit
		cl.crash(a, b)
		cl.images[a], cl.images[b] = image{fs: cl.images[a].fs}, emptyImage()
		cl.start(a, b, c)
		cl.requireStuck(b)
		require.Equal(t, []NodeID{a, b}, cl.status(b).LostCopies)
		loss, err := cl.force(c)
		require.NoError(t, err)
		require.Equal(t, saved, loss.Witnessed)
		cl.giveUp(40)
		cl.converge()
	})
}

func TestOldDisksWaitForTheServerThatTheGroupMayHaveMovedTo(t *testing.T) {
	simulate(t, options{site: []NodeID{a, b, c, d}, founding: func(cl *cluster) { cl.start(d) }}, func(cl *cluster) {
		oldA, oldB := cl.backup(a), cl.backup(b)
		cl.crash(c)
		cl.replace(c, d)
		cl.converge()
		cl.crash(a, b, d)
		cl.images[a], cl.images[b] = oldA, oldB
		cl.start(a, b, c)
		cl.requireStuck(a, d)
		_, err := cl.force(c)
		require.ErrorIs(t, err, UnnamedError{d})
		cl.start(d)
		cl.converge()
	})
}

func TestAWitnessThatIsHeardIsAwaitedHoweverLongItTakes(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(tickInterval)
		oldA, oldB := cl.backup(a), cl.backup(b)
		cl.crash(c, w)
		cl.write(0, 3, 0)
		cl.crash(a, b)
		cl.images[a], cl.images[b] = oldA, oldB
		cl.only(func(_ NodeID, m message) bool { return m.from != v })
		cl.start(c, w, a, b)
		cl.requireStuck(a, v)
		cl.heal()
		cl.requireStuck(a, v)
	})
}

// c leaves with entries that a never had. Then b and d, which stay, forget them.
func TestAMembershipFromAFormerVoterShowsThatEntriesAreLost(t *testing.T) {
	simulate(t, options{site: []NodeID{a, b, c, d}, founding: func(cl *cluster) { cl.start(d) }}, func(cl *cluster) {
		oldB := cl.backup(b)
		cl.crash(a)
		cl.write(0, 3, 0)
		cl.replace(c, d)
		cl.restartFrom(c, cl.backup(c)) // so that it asks, and learns that it has left
		time.Sleep(tickInterval)
		cl.crash(b, d)
		cl.images[b], cl.images[d] = oldB, emptyImage()
		cl.start(a, b, d)
		cl.requireStuck(b, c)
		_, err := cl.force(b)
		require.ErrorIs(t, err, BetterCopyError{c})
		_, err = cl.force(c)
		require.NoError(t, err)
		cl.converge()
	})
}

// d is promoted, and comes back as it was before it had caught up. Only b has lost a copy that counted.
func TestANewReplicaDoesNotCountAsALostCopy(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.only(func(to NodeID, m message) bool { return to != d || len(m.raft.GetEntries()) == 0 })
		cl.change((*Group).AddLearner, d)
		time.Sleep(2 * tickInterval)
		require.True(t, cl.status(d).Recovering)
		early := cl.backup(d)
		cl.heal()
		cl.change((*Group).Promote, d)
		cl.crash(d)
		cl.change((*Group).Remove, c)
		cl.write(0, 3, 0)
		cl.crash(a, b, c)
		cl.images[b], cl.images[d] = emptyImage(), early
		cl.start(a, b, d)
		cl.converge()
	})
}

func TestAWitnessCountsAsTheFourthOnceItsDiskIsPutBack(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.crash(a, b, c, v, w)
		disk := cl.images[v]
		cl.images[v] = emptyImage()
		cl.start(b, c, v, w)
		cl.requireStuck(b, a)
		cl.restartFrom(v, disk)
		cl.converge()
	})
}

// d is none of the group's five, but may have been forced to go on from a copy that it once had.
func TestFiveOfWhichTwoAreEmptyWaitForTheRestOfTheSiteUntilItIsGivenUp(t *testing.T) {
	simulate(t, options{witnesses: witnessed.witnesses, site: []NodeID{a, b, c, d, v, w}, founding: func(cl *cluster) { cl.start(d) }}, func(cl *cluster) {
		cl.crash(cl.runningIDs()...)
		cl.images[a], cl.images[v] = emptyImage(), emptyImage()
		cl.start(a, b, c, v, w)
		cl.giveUpWithNoLoss(d)
		cl.converge()
	})
}
