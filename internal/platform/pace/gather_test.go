package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/pace"
)

// stage passes a batch on each millisecond.
type stage struct {
	pace.Gatherer
	now time.Duration
}

// run returns the longest rest, and the last.
func (s *stage) run(span time.Duration, perSecond int, wait time.Duration) (longest, last time.Duration) {
	for end := s.now + span; s.now < end; s.now += time.Millisecond {
		s.Passed(perSecond/1000, int(float64(perSecond)*wait.Seconds()))
		last = s.Rest(s.now, 8)
		longest = max(longest, last)
	}
	return longest, last
}

func TestARestIsASmallPartOfTheWait(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond  int
		wait, rest time.Duration
	}{
		"quick answers":      {20_000, 2 * time.Millisecond, 0},
		"slow answers":       {20_000, 8 * time.Millisecond, time.Millisecond},
		"very slow answers":  {20_000, time.Second, 1500 * time.Microsecond},
		"too few to gather":  {2000, time.Second, 0},
		"nothing to pass on": {0, time.Second, 0},
	} {
		_, rest := new(stage).run(time.Second, c.perSecond, c.wait)
		require.InDelta(t, c.rest, rest, float64(c.rest/20), name)
	}
}

func TestAStallBringsNoRest(t *testing.T) {
	var s stage
	s.run(time.Second, 20_000, 2*time.Millisecond)
	during, _ := s.run(100*time.Millisecond, 20_000, 50*time.Millisecond)
	after, _ := s.run(time.Second, 20_000, 2*time.Millisecond)
	require.Zero(t, max(during, after))
}

func TestTheFirstBatchAfterALullHasNoRest(t *testing.T) {
	var s stage
	_, rest := s.run(time.Second, 20_000, 8*time.Millisecond)
	require.NotZero(t, rest)
	require.Zero(t, s.Rest(s.now+200*time.Millisecond, 8))
}
