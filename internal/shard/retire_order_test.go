package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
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

// retireLater saves a step that only other retiring handlers keep from being the last.
func (r *rig) retireLater(list ...*st.Change) {
	require.True(r, r.mayRetireLater(list...))
	e := &entry{Commitments: list, RetiresLater: true}
	if items := r.inbox(job); len(items) > 0 {
		e.Takes = items[0].Sequence
	}
	r.ok(r.step(job, e))
}

func (r *rig) mayRetireLater(list ...*st.Change) bool {
	why := r.do(r.lastStep(list...)).GetRefusal()
	require.True(r, refusal.Is(why, refusal.WrongState))
	return shard.MayRetireLater(job, why)
}

func TestNoSubjectRetiresBeforeEachOutcomeHandlerHasDecided(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("z"), plain("a")))
	r.ok(r.change(job, changeOf("z", cancelling(cannotRetire.Error())), changeOf("a", cancelling(cannotRetire.Error()))))
	r.awaitTries(time.Minute)
	r.ok(r.take(job, changeOf("a", retried(cannotRetire.Error()))))
	retired := r.do(r.lastStep(changeOf("z", retried("")))).GetVerdict() == pb.Verdict_ACCEPTED
	require.False(t, retired && r.commitment("a").HandlerFailures > 0, "its decision is never saved")
}

func TestTheShardRetiresASubjectWhoseLastHandlerDoesNot(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("z"), plain("a")))
	r.ok(r.change(job, changeOf("z", cancelling(cannotRetire.Error())), changeOf("a", cancelling("a bug"))))
	r.awaitTries(time.Minute)
	r.ok(r.take(job, changeOf("a", retried("a bug"))))
	require.False(t, r.mayRetireLater(changeOf("z", retried(""))))
	r.ok(r.take(job, changeOf("z", retried(cannotRetire.Error()))))

	r.awaitTries(time.Minute)
	r.retireLater(changeOf("a", retried("")))
	r.mail(other, "scan")
	r.ok(r.take(job, changeOf("z", retried(""))))
	require.False(t, r.image(job).Authority.Retired)
	r.ok(r.take(job))
	require.True(t, r.image(job).Authority.Retired)
	r.awaitTries(time.Hour)
	require.Empty(t, r.parked())
	require.Empty(t, r.inbox(job))
}

func TestAnOutcomeLeavesTheRetirementToAMessageThatItKeptFromRetiring(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.mail(other, "abort", "behind")
	r.ok(r.parkFor(cannotRetire))
	r.mail("site/job/3", "scan")
	scan := r.inbox(job)[0].Sequence
	r.ok(r.park())
	require.False(t, r.mayRetireLater(cancelling("")))
	r.ok(discard(scan))
	r.ok(r.take(job))
	r.retireLater(cancelling(""))
	r.awaitTries(time.Minute)
	r.ok(r.lastStep())
	require.Equal(t, []string{"behind"}, r.stranded())
}

// parkRivals leaves the job with two senders' messages, both due for another try.
func (r *rig) parkRivals(failure *tesselv1.Refusal) {
	r.ok(r.begin(job, runA))
	for _, from := range []string{other, "site/job/3"} {
		r.mail(from, "abort")
		r.ok(r.parkFor(failure))
	}
	r.awaitTries(time.Minute)
}

func TestAParkedMessageLeavesTheRetirementToALaterOneThatRetires(t *testing.T) {
	for name, failure := range map[string]*tesselv1.Refusal{
		"for an obstacle": cannotRetire,
		"for an upgrade":  refusal.AwaitsFinish("retiring a subject", shard.Retires),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.parkRivals(failure)
			r.retireLater()
			r.ok(r.lastStep())
			require.Empty(t, r.parked())
		})
	}
}

func TestALaterParkedMessageBarsNoRetirementUnderTheLastFormat(t *testing.T) {
	r := newRig(t)
	r.parkRivals(cannotRetire)
	batch := st.Batch(r.clock, r.wall, r.lastStep())
	batch.Format = shard.Retires
	require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].GetVerdict())
}

func TestNoRetirementIsDeferredUnderTheLastFormat(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	batch := st.Batch(r.clock, r.wall, r.step(job, &entry{RetiresLater: true}))
	batch.Format = shard.Retires
	require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].GetVerdict())
	require.False(t, r.image(job).Authority.Retired)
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
