package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

var day = uint64(limits.RequestMemory.Milliseconds())

func id(sequence uint64) *tesselv1.RequestID {
	return &tesselv1.RequestID{Name: "id", Sequence: sequence}
}

func (r *rig) handle(subject string, id *tesselv1.RequestID, data string, takes uint64) *pb.Command {
	handled := &tesselv1.Handled{Id: id, Digest: chain.Digest(subject, "do", []byte(data)), Data: []byte("reply")}
	return r.step(subject, &entry{Request: handled, Takes: takes})
}

func (r *rig) outcome(id *tesselv1.RequestID) *pb.Outcome {
	q := &tesselv1.GetOutcomeRequest{Subject: job, RequestId: id.Name, Sequence: id.Sequence}
	return r.Query(&pb.Query{Query: &pb.Query_Outcome{Outcome: q}}).GetOutcome()
}

// bothKinds runs a test with an id that the caller chose, and with a lane.
func bothKinds(t *testing.T, test func(*rig, *tesselv1.RequestID)) {
	for name, sequence := range map[string]uint64{"chosen": 0, "lane": 5} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA))
			test(r, id(sequence))
		})
	}
}

func TestARetryGetsTheFirstResult(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		require.Nil(r, r.outcome(id).Receipt)
		r.ok(r.handle(job, id, "x", 0))
		r.ok(st.Fence(runA, false))
		r.ok(r.begin(job, runB))
		for _, receipt := range []*tesselv1.Receipt{
			r.expect(pb.Verdict_DUPLICATE, r.handle(job, id, "x", 0)).Receipt,
			r.idle(st.Queue(job, id, []byte("x"))).Receipt,
			r.outcome(id).Receipt,
		} {
			require.Equal(r, (&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 2, Epoch: 1, Data: []byte("reply")}).String(), receipt.String())
		}
		require.EqualValues(r, refusal.IDConflict, r.expect(pb.Verdict_DUPLICATE, r.handle(job, id, "y", 0)).Receipt.Refusal.Code)
		r.refused(refusal.IDConflict, st.Queue(job, id, []byte("y")))
	})
}

func TestAnIDIsRememberedForADayAndThenDropped(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		r.clock = day - 1
		r.tick()
		rows := len(r.tables.rows)
		r.ok(r.handle(job, id, "x", 0))
		r.clock, r.wall = 2*day-1, 1<<50
		r.expect(pb.Verdict_DUPLICATE, r.handle(job, id, "x", 0))
		require.NotNil(r, r.outcome(id).Receipt)
		r.clock++
		r.tick()
		require.Len(r, r.tables.rows, rows)
		r.ok(r.handle(job, id, "x", 0))
	})
}

func TestAQueuedRequestRunsOnlyByLeavingTheInbox(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		queue := st.Queue(job, id, []byte("x"))
		require.Equal(r, tesselv1.Status_QUEUED, r.ok(queue).Receipt.Status)
		for _, r.clock = range []uint64{0, 10 * day} {
			require.Equal(r, tesselv1.Status_QUEUED, r.idle(queue).Receipt.Status)
			require.Equal(r, tesselv1.Status_QUEUED, r.expect(pb.Verdict_DUPLICATE, r.handle(job, id, "x", 0)).Receipt.Status)
		}
		r.refused(refusal.WrongState, r.take(job))
		r.refused(refusal.WrongState, r.handle(job, id, "y", 1))
		r.refused(refusal.WrongState, r.handle(job, id, "x", 2))
		r.ok(r.handle(job, id, "x", 1))
		require.Equal(r, tesselv1.Status_SAVED, r.idle(queue).Receipt.Status)
		require.Empty(r, r.inbox(job))
	})
}

func TestATractorIsNotRefusedForAnIDThatItCouldNotKnow(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		r.ok(r.handle(job, id, "x", 0))
		r.ok(r.handOver("tractor"))
		r.ok(r.begin(job, firstBoot))
		r.ok(r.handle(job, id, "x", 0))
		require.EqualValues(r, 2, r.outcome(id).Receipt.Position)
	})
}

func TestALaneBelongsToTheShardAndAChosenIDToItsSubject(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(other, runA))
	r.ok(r.handle(job, id(0), "x", 0))
	r.ok(r.handle(other, id(0), "x", 0))

	r.ok(r.handle(job, id(1), "x", 0))
	require.EqualValues(t, refusal.IDConflict, r.expect(pb.Verdict_DUPLICATE, r.handle(other, id(1), "x", 0)).Refusal.Code)
	r.ok(r.handle(other, id(3), "x", 0))
	require.EqualValues(t, refusal.Superseded, r.expect(pb.Verdict_DUPLICATE, r.handle(job, id(2), "x", 0)).Receipt.Refusal.Code)
	r.refused(refusal.Superseded, st.Queue(job, id(2), nil))
	require.True(t, r.outcome(id(1)).Superseded)
}

