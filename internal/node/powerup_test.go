package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestCallersThatWaitOutAPowerCutAreAnsweredSoonAfterIt(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		var callers sync.WaitGroup
		all := s.Servers()
		var clients []*client.Client
		for range 12 {
			clients = append(clients, s.Client())
		}
		s.Kill(all...)
		for i, c := range clients {
			callers.Go(func() {
				_, err := c.Send(t.Context(), nodetest.Append(fmt.Sprint("s/log/", i), "x"))
				assert.NoError(t, err)
			})
		}
		time.Sleep(8 * time.Second)
		began := time.Now()
		s.Start(all...)
		callers.Wait()
		t.Log(time.Since(began))
		require.Less(t, time.Since(began), 700*time.Millisecond)
	})
}
