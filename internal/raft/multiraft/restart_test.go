package multiraft

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Throughout, history fails a test in which a term has two leaders or an index
// two entries, and converge fails one that loses an acknowledged write.

func reportsOnly(_ NodeID, m message) bool { return m.report != nil }

func TestRestartWaitsForBothOthersAndSaysForWhom(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(b, c)
		cl.start(b)
		r := cl.node(a).propose(0, "x")
		time.Sleep(5 * time.Second)
		require.Equal(t, []NodeID{c}, cl.status(b).WaitingFor)
		require.True(t, r.finished() && !r.saved, "an append was handled before both answers")
		cl.start(c)
		cl.converge()
		require.Empty(t, cl.status(b).WaitingFor)
	})
}

func TestForgetfulHolderDoesNotHelpOverwriteAnEntry(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		old := cl.backup(b)
		cl.isolate(c)
		cl.write(0, 3, 0)
		cl.heal()
		cl.only(reportsOnly)
		cl.restartFrom(b, old)
		cl.await("the answers", func() bool { return cl.status(b).WaitingFor == nil })
		cl.crash(a)
		cl.heal()
		time.Sleep(10 * time.Second)
		require.Nil(t, cl.leader(0), "neither b nor c holds what was acknowledged")
		require.True(t, cl.status(b).Recovering)
		cl.start(a)
		cl.converge()
	})
}

func TestEmptyFollowerCatchesUpUnderTheSameLeader(t *testing.T) {
	simulate(t, options{groups: 3}, func(cl *cluster) {
		cl.write(0, 5, 0)
		appends := 0
		cl.only(func(to NodeID, m message) bool {
			if to == c && m.group == 0 && len(m.raft.GetEntries()) > 0 {
				appends++
			}
			return true
		})
		cl.restartFrom(c, emptyImage())
		cl.write(0, 1, 0)
		for range 500 {
			require.NoError(t, cl.node(a).group(0).Barrier(context.Background()))
		}
		cl.converge()
		cl.set(func() { require.Less(t, appends, 50, "the leader resends in a tight loop") })
	})
}

func TestPlainRestartOfAFollowerCausesNoElection(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(c)
		cl.start(c)
		cl.await("c to apply its log", func() bool { return len(cl.values(c)) == 1 })
		time.Sleep(3 * time.Second)
		require.EqualValues(t, 2, cl.status(c).Term)
	})
}

func TestForgetfulVoterDoesNotVoteTwiceInATerm(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		old := cl.backup(b)
		cl.cut(c, a)
		cl.only(func(_ NodeID, m message) bool { return m.from != c || m.raft.GetType() != raftpb.MsgApp })
		cl.node(c).engine.post(func() { // as if a had handed over
			cl.node(c).group(0).step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(a)), Term: new(uint64(2))})
		})
		cl.await("b to elect c", func() bool { return cl.status(c).Leader == c })
		cl.only(reportsOnly)
		cl.restartFrom(b, old)
		cl.await("the answers", func() bool { return cl.status(b).WaitingFor == nil })

		var responses []*raftpb.Message
		cl.only(func(_ NodeID, m message) bool {
			if m.raft.GetType() == raftpb.MsgVoteResp {
				responses = append(responses, m.raft)
			}
			return false
		})
		cl.node(b).engine.Receive(a, raftFrame(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(uint64(a)), To: new(uint64(b)),
			Term: new(uint64(3)), LogTerm: new(uint64(3)), Index: new(uint64(100)),
		}))
		time.Sleep(pollInterval)
		cl.heal()
		require.Len(t, responses, 1)
		require.True(t, responses[0].GetReject())
		cl.converge()
	})
}

func TestHeartbeatDoesNotCommitAnOverwrittenTail(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.isolate(a)
		for range 3 {
			cl.node(a).propose(0, "overwritten")
		}
		time.Sleep(tickInterval)
		old := cl.backup(a)
		cl.await("another leader", func() bool { return cl.leader(0).id != a })
		cl.heal()
		cl.converge()
		cl.restartFrom(a, old)
		cl.converge()
		require.NotContains(t, cl.values(a), "overwritten")
	})
}

func TestLeaderDoesNotCommitWhatItCouldForget(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		old := cl.backup(b)
		cl.node(a).stall("sync")
		cl.only(func(to NodeID, _ message) bool { return to != c })
		cl.node(a).propose(0, "e")
		time.Sleep(pollInterval) // b acknowledges e

		cl.only(func(to NodeID, m message) bool { return m.report != nil && m.from != a && to != a })
		cl.restartFrom(b, old)
		time.Sleep(pollInterval) // b has c's answer, without e

		cl.only(func(to NodeID, m message) bool { return m.from != b && to != b })
		time.Sleep(3 * tickInterval) // c acknowledges e, which makes two without a
		applied := slices.Contains(cl.values(c), "e")

		cl.only(func(to NodeID, m message) bool { return m.from != c && to != c })
		cl.crash(a)
		cl.start(a)
		cl.await("b to count as caught up", func() bool { return !cl.status(b).Recovering })
		cl.restartFrom(c, emptyImage())
		cl.heal()
		cl.converge()
		require.NotContains(t, cl.values(a), "e")
		require.False(t, applied, "e was committed, and then lost")
	})
}

