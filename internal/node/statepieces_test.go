package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestALargeStateCrossesASlowLinkAndHoldsUpNoStep(t *testing.T) {
	const big, letters = "s/plan/big", 1_000_000
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		k := tessel.Define[string]("plan")
		filled := tessel.Event(k, "filled", func(s *string, count int) { *s = strings.Repeat(fmt.Sprint(count%10), count) })
		fill := tessel.Command(k, "fill", func(d *tessel.Decision, _ string, count int) error {
			filled.Record(d, count)
			return nil
		})
		s.Adjust = func(cfg *node.Config) {
			cfg.DataDir, cfg.Kinds, cfg.Env.Net = "", []kind.Hosted{k.Hosted()}, narrowNet{cfg.Env.Net, 5 * time.Microsecond}
		}
		worker, err := s.TryStart("w1")
		require.NoError(t, err)
		t.Cleanup(func() { _ = worker.Close() })
		time.Sleep(2 * time.Second)
		c := s.Client()
		send := func(id string, count int) {
			_, _, err := fill.Send(t.Context(), c, id, count)
			require.NoError(t, err)
		}
		read := func(api tesselv1.SubjectsClient, count int, patience time.Duration) {
			state, err := api.GetState(within(t, patience), &tesselv1.GetStateRequest{Subject: big})
			if assert.NoError(t, err) {
				assert.True(t, `"`+strings.Repeat(fmt.Sprint(count%10), count)+`"` == string(state.Data), "it has %d bytes", len(state.Data))
			}
		}

		send(big, letters)
		var readers sync.WaitGroup
		for range 8 { // They share what crosses the link.
			readers.Go(func() { read(s.Direct("s1"), letters, 8*time.Second) })
		}
		readers.Go(func() { read(c.API(), letters, 30*time.Second) })
		for i := range 40 {
			began := time.Now()
			send(fmt.Sprint("s/plan/other", i%8), 1)
			require.Less(t, time.Since(began), time.Second)
			time.Sleep(100 * time.Millisecond)
		}
		readers.Wait()

		send(big, letters+1)
		api := s.Direct("s2")
		for range 2 { // A reader with less patience gets on at each try.
			_, err := api.GetState(within(t, 2*time.Second), &tesselv1.GetStateRequest{Subject: big})
			require.Error(t, err)
		}
		read(api, letters+1, 3*time.Second)
	})
}
