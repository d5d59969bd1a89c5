package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// timeOfWrite saves one value through a.
func (cl *cluster) timeOfWrite(size int) time.Duration {
	start := time.Now()
	r := cl.node(a).propose(0, cl.nextValue(size))
	<-r.done
	require.True(cl.t, r.saved)
	return time.Since(start)
}

func TestAWriteTakesOneRoundWithWitnesses(t *testing.T) {
	for _, away := range []NodeID{0, c, v} {
		simulate(t, witnessed, func(cl *cluster) {
			cl.isolate(away)
			for range 20 {
				require.Equal(t, 2*hop, cl.timeOfWrite(100), "on fake time, with %d away", away)
			}
		})
	}
}

func TestAWriteThatIsTooLargeForATailTakesTwoRoundsAndTheNextOne(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(2 * tickInterval)
		require.Equal(t, 4*hop, cl.timeOfWrite(maxTailBytes))
		require.Equal(t, 2*hop, cl.timeOfWrite(100))
	})
}

func TestABusyLeaderSendsWitnessesOnlyPositions(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		var last time.Duration
		for start := time.Now(); time.Since(start) < 3*tickInterval; time.Sleep(pollInterval / 2) {
			last = cl.timeOfWrite(maxTailRate / 100)
		}
		require.Equal(t, 4*hop, last)
		time.Sleep(2 * tickInterval)
		require.Equal(t, 2*hop, cl.timeOfWrite(100))
	})
}

func TestANewLeaderIsReadyAfterOneEntryAndOneNote(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(tickInterval)
		var first, second time.Time
		before := cl.status(a).Commit
		cl.only(func(_ NodeID, m message) bool {
			for _, e := range m.raft.GetEntries() {
				if e.GetIndex() == before+1 && first.IsZero() {
					first = time.Now()
				}
			}
			if m.raft.GetCommit() > before && second.IsZero() {
				second = time.Now()
			}
			return true
		})
		cl.crash(a)
		cl.converge()
		cl.set(func() { require.Equal(t, 4*hop, second.Sub(first), "on fake time") })
	})
}

func TestWitnessesTailsAreNoCopies(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.only(func(_ NodeID, m message) bool { return len(m.raft.GetEntries()) == 0 })
		r := cl.node(a).propose(0, "e")
		time.Sleep(5 * tickInterval)
		for _, id := range []NodeID{v, w} {
			kept, flushed := cl.testimony(id, 0)
			require.True(t, flushed)
			require.Equal(t, [][]byte{[]byte("e")}, kept.tail.entries)
		}
		require.False(t, r.finished())
		cl.heal()
		cl.converge()
		time.Sleep(2 * tickInterval)
		kept, _ := cl.testimony(v, 0)
		require.Empty(t, kept.tail.entries, "two replicas have them")
	})
}

// The entry is saved on a, b and the witnesses. Then a is gone, and b has forgotten it.
func TestSurvivorsGetASavedEntryFromTheWitnesses(t *testing.T) {
	for _, restarted := range [][]NodeID{{b}, {b, c}, {b, c, v, w}} {
		for name, disk := range map[string]func(*cluster) image{
			"old":   func(cl *cluster) image { return cl.backup(b) },
			"empty": func(*cluster) image { return emptyImage() },
		} {
			t.Run(fmt.Sprint(name, restarted), func(t *testing.T) {
				simulate(t, witnessed, func(cl *cluster) {
					time.Sleep(tickInterval + tickInterval/4)
					forgetful := disk(cl)
					cl.only(func(to NodeID, _ message) bool { return to != c })
					cl.timeOfWrite(100)
					cl.crash(append(restarted, a)...)
					cl.heal()
					cl.images[b] = forgetful
					cl.start(restarted...)
					if name == "empty" || len(restarted) == 2 { // a, b and c may have saved more, with both witnesses late
						cl.giveUpWithNoLoss(a)
					}
					cl.converge()
					cl.start(a)
					cl.converge()
				})
			})
		}
	}
}

