package multiraft

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const smallBudget = 64 << 10

// outgrow writes several budgets to group 0, and gives the log time to be trimmed.
func (cl *cluster) outgrow() {
	for range 5 {
		cl.write(0, 8, smallBudget/8)
		time.Sleep(3 * tickInterval)
	}
}

func (cl *cluster) logBytes(id NodeID) (total int64) {
	fs := cl.backup(id).fs
	names, err := fs.List("/data/raft/log")
	require.NoError(cl.t, err)
	for _, name := range names {
		info, err := fs.Stat("/data/raft/log/" + name)
		require.NoError(cl.t, err)
		total += info.Size()
	}
	return total
}

// footprint is the budget, plus the smallest segments at both ends, ready and recyclable.
const footprint = smallBudget + 8*64<<10

func TestLogIsTrimmedAndIdleGroupsDoNotPinIt(t *testing.T) {
	simulate(t, options{groups: 3, budget: smallBudget}, func(cl *cluster) {
		for range 8 {
			cl.outgrow()
		}
		require.LessOrEqual(t, cl.logBytes(a), int64(footprint))
		cl.crash(a, b, c)
		cl.start(a, b, c)
		cl.converge()
		require.Zero(t, cl.node(b).machine(0).importCount())
	})
}

func TestLogIsTrimmedOnlyUpToWhatIsDurable(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		for _, n := range cl.running() {
			n.stall("flush")
		}
		cl.outgrow()
		cl.crash(a, b, c)
		cl.start(a, b, c)
		cl.converge()
	})
}

func TestLogStopsGrowingWhileAMachineCannotFlush(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		resume := cl.node(a).stall("flush")
		for range 200 {
			cl.node(a).propose(0, cl.nextValue(smallBudget/8))
			time.Sleep(pollInterval)
		}
		require.LessOrEqual(t, len(cl.values(a)), 1+fullBudgets*8)
		resume()
		cl.converge()
		require.Len(t, cl.values(a), 202)
	})
}

func TestEntriesThatCannotBeAppliedDoNotPinTheLog(t *testing.T) {
	simulate(t, options{groups: 2, budget: smallBudget}, func(cl *cluster) {
		cl.write(1, 3, 100)
		cl.crash(a, b, c)
		stored := cl.images[a].machines[1]
		cl.groups = 1 // group 1 is in the log, and has no machine
		cl.start(a, b, c)
		for range 8 {
			cl.outgrow()
		}
		require.LessOrEqual(t, cl.logBytes(a), int64(footprint))
		cl.crash(a, b, c)
		require.Empty(t, stored.Values)
		cl.groups = 2
		cl.start(a, b, c)
		cl.converge()
	})
}

func TestLaggingFollowerIsServedFromDiskWithinTheBudget(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 50, 64<<10)
		time.Sleep(3 * tickInterval)
		require.NoError(t, cl.node(a).engine.call(func() error {
			if len(cl.node(a).group(0).log.cached) > 0 {
				return errors.New("applied entries are still in memory")
			}
			return nil
		}))
		cl.start(c)
		cl.converge()
		require.Zero(t, cl.node(c).machine(0).importCount())
	})
}

func TestSlowCopyUnderLoadIsTakenOnceAndDeposesNobody(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.crash(c)
		cl.outgrow()
		cl.start(c)
		cl.node(c).slow("received", 3*time.Second)
		for range 40 {
			cl.write(0, 1, smallBudget/16)
			time.Sleep(tickInterval)
		}
		cl.converge()
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
		require.EqualValues(t, 2, cl.status(c).Term)
	})
}

func TestCrashAtEachStepOfACopy(t *testing.T) {
	steps := map[string]NodeID{"export": a, "exporting": a, "importing": c, "received": c, "imported": c, "reset": c}
	for step, at := range steps {
		for name, victims := range map[string][]NodeID{"sender": {a}, "receiver": {c}, "all": {a, b, c}} {
			t.Run(step+"/"+name, func(t *testing.T) {
				simulate(t, options{budget: smallBudget}, func(cl *cluster) {
					cl.crash(c)
					cl.outgrow()
					cl.start(c)
					reached, resumed, n := make(chan struct{}), make(chan struct{}), cl.node(at)
					reach := sync.OnceFunc(func() { close(reached) })
					pause := func() error {
						reach()
						select {
						case <-resumed:
						case <-n.dead:
						}
						return nil
					}
					n.on(step, pause)
					if step == "reset" { // the flush that moves the log up to the copy
						n.on("imported", func() error { n.on("sync", pause); return nil })
					}
					<-reached
					cl.crash(victims...)
					close(resumed)
					cl.start(victims...)
					cl.converge()
				})
			})
		}
	}
}

func TestFailedExportIsTriedAgain(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.crash(c)
		cl.outgrow()
		reads := 0
		cl.node(a).on("exporting", func() error {
			if reads++; reads == 2 {
				return errors.New("unreadable")
			}
			return nil
		})
		cl.start(c)
		cl.converge()
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
	})
}

// handOver moves the lead of group 0, and gives the others time to hear of it.
func (cl *cluster) handOver(to NodeID) {
	cl.leader(0).group(0).Transfer(to)
	time.Sleep(3 * tickInterval)
	require.Equal(cl.t, to, cl.leader(0).id)
}

func TestACopyFromAnEarlierTermIsGivenUp(t *testing.T) {
	for name, leaders := range map[string][]NodeID{"another leader": {b}, "the same leader": {b, a}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{budget: smallBudget}, func(cl *cluster) {
				cl.crash(c)
				cl.outgrow()
				cl.node(a).slow("exporting", 2*time.Second)
				cl.node(b).slow("exporting", 2*time.Second)
				cl.start(c)
				time.Sleep(time.Second)
				for _, id := range leaders {
					cl.handOver(id)
				}
				cl.converge()
				require.Equal(t, 1, cl.node(c).machine(0).importCount())
			})
		})
	}
}

