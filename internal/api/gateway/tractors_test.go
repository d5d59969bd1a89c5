package gateway_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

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
