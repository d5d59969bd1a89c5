package gateway_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
)

func TestATractorsLinkNeedsItsRole(t *testing.T) {
	g := newGuarded(t)
	for name, caller := range g.callers() {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", g.address)
		require.NoError(t, err)
		if caller.config != nil {
			caller.config.ServerName, _, _ = net.SplitHostPort(g.address)
			conn = tls.Client(conn, caller.config)
		}
		_, err = io.WriteString(conn, uplink.Mark+"\x01")
		require.NoError(t, err)
		var down pb.Down
		require.NoError(t, uplink.Accepted(conn).Receive(&down), name)
		require.Equal(t, caller.want(pki.Tractor), denial(down.Refusal.Code), "%s: %v", name, down.Refusal)
		_ = conn.Close()
	}
}

func TestACrowdOfCallersLeavesConnectionsForTractors(t *testing.T) {
	var linked atomic.Int64
	inRig(t, func(r *rig) {
		for range 2 { // Each that closes gives its place back.
			var open []net.Conn
			for range 20 {
				open = append(open, r.startPost(1, ""))
			}
			settle()
			for range 5 {
				conn := r.dial()
				_, _ = io.WriteString(conn, uplink.Mark+"\x01")
				open = append(open, conn)
			}
			settle()
			require.EqualValues(r, 4, linked.Swap(0))
			for _, conn := range open {
				_ = conn.Close()
			}
			time.Sleep(time.Minute)
		}
	}, func(c *gateway.Config) {
		c.Connections = 16
		c.Uplink = func(context.Context, *uplink.Wire) error {
			linked.Add(1)
			time.Sleep(time.Second)
			return io.EOF
		}
	})
}