// The witnesses' tail continues only the log of c, which a and b have done without.
func TestAVoterThatWasShutOutGetsTheTailWhenItIsBack(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		time.Sleep(tickInterval + tickInterval/4)
		cl.only(func(to NodeID, m message) bool { return to != b || len(m.raft.GetEntries()) == 0 })
		cl.timeOfWrite(100)
		time.Sleep(2 * tickInterval)
		cl.only(func(_ NodeID, m message) bool { return len(m.raft.GetEntries()) == 0 })
		cl.node(a).propose(0, cl.nextValue(100))
		time.Sleep(4 * hop)
		cl.crash(a, b)
		cl.heal()
		cl.isolate(c)
		cl.images[a] = emptyImage()
		cl.start(a, b)
		time.Sleep(3 * sealAfter)
		require.Equal(t, []NodeID{c}, cl.status(b).WaitingFor)
		cl.heal()
		cl.converge()
	})
}

func TestATailOutlastsTrimmingAndARestart(t *testing.T) {
	simulate(t, options{groups: 2, budget: smallBudget, witnesses: witnessed.witnesses}, func(cl *cluster) {
		cl.only(func(_ NodeID, m message) bool { return m.group != 0 || m.raft.GetType() != raftpb.MsgApp })
		for range 3 {
			cl.node(a).propose(0, cl.nextValue(100))
			time.Sleep(pollInterval)
		}
		before, _ := cl.testimony(v, 0)
		require.Len(t, before.tail.entries, 3)
		for range 40 {
			cl.write(1, 1, smallBudget/8)
			time.Sleep(tickInterval / 2)
		}
		cl.crash(v)
		cl.start(v)
		after, _ := cl.testimony(v, 0)
		require.Greater(t, after.oldest(), before.at)
		require.Equal(t, before.tail, after.tail)
		cl.heal()
		cl.converge()
	})
}

func TestAWitnessVouchesForNoEntryBeyondAGap(t *testing.T) {
	run := func(after uint64, count int) tail { return tail{point{2, after}, make([][]byte, count)} }
	kept := testimony{end: point{2, 5}}
	kept.keep(run(5, 2), 1)
	require.Equal(t, point{2, 7}, kept.tail.reach(kept.end))
	require.False(t, kept.mayKeep(run(8, 1)), "it has vouched for 7, which only its tail may hold")
	require.False(t, kept.mayKeep(run(5, 1)))

	kept.end = point{2, 7}
	require.True(t, kept.mayKeep(run(8, 1)))
	kept.keep(run(8, 1), 2)
	require.Equal(t, point{2, 7}, kept.tail.reach(kept.end))
	kept.end = point{2, 8}
	require.Equal(t, point{2, 9}, kept.tail.reach(kept.end))
	require.Equal(t, point{1, 8}, kept.tail.reach(point{1, 8}), "a log of another term is not continued")
}

// No disk forgets. c answers b from before the witnesses' position and then reaches it, but only a and the witnesses get the last entry.
func TestATailGoesToAReplicaThatHasCaughtUpSinceItAnswered(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.crash(b)
		cl.write(0, 1, 100)
		cl.only(func(to NodeID, m message) bool {
			return m.kind != kindSeal && (to != b || len(m.raft.GetEntries()) == 0)
		})
		cl.start(b)
		time.Sleep(tickInterval)
		cl.write(0, 1, 100)
		cl.only(func(_ NodeID, m message) bool { return len(m.raft.GetEntries()) == 0 })
		cl.node(a).propose(0, cl.nextValue(100))
		time.Sleep(3 * tickInterval)
		cl.crash(a)
		cl.heal()
		cl.converge()
	})
}

// A flush has ended since the last pass, and the first tail makes the replica notice that it has reached its floor.
func TestARestartMayEndBetweenTwoWitnessesTails(t *testing.T) {
	simulate(t, witnessed, func(cl *cluster) {
		cl.isolate(b)
		time.Sleep(2 * electionTimeout)
		g := cl.node(b).group(0)
		require.NoError(t, g.call(func() error {
			level := &report{end: g.log.end()}
			g.restart = restart{recovering: true, vouchers: []NodeID{c}, answers: map[NodeID]*report{c: level}}
			g.restart.attested = map[NodeID]*report{v: level, w: level}
			g.afterFlush(nil)
			g.raiseTerm(g.log.term + 1)
			g.useTails()
			return nil
		}))
		cl.heal()
		cl.converge()
	})
}
