package edge_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// crawlNet carries 500 bytes a second upwards over all its connections, so a packet takes three seconds.
type crawlNet struct {
	env.Network
	up chan struct{}
}

// crawlConn drops the packet that is crossing when it is closed.
type crawlConn struct {
	net.Conn
	up     chan struct{}
	open   context.Context
	closes context.CancelFunc
}

func (n crawlNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	c := crawlConn{Conn: conn, up: n.up}
	c.open, c.closes = context.WithCancel(context.Background())
	return c, err
}

func (c crawlConn) Close() error {
	c.closes()
	return c.Conn.Close()
}

func (c crawlConn) Write(data []byte) (written int, _ error) {
	for packet := range slices.Chunk(data, packetBytes) {
		c.up <- struct{}{}
		select {
		case <-c.open.Done():
		case <-time.After(time.Duration(len(packet)) * time.Second / 500):
		}
		<-c.up
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestStepsCrossALinkOnWhichAPacketTakesSeconds(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 30 * time.Second // A step takes longer than this to cross.
		tr.startOver(func(n env.Network) env.Network { return crawlNet{n, make(chan struct{}, 1)} }).awaitHolding()
		for range 2 {
			tr.mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(20 << 10)})
			tr.awaitHolding()
		}
		require.Equal(t, []string{"large", "large"}, tr.events())
		require.EqualValues(t, 1, tr.describe().Epoch)
	})
}
