package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// failOnBoard queues a request, and returns the upload of its failure on a tractor of some version.
func failOnBoard(r *rig, version uint32) *pb.Command {
	tractor := hostOf(firstBoot)
	tractor.Version = version
	r.ok(r.step(job, &entry{Run: firstBoot, Begin: &tesselv1.Begin{Host: tractor}}))
	id := &tesselv1.RequestID{Name: "x"}
	r.ok(st.Queue(job, id, nil))
	command := r.inbox(job)[0].GetRequest().Command
	return r.upload(&entry{Request: &tesselv1.Handled{Id: id, Command: command, Digest: chain.Digest(job, command, nil), Refusal: refusal.New(refusal.HandlerFailed, "a bug")}})
}

func TestARepeatedUploadIsToldAgainWhichFailuresDoNotStand(t *testing.T) {
	r := newRig(t)
	upload := failOnBoard(r, 4)
	require.Equal(t, []uint64{2}, r.ok(upload).Spared)
	require.Equal(t, []uint64{2}, r.idle(upload).Spared)
	require.Zero(t, r.inbox(job)[0].AnsweredAt)
}

// Its tractor knew no other outcome, and replicas of version 4 have applied such steps.
func TestAFailureInASpoolOfVersion3KeepsItsVerdict(t *testing.T) {
	r := newRig(t)
	require.Empty(t, r.ok(failOnBoard(r, 3)).Spared)
	require.EqualValues(t, 2, r.inbox(job)[0].AnsweredAt)
}

func TestAParkedRequestThatRanOnBoardCannotBeDiscardedAndIsSoonGone(t *testing.T) {
	r := newRig(t)
	upload := failOnBoard(r, 4)
	handled := &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "x"}, Command: r.inbox(job)[0].GetRequest().Command}
	handled.Digest = chain.Digest(job, handled.Command, nil)
	r.ok(upload)
	r.ok(r.park())
	require.NotZero(t, r.parked()[0].RetryInMs)
	r.ok(r.upload(&entry{Request: handled}))

	parked := r.parked()[0]
	require.Zero(t, parked.RetryInMs)
	require.True(t, shard.IsAnsweredAt(r.refused(refusal.WrongState, discard(parked.Id)).Refusal))
}

func TestAStepThatTookAnAbandonedItemUsesUpNoNewOne(t *testing.T) {
	lost, survivor := newRig(t), newRig(t)
	for _, r := range []*rig{lost, survivor} {
		r.ok(r.begin(job, runA))
	}
	lost.ok(mail(other, 1, 1))
	step := lost.take(job)

	forced := st.Batch(survivor.clock, survivor.wall, mail(other, 1, 1))
	forced.Term = 1
	for pb.Leaps(forced.Term) == 0 {
		forced.Term *= 2
	}
	require.Equal(t, pb.Verdict_ACCEPTED, survivor.apply(forced)[0].Verdict)
	survivor.refused(refusal.WrongState, step)
	require.Len(t, survivor.inbox(job), 1)
}

// retryIsDue returns a shard whose clock has passed a handler's next try, which has not fired.
func retryIsDue(t *testing.T) *rig {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.now(r.change(job, cancelling("panic")))
	r.clock += 1000
	late := st.Batch(r.clock, r.wall)
	late.MostAlarms = new(uint32(0))
	r.apply(late)
	return r
}

func TestAComparisonAfterAnAbandonmentReusesNoSequence(t *testing.T) {
	lost, survivor := retryIsDue(t), retryIsDue(t)
	lost.ok(mail(other, 1, 1))
	taken := lost.inbox(job)[0].Sequence

	survivor.apply(&pb.Batch{Format: shard.BatchFormat, Compare: new(pb.Slice)})
	forced := st.Batch(survivor.clock, survivor.wall)
	forced.Term = 1 << 30
	survivor.apply(forced)
	require.Len(t, survivor.inbox(job), 1)
	require.Greater(t, survivor.inbox(job)[0].Sequence, taken)
}

func TestAComparisonOfAnEarlierFormatStillFiresRetries(t *testing.T) {
	r := retryIsDue(t)
	r.apply(&pb.Batch{Format: 3, Compare: new(pb.Slice)})
	require.Len(t, r.inbox(job), 1)
}

// A forced term is the time in seconds, times 2³⁰.
func TestSequencesStillLeapAfter2038(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for i, seconds := range []uint64{1<<31 - 1, 1<<31 + 1} {
		forced := st.Batch(r.clock, r.wall, mail(other, uint64(i+1), 1))
		forced.Term = seconds << 30
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(forced)[0].Verdict)
	}
	inbox := r.inbox(job)
	require.Greater(t, inbox[1].Sequence-inbox[0].Sequence, uint64(1<<30))
}

func TestAMoveOfASubjectThatIsSetAsideWaitsForNoHost(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(st.Fence(runA, true))
	move := st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: "t1"}}}})
	r.ok(move)
	for count := range uint32(limits.Trials) {
		r.ok(&pb.Command{Command: &pb.Command_Trial{Trial: &pb.Trial{Subject: job, Input: pb.TrialInput_JOURNAL_INPUT, Id: uint64(count + 1), Count: count + 1}}})
	}
	aside := &pb.Trial{Subject: job, Input: pb.TrialInput_JOURNAL_INPUT, Id: limits.Trials, Count: limits.Trials, Stage: pb.TrialStage_TRIAL_SET_ASIDE}
	r.ok(&pb.Command{Command: &pb.Command_Trial{Trial: aside}})
	r.ok(move)
	require.Equal(t, "t1", r.image(job).Authority.PinnedTo)
	require.Empty(t, r.inbox(job))
}
