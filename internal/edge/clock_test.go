package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// stoppedClock has a wall time that is decades behind.
type stoppedClock struct{ uptime time.Duration }

func (*stoppedClock) Now() time.Time          { return time.Unix(0, 0) }
func (c *stoppedClock) Uptime() time.Duration { return c.uptime }

func TestASlowLastAnswerDoesNotWidenTheBoundsOnTheSitesTime(t *testing.T) {
	own, noon := new(stoppedClock), time.Unix(1_900_000_000, 0)
	c := newSiteClock(own)
	say := func(site time.Time, took time.Duration) {
		own.uptime += took
		c.hear(&pb.Standing{ReachedUnixMs: site.UnixMilli(), UnreachedUnixMs: site.UnixMilli() + 1}, own.uptime-took)
	}
	say(noon, 0)
	say(noon, 10*time.Second)
	require.Equal(t, noon.Add(9900*time.Millisecond), c.Now())
	say(noon.Add(10*time.Second+time.Minute), time.Minute)
	require.WithinDuration(t, noon.Add(70*time.Second), c.Bounds().Latest, time.Second)

	say(noon, 0)
	require.Equal(t, noon, c.Now(), "the site's clock was set back")
}