// A recovering replica that is sent nothing raises the term, which would end every other copy of the group.
func TestALeaderDoesNotWaitForACopyThatWasGivenUp(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.crash(c)
		cl.outgrow()
		cl.node(a).stall("export")
		cl.node(b).stall("export")
		cl.start(c)
		time.Sleep(time.Second)
		cl.node(a).on("export", nil)
		cl.handOver(b)
		term := cl.status(b).Term
		cl.handOver(a)
		cl.converge()
		require.Equal(t, term+1, cl.status(c).Term)
	})
}

func TestACopyThatIsGivenUpStopsWaitingForItsTurn(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.crash(c)
		cl.outgrow()
		cl.start(c)
		e, g := cl.node(c).engine, cl.node(c).group(0)
		for range maxImports {
			e.importTurns <- struct{}{}
		}
		queued := func(from NodeID) (is bool) {
			require.NoError(t, e.call(func() error {
				is = g.importing && g.source.peer == from
				return nil
			}))
			return is
		}
		cl.await("the first copy", func() bool { return queued(a) })
		cl.handOver(b)
		cl.await("the second copy", func() bool { return queued(b) })
		cl.crash(a, b)
		time.Sleep(2 * streamIdleTimeout)
		require.False(t, queued(b), "it outlived its sender")
		<-e.importTurns
		cl.start(a, b)
		cl.converge()
	})
}

func TestARefusedCopyIsToldWhy(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		offer := func(group GroupID, term uint64) error {
			s := &chunkStream{raw: bufferStream{new(bytes.Buffer)}}
			require.NoError(t, s.send(appendNumbers(nil, copyVersion, uint64(group), term, 0, 0)))
			return cl.node(c).engine.serveCopy(s)
		}
		require.ErrorContains(t, offer(1, 2), "no replica")
		require.ErrorContains(t, offer(0, 1), "in term 2")
		cl.crash(a, b, c)
		cl.start(c)
		require.ErrorContains(t, offer(0, 2), "has restarted")
	})
}

type bufferStream struct{ *bytes.Buffer }

func (bufferStream) Close() error { return nil }

func TestCutOrAlteredStreamNeverReadsAsWhole(t *testing.T) {
	var sent bytes.Buffer
	require.NoError(t, (&chunkStream{raw: bufferStream{&sent}}).sendAll(bytes.NewBufferString("some state")))
	read := func(raw []byte) ([]byte, error) {
		return io.ReadAll(&chunkReader{stream: &chunkStream{raw: bufferStream{bytes.NewBuffer(raw)}}})
	}
	data, err := read(sent.Bytes())
	require.NoError(t, err)
	require.Equal(t, "some state", string(data))
	for i := range sent.Len() {
		_, err = read(sent.Bytes()[:i])
		require.Error(t, err)
		altered := bytes.Clone(sent.Bytes())
		altered[i] ^= 1
		_, err = read(altered)
		require.Error(t, err)
	}
}

func TestACopyThatIsArrivingOutlastsElections(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: 2 * maxChunk}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 24, maxChunk/2)
		cl.outgrow()
		cl.start(c)
		for round := 0; cl.node(c).machine(0).importCount() == 0; round++ {
			require.Less(t, round, 10, "the copy starts over at each election")
			time.Sleep(2 * time.Second)
			cl.handOver([]NodeID{b, a}[round%2])
		}
		cl.converge()
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
	})
}

func TestANewLeaderKeepsItsLogForAFormerLeadersCopy(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: 2 * maxChunk}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 24, maxChunk/2)
		cl.outgrow()
		cl.start(c)
		time.Sleep(2 * time.Second)
		cl.node(b).on("export", func() error {
			t.Error("the new leader makes a copy of its own")
			return nil
		})
		cl.handOver(b)
		cl.outgrow()
		cl.converge()
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
	})
}

func TestACopyFromAFormerLeaderEndsWithItsSender(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: 2 * maxChunk}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 24, maxChunk/2)
		cl.outgrow()
		cl.start(c)
		time.Sleep(2 * time.Second)
		cl.handOver(b)
		cl.isolate(a)
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
	})
}

func TestAFollowerKeepsItsLogForACopyInCaseItComesToLead(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: 2 * maxChunk}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 24, maxChunk/2)
		cl.outgrow()
		cl.start(c)
		time.Sleep(time.Second)
		cl.node(b).on("export", func() error {
			t.Error("the new leader makes a copy of its own")
			return nil
		})
		cl.outgrow()
		cl.handOver(b)
		cl.converge()
		time.Sleep(2 * formerPatience)
		held, follower := cl.status(a).Commit, cl.node(a).group(0)
		cl.outgrow()
		var base uint64
		require.NoError(t, follower.call(func() error { base = follower.log.base.index; return nil }))
		require.Greater(t, base, held, "the log is still held")
	})
}

func TestACopyThatEndsBetweenLeadersIsKept(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: 2 * maxChunk}, func(cl *cluster) {
		cl.crash(c)
		cl.write(0, 24, maxChunk/2)
		cl.outgrow()
		cl.start(c)
		time.Sleep(2 * time.Second)
		cl.handOver(b)
		time.Sleep(2 * tickInterval)
		cl.only(reportsOnly)
		cl.await("the copy", func() bool { return cl.node(c).machine(0).importCount() == 1 })
		require.Zero(t, cl.status(c).Leader)
		for _, id := range []NodeID{a, b} {
			cl.node(id).on("export", func() error {
				t.Error("the next leader makes another copy")
				return nil
			})
		}
		time.Sleep(time.Second)
		cl.heal()
		cl.converge()
	})
}
