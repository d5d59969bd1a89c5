package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	slowCopyRate = 1 << 20
	// bulkyState takes two seconds at that rate.
	bulkyState = 2 * slowCopyRate
)

// fillBulky leaves every group with a bulky state, and its log trimmed.
func (cl *cluster) fillBulky() {
	for id := range GroupID(cl.groups) {
		cl.write(id, 32, bulkyState/32)
	}
	cl.outgrow()
}

func (cl *cluster) imports(id NodeID) (total int) {
	for group := range GroupID(cl.groups) {
		total += cl.node(id).machine(group).importCount()
	}
	return total
}

// leaveOnlyA has b and c fall behind a's trimmed log, in every group. A leader cannot trim what it has not saved, so they get old disks.
func (cl *cluster) leaveOnlyA() {
	oldB, oldC := cl.backup(b), cl.backup(c)
	cl.fillBulky()
	cl.crash(b, c)
	cl.images[b], cl.images[c] = oldB, oldC
}

func TestGroupsThatCannotSaveGetASecondCopyAtFullSpeedAndAThirdAtTheCopyRate(t *testing.T) {
	const groups = maxImports + 2
	simulate(t, options{groups: groups, budget: smallBudget, copyRate: slowCopyRate}, func(cl *cluster) {
		cl.leaveOnlyA()
		began := time.Now()
		cl.start(b, c)
		for id := range GroupID(groups) {
			cl.write(id, 1, 0)
		}
		require.Less(t, time.Since(began), 2*time.Second, "at the copy rate, one copy alone takes that long")
		require.Equal(t, groups, cl.imports(b)+cl.imports(c))
		cl.await("the third copies", func() bool { return cl.imports(b)+cl.imports(c) == 2*groups })
		require.Greater(t, time.Since(began), groups*2*time.Second)
		cl.converge()
	})
}

func TestAThirdCopyKeepsToTheRateThoughTheSecondHasOnlyJustEnded(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: slowCopyRate}, func(cl *cluster) {
		cl.leaveOnlyA()
		cl.start(c)
		second := cl.node(c).machine(0)
		cl.only(func(_ NodeID, m message) bool {
			if second.importCount() == 0 {
				return m.from != b || m.raft.GetType() != raftpb.MsgAppResp
			}
			return m.from != c
		})
		cl.start(b)
		cl.await("the second copy", func() bool { return cl.imports(c) == 1 })
		time.Sleep(electionTimeout / 2)
		require.Zero(t, cl.imports(b))
		require.Len(t, cl.node(b).engine.importTurns, 1)
		cl.heal()
		cl.converge()
	})
}

func TestAStuckUrgentCopyDoesNotHoldBackTheOther(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: slowCopyRate}, func(cl *cluster) {
		cl.leaveOnlyA()
		cl.start(b, c)
		resumeB, resumeC := cl.node(b).stall("importing"), cl.node(c).stall("importing")
		cl.await("an urgent copy", func() bool { return len(cl.node(b).engine.urgentTurns)+len(cl.node(c).engine.urgentTurns) == 1 })
		if len(cl.node(c).engine.urgentTurns) == 1 {
			resumeB, resumeC = resumeC, resumeB
		}
		began := time.Now()
		resumeC()
		cl.write(0, 1, 0)
		require.Less(t, time.Since(began), 4*time.Second)
		resumeB()
		cl.converge()
	})
}

func TestACopyForAGroupThatSavesKeepsToTheRateUnderANewLeader(t *testing.T) {
	simulate(t, options{budget: smallBudget, copyRate: slowCopyRate}, func(cl *cluster) {
		cl.crash(c)
		cl.fillBulky()
		cl.node(a).slow("exporting", 2*time.Second) // So none of the first copy arrives, and it is given up.
		cl.start(c)
		time.Sleep(time.Second)
		began := time.Now()
		cl.handOver(b)
		cl.await("the copy", func() bool { return cl.imports(c) == 1 })
		require.Greater(t, time.Since(began), 2*time.Second)
	})
}

func TestOrdinaryCopiesStandBackWhileAnUrgentOneMoves(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		e := cl.node(a).engine
		chunkTakes := func(urgentFor time.Duration) time.Duration {
			began := time.Now()
			require.NoError(t, e.paceUrgent(maxChunk))
			go func() {
				for ; time.Since(began) < urgentFor; time.Sleep(urgentLull / 4) {
					_ = e.paceUrgent(maxChunk)
				}
			}()
			require.NoError(t, e.paceOrdinary(e.ctx, maxChunk))
			return time.Since(began)
		}
		require.Equal(t, time.Second+urgentLull, chunkTakes(time.Second))
		require.Equal(t, longestYield, chunkTakes(2*longestYield))
	})
}
