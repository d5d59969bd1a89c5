package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

var cannotRetire = shard.CannotRetire(job, "it is busy")

func changeOf(id string, change *st.Change) *st.Change {
	change.Id = id
	return change
}

func (r *rig) awaitTries(wait time.Duration) {
	r.clock += uint64(wait.Milliseconds())
	r.tick()
}

func TestOfTwoOutcomeHandlersThatRetireTheEarlierDoes(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("z"), plain("a")))
	r.ok(r.change(job, changeOf("z", cancelling(cannotRetire.Error())), changeOf("a", cancelling("a bug"))))
	try := func(failure string) {
		r.awaitTries(time.Minute)
		r.refused(refusal.WrongState, r.lastStep(changeOf("a", retried(""))))
		r.ok(r.take(job, changeOf("a", retried(failure))))
	}
	try("a bug")
	r.refused(refusal.WrongState, r.lastStep(changeOf("z", retried(""))))
	r.ok(r.take(job, changeOf("z", retried(cannotRetire.Error()))))

	try(cannotRetire.Error())
	r.ok(r.lastStep(changeOf("z", retried(""))))
	r.awaitTries(time.Hour)
	require.Empty(t, r.parked())
	require.Empty(t, r.inbox(job))
	require.NotEmpty(t, r.commitment("a").HandlerFailure)
}

func TestAnOutcomeRetiresAheadOfAMessageThatCouldNot(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.mail(other, "abort", "behind")
	r.ok(r.parkFor(cannotRetire))
	r.mail("site/job/3", "scan")
	scan := r.inbox(job)[0].Sequence
	r.ok(r.park())
	r.refused(refusal.WrongState, r.lastStep(cancelling("")))
	r.ok(discard(scan))
	r.ok(r.take(job))
	r.ok(r.lastStep(cancelling("")))
	require.Equal(t, []string{"abort", "behind"}, r.stranded())
}

func TestATimerRetiresAheadOfWhatItKeptFromRetiring(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.mail(other, "abort")
	r.ok(r.parkFor(cannotRetire))
	r.ok(r.change(job, cancelling(cannotRetire.Error())))
	r.setTimer("end", timestamppb.New(time.UnixMilli(0)))
	r.tick()
	require.NotNil(t, r.inbox(job)[0].GetTimer())
	r.ok(r.lastStep())
	require.Equal(t, []string{"abort"}, r.stranded())
}

func TestARequestToRetireThatAnEarlierReleaseParkedIsRefusedAtItsNextTry(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(st.Queue(job, &tesselv1.RequestID{Name: "end"}, nil))
	r.ok(r.parkFor(cannotRetire))
	r.awaitTries(time.Second)
	require.Equal(t, cannotRetire.Reason, r.inbox(job)[0].Discard.GetReason())
	require.Empty(t, r.parked())
}

func TestAnItemWhoseDiscardIsPendingBarsARetirementInEachFormat(t *testing.T) {
	for _, format := range []uint32{shard.Retires, shard.BatchFormat} {
		r := newRig(t)
		r.ok(r.begin(job, runA))
		r.mail(other, "scan")
		scan := r.inbox(job)[0].Sequence
		r.ok(r.park())
		r.awaitTries(time.Minute)
		r.ok(discard(scan))
		batch := st.Batch(r.clock, r.wall, r.step(job, &entry{Retires: new(tesselv1.Retirement)}))
		batch.Format = format
		require.Contains(t, r.apply(batch)[0].GetRefusal().GetReason(), "parked work", "format %d", format)
	}
}
