package shard_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func retried(failure string) *st.Change {
	return &st.Change{Id: "c", HandlerFailure: failure, Change: &tesselv1.CommitmentChange_HandlerRetried{HandlerRetried: true}}
}

func cancelling(failure string) *st.Change {
	settlement := &tesselv1.Settlement{State: cancelled, Basis: unstarted}
	return &st.Change{Id: "c", HandlerFailure: failure, Change: &tesselv1.CommitmentChange_Settle{Settle: settlement}}
}

// now applies a command in a batch that bears the rig's wall clock.
func (r *rig) now(command *pb.Command) {
	r.Helper()
	require.Same(r, pb.Accepted, r.apply(st.Batch(r.clock, r.wall, command))[0])
}

func TestAFailedHandlerIsCalledForUntilItSucceeds(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.refused(refusal.WrongState, r.change(job, retried("")))
	r.now(r.change(job, cancelling("panic")))
	for _, seconds := range []int64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 600, 600} {
		r.clock += uint64(seconds)*1000 - 1
		r.wall += 24 * 3600_000
		r.tick()
		require.Empty(t, r.inbox(job))
		r.refused(refusal.WrongState, r.change(job, retried("")))
		r.clock++
		r.tick()
		r.refused(refusal.WrongState, r.take(job))
		r.now(r.take(job, retried("panic")))
	}
	r.clock += 600_000
	r.tick()
	r.now(r.take(job, retried("")))
	require.Empty(t, r.commitment("c").HandlerFailure)
	r.clock += 600_000
	r.tick()
	require.Empty(t, r.inbox(job))
	require.Equal(t, uint64(math.MaxUint64), r.machine.NextRetry())
}

func TestASettlementOvertakesTheRetryOfAnOverdueHandler(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, st.Open("c", &tesselv1.Promise{Action: "act", Deadline: timestamppb.New(time.UnixMilli(0))})))
	r.now(r.take(job, &st.Change{Id: "c", HandlerFailure: "panic", Change: &tesselv1.CommitmentChange_Overdue{Overdue: true}}))
	r.clock += 1000
	r.tick()
	r.now(r.change(job, cancelling("")))
	r.refused(refusal.WrongState, r.take(job, retried("")))
	r.ok(r.take(job))
}

// The count of failures goes from 1 to 0 and back to 1 within the step.
func TestARetriedOverdueHandlerMayCancelThoughTheOutcomeHandlerFails(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, st.Open("c", &tesselv1.Promise{Action: "act", Deadline: timestamppb.New(time.UnixMilli(0))})))
	r.now(r.take(job, &st.Change{Id: "c", HandlerFailure: "panic", Change: &tesselv1.CommitmentChange_Overdue{Overdue: true}}))
	r.clock += 1000
	r.tick()
	r.now(r.take(job, retried(""), cancelling("panic")))

	r.clock += 999
	r.tick()
	require.Empty(t, r.inbox(job))
	r.clock++
	r.tick()
	r.now(r.take(job, retried("")))
	require.Empty(t, r.commitment("c").HandlerFailure)
}

func TestAnUploadIsSaidToBeListedOnlyIfAllOfItIs(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	sound := pb.Encode(&entry{Position: 9, Epoch: 1, Run: firstBoot})
	unknown := pb.Encode(&entry{Position: 10, Epoch: 1, Run: firstBoot, Commitments: changes{{Id: "of a later version"}}})
	upload := func(anchored bool, entries ...[]byte) *pb.Result {
		u := &pb.Upload{Subject: job, Anchored: anchored, PreviousHash: make([]byte, len(chain.Hash{})), Entries: entries}
		return r.apply(st.Batch(r.clock, r.wall, &pb.Command{Command: &pb.Command_Upload{Upload: u}}))[0]
	}
	require.False(t, upload(false, sound).Listed)
	require.False(t, upload(true, sound, unknown).Listed)
	require.True(t, upload(true, sound).Listed)
}

func TestAHandlerThatWasToRunAgainAtABackupIsAnEcho(t *testing.T) {
	for _, waited := range []uint64{0, 1000} {
		r := newRig(t)
		r.ok(r.begin(job, runA, plain("c")))
		r.now(r.change(job, cancelling("panic")))
		r.clock += waited
		r.tick()
		r.apply(&pb.Batch{WallUnixMs: r.wall, Restore: &pb.Restoration{UntilUnixMs: 60_000}})
		r.ok(r.begin(job, runB))
		for _, failure := range []string{"panic", ""} {
			r.clock += 2000
			r.tick()
			step := &entry{Takes: r.inbox(job)[0].Sequence, Commitments: changes{retried(failure)}}
			r.refused(refusal.WrongState, r.step(job, step))
			step.EchoMs = 60_000
			r.now(r.step(job, step))
		}
	}
}

func TestAHungOutcomeHandlerHasItsLastTryAfterTwoMinutes(t *testing.T) {
	r, hung := newRig(t), refusal.New(refusal.HandlerHung, "it did not return").Error()
	r.ok(r.begin(job, runA, plain("c")))
	r.now(r.change(job, cancelling(hung)))
	r.awaitTries(2*time.Minute - time.Millisecond)
	require.Empty(t, r.inbox(job))
	r.awaitTries(time.Millisecond)
	r.now(r.take(job, retried(hung)))
	r.awaitTries(time.Hour)
	require.Empty(t, r.inbox(job))
}

func TestAFailedHandlerIsListedWhileItsTryWaitsInTheInbox(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.now(r.change(job, cancelling("panic")))
	r.awaitTries(time.Hour)
	r.ok(unpark(&pb.Unpark{Subject: job}))
	r.awaitTries(time.Hour)
	require.Len(t, r.inbox(job), 1)
	require.Len(t, r.parked(), 1)
	require.Zero(t, r.parked()[0].RetryInMs)
	stalled, err := shard.Stalled(r.tables, time.UnixMilli(0))
	require.NoError(t, err)
	require.EqualValues(t, 1, stalled.FailedHandlers)

	r.now(r.take(job, retried("")))
	require.Empty(t, r.parked())
}

func TestOnlyATractorRunsAHandlerAgainUnasked(t *testing.T) {
	for run, may := range map[uint64]bool{runA: false, firstBoot: true} {
		r := newRig(t)
		r.ok(r.begin(job, run, plain("c")))
		r.ok(r.change(job, cancelling("unavailable: it rests")))
		r.clock += 2000
		r.tick()
		require.Len(t, r.inbox(job), 1)
		require.Equal(t, may, r.apply(st.Batch(r.clock, r.wall, r.change(job, retried(""))))[0].Refusal == nil)
		if may {
			require.NotNil(t, r.apply(st.Batch(r.clock, r.wall, r.change(job, retried(""))))[0].Refusal, "it has run")
			r.ok(r.take(job))
			r.clock += 3600_000
			r.tick()
			require.Empty(t, r.inbox(job))
		}
	}
}
