package fdlimit

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Dials returns a network on which a dial waits while so many dialled connections are open. Zero is no limit.
func Dials(inner env.Network, most int) env.Network {
	if most == 0 {
		return inner
	}
	return network{inner, make(chan struct{}, most)}
}

type network struct {
	env.Network
	open chan struct{}
}

func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	select {
	case n.open <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("dial %s: the limit of open files allows only %d such connections: %w", address, cap(n.open), ctx.Err())
	}
	release := sync.OnceFunc(func() { <-n.open })
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		release()
		return nil, err
	}
	return &dialled{conn, release}, nil
}

type dialled struct {
	net.Conn
	release func()
}

// NetConn is for env.PacketsOf.
func (d *dialled) NetConn() net.Conn { return d.Conn }

// WriteNow is for env.WriteNow.
func (d *dialled) WriteNow(data []byte) int { return env.WriteNow(d.Conn, data) }

func (d *dialled) Close() error {
	defer d.release()
	return d.Conn.Close()
}
