package transport

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Probe returns the cluster and status of the peer at an address. keys is nil without TLS.
// Its hello names no cluster, so the peer answers, refuses it, and takes it for no process of its own.
func Probe(ctx context.Context, network env.Network, keys *pki.Keys, address string) (cluster string, status []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := keys.Dialer(network)(ctx, address)
	if err != nil {
		return "", nil, err
	}
	defer conn.Close()
	var h hello
	err = negotiate(ctx, conn, func() error {
		if err := writeMessage(conn, hello{Name: "a restore", Versions: version.Peers, Purpose: forLink}); err != nil {
			return err
		}
		return readMessage(conn, &h)
	})
	return h.Cluster, h.Status, err
}