func TestATractorDoesNotAnswerAnotherSubjectsQueuedRequest(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(other, firstBoot))
	r.ok(st.Queue(job, id(1), []byte("x")))
	r.ok(r.handle(other, id(1), "y", 0))
	require.Equal(t, tesselv1.Status_QUEUED, r.outcome(id(1)).Receipt.Status)
	r.ok(r.handle(job, id(1), "x", 1))
}

func TestAQueuedRequestOutlivesTheMemoryOfItsID(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(other, runA))
	r.ok(st.Queue(job, id(1), []byte("x")))
	r.clock = 3 * day
	r.ok(r.handle(other, id(1), "y", 0))
	require.Equal(t, tesselv1.Status_QUEUED, r.outcome(id(1)).Receipt.Status)
	r.ok(r.handle(job, id(1), "x", 1))
	require.Equal(t, tesselv1.Status_SAVED, r.outcome(id(1)).Receipt.Status)
	require.Equal(t, tesselv1.Status_SAVED, r.expect(pb.Verdict_DUPLICATE, r.handle(other, id(1), "y", 0)).Receipt.Status)
}

func TestTheCopyOfWhatATractorRanDoesNotRunAshore(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		r.ok(st.Queue(job, id, []byte("x")))
		r.ok(r.handOver("tractor"))
		r.ok(r.begin(job, firstBoot))
		r.ok(r.handle(job, id, "x", 0))
		r.ok(r.handOver(""))
		r.ok(r.begin(job, runB))
		r.refused(refusal.WrongState, r.handle(job, id, "x", 1))
	})
}

func TestAQueuedRequestOutlivesItsLane(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(st.Queue(job, id(1), []byte("x")))
	r.ok(r.handle(job, id(2), "x", 0))
	require.Equal(t, tesselv1.Status_QUEUED, r.outcome(id(1)).Receipt.Status)
	r.ok(r.handle(job, id(1), "x", 1))
	require.EqualValues(t, 3, r.outcome(id(1)).Receipt.Position)
	r.expect(pb.Verdict_DUPLICATE, r.handle(job, id(2), "x", 0))
}

func TestAPlainStepReadsNothing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.handle(job, id(1), "x", 0))
	step := r.handle(job, id(2), "x", 0)
	r.tables.reads, r.tables.writes = 0, 0
	require.Same(t, pb.Accepted, r.ok(step))
	require.Zero(t, r.tables.reads)
	require.Equal(t, 2, r.tables.writes, "the entry and the lane")
}

func TestAQueuedRequestIsRememberedForADayFromItsHandling(t *testing.T) {
	for _, cacheBytes := range []int{0, 1 << 30} {
		r := newRig(t)
		r.cacheBytes = cacheBytes
		r.ok(r.begin(job, runA))
		r.ok(st.Queue(job, id(1), []byte("x")))
		r.ok(r.handle(job, id(2), "x", 0))
		r.clock = 2*day - 1
		r.ok(r.handle(job, id(1), "x", 1))
		r.clock += day
		require.EqualValues(t, 3, r.expect(pb.Verdict_DUPLICATE, r.handle(job, id(1), "x", 0)).Receipt.Position)
		require.EqualValues(t, 3, r.idle(st.Queue(job, id(1), []byte("x"))).Receipt.Position)
		require.EqualValues(t, 3, r.outcome(id(1)).Receipt.Position)
	}
}

func TestTheCopyOfWhatATractorRanOutlastsTheMemoryOfItsID(t *testing.T) {
	bothKinds(t, func(r *rig, id *tesselv1.RequestID) {
		r.ok(r.begin(other, firstBoot))
		r.ok(st.Queue(other, id, []byte("x")))
		r.ok(r.handle(other, id, "x", 0))
		r.ok(r.step(other, &entry{HandOver: new(tesselv1.HandOver)}))
		r.clock = 3 * day
		r.ok(r.begin(other, runB))
		r.refused(refusal.WrongState, r.handle(other, id, "x", 1))
	})
}

// Leaders are balanced by this count, and must not move for a backlog or for their own moves.
func TestOnlyStepsThatHandleACommandCountAsLoad(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	require.Zero(t, r.last.Handled)
	r.ok(r.change(job, st.Release("c")))
	require.Zero(t, r.last.Handled)
	r.ok(r.handle(job, id(1), "x", 0))
	require.EqualValues(t, 1, r.last.Handled)
	r.ok(r.handOver(""))
	require.Zero(t, r.last.Handled)
}
