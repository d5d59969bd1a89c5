package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// leapingClock shows a freeze as a process sees it: time passes, and nothing has run.
type leapingClock struct {
	env.Clock
	frozen atomic.Int64
}

func (c *leapingClock) Uptime() time.Duration {
	return c.Clock.Uptime() + time.Duration(c.frozen.Load())
}

func TestWhatMayHaveWaitedThroughAFreezeDoesNotRun(t *testing.T) {
	clock := new(leapingClock)
	inRig(t, func(r *rig) {
		send := func(queueSeconds uint32) error {
			_, err := r.api.Send(r.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", QueueSeconds: queueSeconds})
			return err
		}
		require.NoError(r, send(2))
		clock.frozen.Add(int64(5 * time.Second))
		r.requireCode(refusal.Overloaded, send(2))
		require.NoError(r, send(0))

		clock.frozen.Add(int64(20 * time.Second))
		for range 2 { // before the server's own timers have run, and after
			r.requireCode(refusal.Unavailable, send(0))
			require.Equal(r, "503 unavailable", r.answer(r.startPost(15, `{"command":"c"}`)))
			_, err := r.api.CancelCommitment(r.Context(), &tesselv1.CancelCommitmentRequest{Subject: tractor, Id: "1"})
			r.requireCode(refusal.Unavailable, err)
			_, err = r.api.Describe(r.Context(), &tesselv1.DescribeRequest{Subject: tractor})
			require.NoError(r, err)
			time.Sleep(1500 * time.Millisecond)
		}
		require.NoError(r, send(2))
		require.EqualValues(r, 3, r.backend.Sends.Load())
	}, func(config *gateway.Config) { clock.Clock, config.Env.Clock = config.Env.Clock, clock })
}
