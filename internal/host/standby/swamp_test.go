package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offer gives a swamp some commands a second for a span, and returns the share that it admits.
func (s *swamp) offer(rate int, span time.Duration, overfull func(tenth int) bool) float64 {
	admitted, tenths := 0, int(span/(100*time.Millisecond))
	for tenth := range tenths {
		if s.admits(s.lookedAt.Add(100*time.Millisecond), rate/10, overfull(tenth)) {
			admitted++
		}
	}
	return float64(admitted) / float64(tenths)
}

func TestOnlyALastingExcessStopsFollowing(t *testing.T) {
	always, never := func(int) bool { return true }, func(int) bool { return false }
	s := swamp{lookedAt: time.Now()}
	require.EqualValues(t, 1, s.offer(400_000, time.Minute, func(tenth int) bool { return tenth%10 < 4 }), "backlogs that pass")
	require.EqualValues(t, 1, s.offer(swampedRate/2, time.Minute, always), "a rate that costs little")
	s.offer(400_000, 2*time.Second, always)
	require.Zero(t, s.offer(400_000, time.Minute, always))
	s.offer(400_000, swampAfter, never)
	require.EqualValues(t, 1, s.offer(400_000, time.Minute, never), "the excess has ended")

	s.fencedAt = s.lookedAt
	require.EqualValues(t, 1, s.offer(400_000, upheavalLasts, always), "a failover's backlog")
	s.offer(400_000, swampAfter, always)
	require.Zero(t, s.offer(400_000, time.Minute, always), "one that outlasts the failover")
}

func TestQuickStepsPauseNoKindHoweverManyComeAtOnce(t *testing.T) {
	f, k := follower{set: new(Set), following: followTimeBurst}, new(followedKind)
	for range 1_000_000 {
		f.charge(k, 1500*time.Nanosecond)
	}
	require.Zero(t, k.allowance.pausedUntil)
}
