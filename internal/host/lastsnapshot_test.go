package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/host"
)

func TestASubjectThatLeavesMemoryIdleLeavesNoTail(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var applied atomic.Int64
		a := s.start("a", running(scripted{applied: &applied}), func(c *host.Config) { c.Memory.Idle = time.Second })
		for range 5 {
			a.save(box, script{Note: "x"})
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, a.Stats().Snapshots)
		applied.Store(0)
		require.Equal(t, "5", string(a.save(box, script{}).Data))
		require.Zero(t, applied.Load())
	})
}
