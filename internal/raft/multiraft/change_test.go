package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// change repeats a membership call on whoever leads group 0, until it succeeds.
func (cl *cluster) change(call func(*Group, context.Context, NodeID) error, id NodeID) {
	cl.t.Helper()
	cl.await("a membership change", func() bool {
		leader := cl.leader(0)
		if leader == nil {
			return false
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		err := call(leader.group(0), ctx, id)
		require.NotErrorIs(cl.t, err, ErrBadChange)
		return err == nil
	})
}

func (cl *cluster) replace(old, replacement NodeID) {
	cl.t.Helper()
	cl.change((*Group).AddLearner, replacement)
	cl.change((*Group).Promote, replacement)
	cl.change((*Group).Remove, old)
}

func TestRepairReplacesADeadServer(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 5, 100)
		cl.crash(c)
		cl.start(d)
		cl.replace(c, d)
		cl.crash(a, b, d) // at once, and no machine has flushed
		cl.start(a, b, d)
		cl.converge()
		require.Equal(t, []NodeID{a, b, d}, cl.status(d).Voters)
		cl.crash(a)
		cl.converge()
	})
}

func TestDiskFromBeforeARepairDoesNotWaitForTheRemovedServer(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		old := cl.backup(b)
		cl.crash(c)
		cl.start(d)
		cl.replace(c, d)
		for _, disk := range []image{old, emptyImage()} {
			cl.write(0, 3, 0)
			cl.crash(d)
			cl.restartFrom(b, disk)
			time.Sleep(3 * time.Second)
			require.Equal(t, []NodeID{d}, cl.status(b).WaitingFor)
			cl.start(d)
			cl.converge()
			require.Equal(t, []NodeID{a, b, d}, cl.status(b).Voters)
		}
	})
}

func TestWipedVoterThatJoinsEmptyStillWaitsForAllVoters(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.change((*Group).Promote, d)
		cl.crash(c)
		cl.restartFrom(d, emptyImage())
		time.Sleep(3 * time.Second)
		require.Equal(t, []NodeID{c}, cl.status(d).WaitingFor)
		cl.start(c)
		cl.converge()
	})
}

func TestRestartWaitsForAVoterWhosePromotionNobodyHasApplied(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.converge()
		time.Sleep(tickInterval)
		old, commit := cl.backup(b), cl.status(a).Commit
		for _, n := range cl.running() {
			n.stall("apply")
		}
		ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
		defer cancel()
		require.ErrorIs(t, cl.node(a).group(0).Promote(ctx, d), context.DeadlineExceeded)
		require.Greater(t, cl.status(a).Commit, commit)
		cl.crash(d)
		cl.restartFrom(b, old)
		time.Sleep(time.Second)
		require.Equal(t, []NodeID{d}, cl.status(b).WaitingFor)
	})
}

func TestALearnerThatAloneHoldsItsPromotionSetsNoFloor(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.converge()
		time.Sleep(tickInterval)
		cl.only(func(to NodeID, m message) bool { return to == d || len(m.raft.GetEntries()) == 0 })
		ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
		defer cancel()
		require.ErrorIs(t, cl.node(a).group(0).Promote(ctx, d), context.DeadlineExceeded)
		cl.crash(b, c)
		cl.start(b, c) // They hear of the promotion from a, and so ask d too.
		time.Sleep(tickInterval)
		cl.restartFrom(a, emptyImage())
		cl.only(nil)
		cl.converge()
	})
}

// Whoever asks takes its floor from voters only, so one that has acknowledged writes must say that it is one.
func TestAnAnswerShowsAPromotionThatIsCommittedButNotApplied(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.converge()
		time.Sleep(tickInterval)
		defer cl.node(d).stall("apply")()
		cl.change((*Group).Promote, d)
		cl.write(0, 1, 0)
		views := make(chan members, 1)
		cl.only(func(_ NodeID, m message) bool {
			if m.from == d && m.kind == kindAnswer && len(views) == 0 {
				views <- m.report.view
			}
			return true
		})
		cl.node(d).engine.post(func() { cl.node(d).group(0).sendReport(b, kindAnswer, 0, 0) })
		require.True(t, (<-views).isVoter(d))
	})
}

func TestWrongFoundersOnAnEmptyDiskAreCorrectedByTheLog(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.replace(c, d)
		cl.crash(c, d)
		cl.images[d] = emptyImage()
		require.NoError(t, cl.add(cl.open(d), 0, []NodeID{d, a, b}, state{}))
		cl.converge()
		require.Equal(t, []NodeID{a, b, d}, cl.status(d).Voters)
	})
}

func TestReplicaMovesAwayAndBack(t *testing.T) {
	simulate(t, options{groups: 2}, func(cl *cluster) {
		cl.start(d)
		cl.replace(a, d) // the leader itself
		dropped := cl.node(a).group(0)
		require.NoError(t, cl.node(a).engine.Drop(0))
		require.ErrorIs(t, dropped.Barrier(context.Background()), ErrClosed)
		cl.write(0, 3, 0)

		cl.crash(a)
		n := cl.open(a)
		require.NoError(t, cl.add(n, 0, nil, state{}))
		require.NoError(t, cl.add(n, 1, nil, state{}))
		require.Empty(t, cl.status(a).Voters, "the dropped log came back")
		cl.replace(b, a)
		require.NoError(t, cl.node(b).engine.Drop(0))
		require.NoError(t, cl.add(cl.node(b), 0, nil, state{}))
		cl.replace(d, b)
		cl.converge()
		require.ElementsMatch(t, cl.founders, cl.status(b).Voters)
	})
}

