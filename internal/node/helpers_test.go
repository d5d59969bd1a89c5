package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// clientOf tries the servers in the order given, and learns no others.
func clientOf(t *testing.T, s *nodetest.Site, machine string, servers ...string) *client.Client {
	var addresses []string
	for _, name := range servers {
		addresses = append(addresses, name+":2")
	}
	c, err := client.New(addresses, client.WithDialer(s.Net.Boot(machine).Dial), client.WithGivenAddressesOnly())
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	time.Sleep(200 * time.Millisecond)
	return c
}

// isolate cuts a server from its peers. Callers still reach it.
func isolate(s *nodetest.Site, name string) {
	for _, other := range s.Servers() {
		if other != name {
			s.Net.CutBoth(name, other)
		}
	}
	time.Sleep(3 * time.Second)
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}
