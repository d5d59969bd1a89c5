package fault

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// SlowNet carries 50 KB a second each way on the connections that it dials.
type SlowNet struct{ env.Network }

type slowConn struct{ net.Conn }

const (
	slowPacket   = 1000
	slowByteTime = 20 * time.Microsecond
)

// Dial implements env.Network.
func (n SlowNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn}, err
}

func (c slowConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), slowPacket)])
	time.Sleep(time.Duration(n) * slowByteTime)
	return n, err
}

func (c slowConn) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, slowPacket) {
		time.Sleep(time.Duration(len(chunk)) * slowByteTime)
		n, err := c.Conn.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