func TestRemovedVoterGetsNoVotes(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.replace(c, d)
		cl.converge()
		cl.node(b).engine.Receive(c, raftFrame(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(uint64(c)), To: new(uint64(b)), Context: []byte("CampaignTransfer"),
			Term: new(uint64(9)), LogTerm: new(uint64(2)), Index: new(uint64(100)), Commit: new(origin.index),
		}))
		time.Sleep(tickInterval)
		require.EqualValues(t, 2, cl.status(b).Term)
	})
}

func TestSoleVoterGrowsToThree(t *testing.T) {
	simulate(t, options{founders: []NodeID{a}}, func(cl *cluster) {
		cl.start(b, c)
		for _, id := range []NodeID{b, c, c} {
			cl.change((*Group).AddLearner, id)
			cl.change((*Group).Promote, id)
		}
		cl.converge()
		cl.crash(a)
		cl.converge()
	})
}

func TestUnsafeChangesAreRefusedOrWait(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		ctx, g := context.Background(), cl.node(a).group(0)
		require.ErrorIs(t, cl.node(b).group(0).AddLearner(ctx, d), ErrNotLeader)
		require.ErrorIs(t, g.AddLearner(ctx, 0), ErrBadChange)
		require.ErrorIs(t, g.Promote(ctx, d), ErrBadChange)
		require.ErrorIs(t, g.Remove(ctx, c), ErrBadChange)

		require.NoError(t, g.AddLearner(ctx, d))
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		require.ErrorIs(t, g.Promote(limited, d), context.DeadlineExceeded, "d is not running")
		require.Equal(t, []NodeID{d}, cl.status(a).Learners)
		require.NoError(t, g.Remove(ctx, d))
		require.Empty(t, cl.status(a).Learners)

		cl.isolate(a)
		require.ErrorIs(t, g.Remove(ctx, d), ErrNotLeader, "a cut-off leader cannot know that it is done")
	})
}

// rotate keeps moving group 0 among four servers until ctx ends. A replica that
// leaves is not dropped, so that it goes on campaigning with its old membership.
func (cl *cluster) rotate(ctx context.Context) (changes int) {
	for ; ctx.Err() == nil; time.Sleep(tickInterval) {
		leader := cl.leader(0)
		if leader == nil {
			continue
		}
		g := leader.group(0)
		limited, cancel := context.WithTimeout(ctx, time.Second)
		if voters := g.Status().Voters; len(voters) == 4 {
			if g.Remove(limited, voters[changes%4]) == nil {
				changes++
			}
		} else if missing := a + b + c + d - voters[0] - voters[1] - voters[2]; g.AddLearner(limited, missing) == nil {
			if cl.promote(limited, g, missing) == nil {
				changes++
			}
		}
		cancel()
	}
	return changes
}

// Only the leader learns that c's removal is committed, and the caller gives up. Later the leader's disk is lost.
func TestARemovalCountsAsSavedOnlyOnceItCanOutliveADisk(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.start(d)
		cl.change((*Group).AddLearner, d)
		cl.change((*Group).Promote, d)
		cl.converge()
		removal := cl.status(a).Commit + 1
		cl.only(func(_ NodeID, m message) bool { return m.from != a || m.raft.GetCommit() < removal })
		ctx, cancel := context.WithTimeout(context.Background(), 2*pollInterval)
		defer cancel()
		require.Error(t, cl.node(a).group(0).Remove(ctx, c))
		require.Equal(t, []NodeID{a, b, d}, cl.status(a).Voters)
		require.False(t, cl.status(a).MembersSaved)

		// The next leader has no caller, and nothing to write.
		cl.crash(a, b, c, d)
		cl.heal()
		cl.images[a] = emptyImage()
		cl.start(a, b, c, d)
		cl.await("the removal to be saved", func() bool {
			leader := cl.leader(0)
			return leader != nil && len(cl.status(leader.id).Voters) == minVoters && cl.status(leader.id).MembersSaved
		})
		time.Sleep(time.Second)
		leader := cl.leader(0).id
		cl.crash(a, b, c, d)
		cl.images[leader] = emptyImage()
		cl.start(a, b, d)
		cl.converge()
	})
}

func TestAMusterFindsAFollowerThatHasJustDied(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.converge()
		time.Sleep(2 * tickInterval)
		leader := cl.node(a).group(0)
		require.NoError(t, leader.Muster(context.Background(), []NodeID{b, c}))
		time.Sleep(pollInterval)
		cl.isolate(c)
		require.ErrorIs(t, leader.Muster(context.Background(), []NodeID{b, c}), ErrBadChange)
	})
}
