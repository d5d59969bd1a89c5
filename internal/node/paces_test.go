package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAServerThatHasMadeNoCallsTakesOverAtItsPeersPace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callTakes = 500 * time.Millisecond
		b, s := newBilling(), nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		slow := tessel.Performer[string]{System: "bank", Do: func(context.Context, tessel.Call[string]) ([]byte, error) {
			b.charges.Add(1)
			time.Sleep(callTakes)
			return nil, nil
		}}
		kinds := b.hosted(t, slow, b.bank("bank", "", nil))
		s.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = kinds, 1 }
		c := s.Found().Client()
		bill := func(from, to int) {
			var sends sync.WaitGroup
			for i := from; i < to; i++ {
				sends.Go(func() {
					_, _, err := b.bill.Send(t.Context(), c, fmt.Sprint("s/bill/", i), fmt.Sprint(i))
					assert.NoError(t, err)
				})
			}
			sends.Wait()
		}
		bill(0, 600) // Two cold servers share its limit.
		time.Sleep(5 * time.Second)
		s.Kill(s.AwaitHealth().Shards[0].Leader)
		bill(600, 660)
		time.Sleep(callTakes / 2)
		require.EqualValues(t, 660, b.charges.Load(), "it began at its lower bound")
		time.Sleep(callTakes)
	})
}
