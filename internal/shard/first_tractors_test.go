package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pb"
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