func TestCandidateFlushesBeforeItAsksForVotes(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		resume := cl.node(b).stall("sync")
		cl.node(a).group(0).Transfer(b)
		time.Sleep(5 * pollInterval)
		require.EqualValues(t, 3, cl.status(b).Term)
		require.EqualValues(t, 2, cl.status(c).Term, "c saw a term that b could still forget")
		resume()
		cl.await("b to lead", func() bool { return cl.status(c).Leader == b })
	})
}

func TestFloorFallsWhenItsSourceLosesAnUncommittedTail(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.only(reportsOnly)
		cl.node(a).propose(0, "uncommitted")
		time.Sleep(pollInterval)
		cl.crash(b, c)
		cl.start(b, c)
		time.Sleep(tickInterval)
		for _, id := range []NodeID{b, c} {
			require.True(t, cl.status(id).Recovering && cl.status(id).WaitingFor == nil)
		}
		cl.restartFrom(a, emptyImage())
		cl.heal()
		cl.converge()
	})
}

func TestAnswersFromAnEarlierStartAreIgnored(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		var answers []message
		cl.only(func(to NodeID, m message) bool {
			if to == b && m.kind == kindAnswer {
				answers = append(answers, m)
			}
			return true
		})
		old := cl.backup(b)
		cl.restartFrom(b, old)
		cl.converge()
		cl.only(func(NodeID, message) bool { return false })
		cl.restartFrom(b, old)
		require.GreaterOrEqual(t, len(answers), 2)
		for _, m := range answers {
			o := outbox{frames: map[NodeID]*outFrame{}}
			o.addReport(b, 0, kindAnswer, m.report)
			cl.node(b).engine.Receive(m.from, o.frames[b].data)
		}
		time.Sleep(tickInterval)
		require.Equal(t, []NodeID{a, c}, cl.status(b).WaitingFor)
	})
}

func TestAnswersIncludeUnflushedWrites(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		old := cl.backup(b)
		resume := cl.node(a).stall("sync")
		cl.only(func(to NodeID, _ message) bool { return to != c })
		r := cl.node(a).propose(0, "e")
		time.Sleep(pollInterval) // b acknowledges e
		cl.only(reportsOnly)
		cl.restartFrom(b, old)
		time.Sleep(tickInterval)
		resume()
		<-r.done
		require.True(t, r.saved)
		require.True(t, cl.status(b).Recovering, "b lacks e, which was committed on its word")
		cl.heal()
		cl.converge()
	})
}

// damage flips a bit in the first batch of an image's log.
func damage(t *testing.T, i image) (name string) {
	names, err := i.fs.List("/data/raft/log")
	require.NoError(t, err)
	name = slices.Min(names)
	file, err := i.fs.OpenReadWrite("/data/raft/log/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	one := make([]byte, 1)
	_, err = file.ReadAt(one, 60)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{one[0] ^ 1}, 60)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	return name
}

func TestDamagedLogIsSetAsideAndTheServerRejoins(t *testing.T) {
	simulate(t, options{groups: 3}, func(cl *cluster) {
		for _, folder := range []string{"damaged-1", "damaged-2"} {
			cl.write(0, 5, 100)
			require.NoError(t, cl.node(a).machine(1).Flush())
			cl.crash(a)
			name := damage(t, cl.images[a])
			cl.start(a)
			cl.converge()
			_, err := cl.backup(a).fs.Stat("/data/raft/" + folder + "/" + name)
			require.NoError(t, err)
		}
	})
}

func TestSoleVoterRefusesToGoOnAfterDamage(t *testing.T) {
	simulate(t, options{founders: []NodeID{a}}, func(cl *cluster) {
		cl.crash(a)
		damage(t, cl.images[a])
		for range 2 {
			require.ErrorContains(t, cl.add(cl.open(a), 0, cl.founders, state{}), "/data/raft/damaged-1")
			cl.crash(a)
		}
	})
}

func TestMachineOlderThanItsTrimmedLogGetsACopy(t *testing.T) {
	simulate(t, options{budget: smallBudget}, func(cl *cluster) {
		cl.outgrow()
		cl.restartFrom(c, image{fs: cl.backup(c).fs})
		cl.converge()
		require.Equal(t, 1, cl.node(c).machine(0).importCount())
	})
}

func TestStoredFoundersOutrankThoseGiven(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.crash(c)
		require.NoError(t, cl.add(cl.open(c), 0, []NodeID{c}, state{}))
		require.Equal(t, cl.founders, cl.status(c).Voters)
		cl.converge()
	})
}
