package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestATryThatIsUnderWayIsKeptFromATractorOfTheFirstRelease(t *testing.T) {
	for name, c := range map[string]struct {
		discardBeforeTry, discardDuringTry bool
	}{"a try": {}, "a discard": {discardBeforeTry: true}, "a discard that waits for its try": {discardDuringTry: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA))
			r.ok(mail(other, 1, 3))
			r.ok(r.park())
			if c.discardBeforeTry {
				r.ok(discard(r.parked()[0].Id))
			}
			r.ok(st.Fence(runA, true))
			r.tick()
			if c.discardDuringTry {
				r.ok(discard(r.parked()[0].Id))
			}
			require.NotEmpty(t, r.inbox(job))

			r.ok(r.begin(job, firstBoot))
			r.ok(unpark(&pb.Unpark{Subject: job}))
			r.tick()
			require.Empty(t, r.inbox(job))
			require.Len(t, r.parked(), 3)

			r.ok(st.Fence(firstBoot, true))
			r.ok(r.begin(job, runB))
			var run, discarded []uint64
			for r.tick(); len(r.inbox(job)) > 0; r.ok(r.take(job)) {
				if item := r.inbox(job)[0]; item.Discard != nil {
					discarded = append(discarded, item.GetMessage().Position)
				} else {
					run = append(run, item.GetMessage().Position)
				}
			}
			require.Empty(t, r.parked())
			require.Equal(t, []uint64{1, 2, 3}, append(discarded, run...))
			require.Equal(t, c.discardBeforeTry || c.discardDuringTry, len(discarded) == 1)
		})
	}
}

func TestATractorOfTheFirstReleaseIsNotToldThatARepeatedActionNeverRan(t *testing.T) {
	for _, ending := range []tesselv1.CommitmentState{open, cancelled} {
		r := newRig(t)
		unknownOutcome(&tesselv1.Promise{Repeat: tesselv1.Repeat_DEDUPLICATED})(r)
		r.ok(r.change(job, st.Release("c")))
		release := r.Query(st.Load(job)).GetImage().Commitments[0].Release
		r.ok(r.handOver("tractor"))
		r.ok(r.begin(job, firstBoot))
		r.ok(st.Report(job, "c", release, ending))
		standing := r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: job}}}).GetStanding()
		require.NotEmpty(t, standing.Inbox.Items[0].GetReport().GetUnknown())
		// These are what it would write for the report as it was sent, and for the one that it is told.
		r.refused(refusal.WrongState, r.take(job, map[tesselv1.CommitmentState]*st.Change{open: st.HandBack("c"), cancelled: st.Settle("c", cancelled, byReport)}[ending]))
		r.ok(r.take(job, st.Doubt("c")))
	}
}

func TestATractorBeforeTheLastReleaseIsGivenNoSubject(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for tractor := range uint32(version.Current + 1) {
		answer := r.Query(&pb.Query{Query: &pb.Query_Base{Base: &pb.GetBase{Subject: job, Version: tractor}}})
		require.Equal(t, tractor < 6, refusal.Is(answer.GetRefusal(), refusal.Invalid), tractor)
		require.Equal(t, tractor < 6, answer.GetBase() == nil, tractor)
	}
}
