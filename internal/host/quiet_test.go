package host_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/host"
)

func TestAQuietTimeEndsOnAHostThatIsShortOfMemory(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		a.owe()
		synctest.Wait()
		b := s.start("b", func(c *host.Config) { c.Memory.Bytes = 1 })
		s.fence(a, false)
		s.crane.busy.open()
		synctest.Wait()
		id := b.owe()
		for range 10 {
			pass(time.Second)
			b.Wake(box) // As a leader does while work is pending.
		}
		require.Equal(t, fulfilled, s.commitment(box, id).State)
	})
}

func TestALongQuietTimeEndsOnAnIdleShard(t *testing.T) {
	for name, memory := range map[string]int64{"in memory": 1 << 30, "evicted": 1} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a", func(c *host.Config) { c.Self.LeaseMs = 60_000 })
				s.crane.busy.shut()
				a.owe()
				synctest.Wait()
				b := s.start("b", func(c *host.Config) { c.Memory.Bytes = memory })
				s.fence(a, false)
				s.crane.busy.open()
				synctest.Wait()
				id := b.owe()
				for second := range 90 {
					if second == 59 {
						require.Zero(t, s.crane.called(id))
					}
					pass(time.Second)
					b.Wake(box)
				}
				require.Equal(t, fulfilled, s.commitment(box, id).State)
			})
		})
	}
}
