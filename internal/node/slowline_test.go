package node_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// slowLine carries 64 KB a second one way, for all its connections together.
type slowLine struct {
	mu   sync.Mutex
	free time.Time
}

const linePacket = 1400

func (l *slowLine) carry(bytes int) {
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + time.Duration(bytes)*time.Second/64_000
	l.free = time.Now().Add(wait)
	l.mu.Unlock()
	time.Sleep(wait)
}

// overLine reaches other sites through a slow line.
type overLine struct {
	env.Network
	site    string
	out, in *slowLine
}

func (n overLine) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || strings.HasPrefix(address, n.site) {
		return conn, err
	}
	return lineConn{conn, n.out, n.in}, nil
}

type lineConn struct {
	net.Conn
	out, in *slowLine
}

func (c lineConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), linePacket)])
	c.in.carry(n)
	return n, err
}

func (c lineConn) Write(data []byte) (written int, _ error) {
	for packet := range slices.Chunk(data, linePacket) {
		c.out.carry(len(packet))
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// The line needs 19 s for the burst.
func TestABurstOfMessagesCrossesASlowLineBetweenSites(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		const senders = 60
		var arrived atomic.Int32
		box := tessel.Define[int]("box")
		take := tessel.Command(box, "take", func(*tessel.Decision, int, string) error {
			arrived.Add(1)
			return nil
		})
		tell := tessel.Command(box, "tell", func(d *tessel.Decision, _ int, to string) error {
			take.Tell(d, to, strings.Repeat("x", 20_000))
			return nil
		})
		network := nodetest.NewNetwork(1)
		yard, quay := nodetest.NewSite(t, network, "yard", 3), nodetest.NewSite(t, network, "quay", 3)
		var lines [2]slowLine
		for i, s := range []*nodetest.Site{yard, quay} {
			s.Adjust = func(cfg *node.Config) {
				cfg.Kinds, cfg.Env.Net = []kind.Hosted{box.Hosted()}, overLine{cfg.Env.Net, s.Name, &lines[i], &lines[1-i]}
				cfg.Others = map[string]node.OtherSite{"yard": {Servers: yard.Founders, Shards: nodetest.Shards}, "quay": {Servers: quay.Founders, Shards: nodetest.Shards}}
			}
			s.Found()
		}
		c := yard.Client()
		for i := range senders {
			_, _, err := tell.Send(t.Context(), c, fmt.Sprint("yard/box/", i), fmt.Sprint("quay/box/", i))
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, senders, arrived.Load(), "the messages have not crossed")
	})
}
