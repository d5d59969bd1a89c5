package edge_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/env"
)

// slowNet sends about 57 KiB a second, which a tractor does not take for silence.
type slowNet struct{ env.Network }

type slowConn struct{ net.Conn }

func (n slowNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn}, err
}

func (c slowConn) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, 8<<10) {
		time.Sleep(time.Duration(len(chunk)) * 17 * time.Microsecond)
		n, err := c.Conn.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Its heartbeats wait behind the step, for longer than a server waits for one.
func TestALargeStepIsUploadedOverASlowLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Env.Net = slowNet{cfg.Env.Net}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(1<<20 - 64)})
		require.Equal(t, []string{"large"}, tr.awaitHolding().events())
	})
}
