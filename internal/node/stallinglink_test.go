package node_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// narrowNet carries a byte each byteTime on the connections that it dials.
type narrowNet struct {
	env.Network
	byteTime time.Duration
}

type narrowConn struct {
	net.Conn
	byteTime time.Duration
}

func (n narrowNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return narrowConn{conn, n.byteTime}, err
}

func (c narrowConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), 4000)])
	time.Sleep(time.Duration(n) * c.byteTime)
	return n, err
}

func (c narrowConn) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, 4000) {
		time.Sleep(time.Duration(len(chunk)) * c.byteTime)
		n, err := c.Conn.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// The caller knows only s1, so a third of its requests cross the link to s2.
func TestALinkThatKeepsStallingBuildsNoBacklog(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		byteTime time.Duration
		// p99 is from 1 s after the first stall.
		p99 time.Duration
	}{
		"a wide link":   {0, 10 * time.Millisecond},
		"a narrow link": {2500 * time.Nanosecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) { cfg.Env.Net = narrowNet{cfg.Env.Net, c.byteTime} }
				s.Found()
				caller, err := client.New([]string{"s1:2"}, client.WithDialer(s.Net.Boot("client").Dial), client.WithGivenAddressesOnly())
				require.NoError(t, err)
				t.Cleanup(func() { _ = caller.Close() })
				checked, load, faults := s.StartLoad(6, time.Second), startTimedLoad(t, caller, 1500), syncx.NewGroup()
				defer faults.Stop()
				keepStalling(s, faults, "s1", "s2", 30*time.Millisecond)
				time.Sleep(time.Second)
				p99, longest := load.measure(20 * time.Second)
				t.Logf("p99: %v; longest wait: %v", p99, longest)
				require.Less(t, p99, c.p99)
				require.Less(t, longest, 500*time.Millisecond)
				require.Empty(t, s.AwaitHealth().Warnings, "one bad link makes no server slow")
				checked.Verify()
			})
		})
	}
}
