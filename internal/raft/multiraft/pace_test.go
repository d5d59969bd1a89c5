package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// round plays one whose flush takes that long, and returns how soon after it began the next may.
func (p *pacer) round(t *testing.T, flush time.Duration, overlaps bool) time.Duration {
	end := p.end + 1
	p.begin(end, 1, overlaps)
	time.Sleep(flush)
	require.False(t, p.open(end-1), "the round is not flushed")
	if !p.open(end) {
		<-p.timer.C
		require.True(t, p.open(end))
	}
	return time.Since(p.began)
}

func TestOnlyABusyServerWaitsBetweenRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick = 100 * time.Microsecond
		p := &pacer{timer: time.NewTimer(time.Hour)}
		require.Equal(t, quick, p.round(t, quick, false))
		for n := range pacedRounds {
			require.Equal(t, minGap, p.round(t, quick, n == 0))
		}
		require.Equal(t, quick, p.round(t, quick, false))

		for range 100 {
			p.round(t, maxGap*3/4, true)
		}
		require.Equal(t, maxGap, p.round(t, maxGap*3/4, true), "slow flushes widen the gap")
	})
}
