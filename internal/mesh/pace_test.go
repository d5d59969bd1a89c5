package mesh_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/env"
)

func TestAPeerTooSlowToShakeHandsIsNotFlooded(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		slow := listen(s.t, env.Env{Net: s.Boot("b")}, "b:7")
		var handshakes atomic.Int64
		go func() {
			for conn, err := slow.Accept(); err == nil; conn, err = slow.Accept() {
				handshakes.Add(1)
				defer conn.Close()
			}
		}()
		a := s.start("a")
		sleep(10 * time.Second)
		require.NoError(s.t, slow.Close())
		require.InDelta(s.t, 6+2*10, handshakes.Load(), 1)

		b := s.start("b")
		sleep(10 * ms)
		s.requireDelivery(a, "b", b)
	})
}
