package transport_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// startMute puts something at b's address that takes connections, counts them and never answers.
func (s *site) startMute() (net.Listener, *atomic.Int64) {
	mute, handshakes := listen(s.t, env.Env{Net: s.Boot("b")}, "b:7"), new(atomic.Int64)
	go func() {
		for conn, err := mute.Accept(); err == nil; conn, err = mute.Accept() {
			handshakes.Add(1)
			defer conn.Close()
		}
	}()
	return mute, handshakes
}

func TestAPeerTooSlowToShakeHandsIsNotFlooded(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		mute, handshakes := s.startMute()
		a := s.start("a")
		sleep(10 * time.Second)
		require.NoError(s.t, mute.Close())
		require.InDelta(s.t, 6+2*10, handshakes.Load(), 1)

		b := s.start("b")
		sleep(10 * ms)
		s.requireDelivery(a, "b", b)
	})
}

func TestDialsThatConnectTogetherDoNotDelayLaterOnes(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		mute, handshakes := s.startMute()
		defer mute.Close()
		s.CutBoth("a", "b")
		s.start("a")
		sleep(3 * time.Second)
		s.HealAll()
		sleep(1100 * ms)
		together := handshakes.Load()
		require.Greater(s.t, together, int64(6))
		sleep(600 * ms)
		require.Greater(s.t, handshakes.Load(), together)
	})
}
