package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestAKindIsToldWhichCommandsNoCallerWillSendAgain(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		accepted := make(chan bool, 10)
		n := s.start("a", func(config *host.Config) {
			config.Kinds[0].Kind = elsewhere{away: func(in *kind.Input) bool {
				accepted <- in.Accepted
				return false
			}}
		})
		request := mail(1, script{})
		request.Timers = []*tesselv1.Timer{timer("tick", time.Second, script{})}
		n.save(box, request)
		require.False(t, <-accepted)
		s.post(queued("q", script{}, time.Hour))
		pass(time.Minute)
		require.Len(t, accepted, 3, "the message, the timer and the queued request")
		for range 3 {
			require.True(t, <-accepted)
		}
	})
}
