//go:build long

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

var remindAt = tessel.Command(pads, "remind-at", func(d *tessel.Decision, _ pad, due time.Time) error {
	note.Schedule(d, "reminder", due, "due")
	return nil
})

// BenchmarkTimersDueTogether sets a timer for the same moment on each of b.N subjects, as with -benchtime 100000x.
// It times other subjects before that moment, and from then until all have fired.
func BenchmarkTimersDueTogether(b *testing.B) {
	const calmTime, slowestSetting = 15 * time.Second, 100 * time.Microsecond
	if b.N == 1 {
		return
	}
	b.Setenv(serversHostPads, "yes")
	s := startSiteWith(b, nil)
	s.bystanders(3 * time.Second)
	padNumber := func(n int) string { return pads.Subject(devcluster.Site, fmt.Sprint(n)) }
	due := time.Now().Add(time.Duration(b.N)*slowestSetting + calmTime + 2*time.Second)
	s.spread(b.N, 1024, func(n int) error {
		_, _, err := remindAt.Send(b.Context(), s.client, padNumber(n), due)
		return err
	})
	require.Greater(b, time.Until(due), calmTime+time.Second, "setting the timers took too long")
	time.Sleep(time.Until(due) - calmTime - time.Second)
	b.ReportMetric(s.bystanders(calmTime).Seconds()*1e3, "calm-p99-ms")

	notes := func(n int) int {
		state, _, err := pads.Load(b.Context(), s.client, padNumber(n))
		assert.NoError(b, err)
		return len(state.Notes)
	}
	time.Sleep(time.Until(due))
	// A sample tells when it is over, since reading them all would be a load of its own.
	sampled := 0
	firing := s.bystandersUntil(func() bool {
		for sampled < b.N && notes(sampled) > 0 {
			sampled += b.N/200 + 1
		}
		return sampled >= b.N
	})
	b.ReportMetric(firing.Seconds()*1e3, "firing-p99-ms")
	b.ReportMetric(time.Since(due).Seconds(), "all-fired-s")

	time.Sleep(3 * time.Second)
	s.spread(b.N, 64, func(n int) error {
		if fired := notes(n); fired != 1 {
			return fmt.Errorf("the timer of %s fired %d times", padNumber(n), fired)
		}
		return nil
	})
}
