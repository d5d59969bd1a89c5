package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPauseFollowsASimulatedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPauser()
		defer p.Close()
		for _, d := range []time.Duration{time.Microsecond, time.Hour} {
			began := time.Now()
			p.Pause(d)
			require.Equal(t, d, time.Since(began))
		}
	})
}

func BenchmarkPause(b *testing.B) {
	p := NewPauser()
	defer p.Close()
	for name, pause := range map[string]func(time.Duration){"Pauser": p.Pause, "Sleep": time.Sleep} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				pause(150 * time.Microsecond)
			}
		})
	}
}
