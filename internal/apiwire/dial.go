package apiwire

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/trust"
)

// Dial makes a stock connection to one server, with no failover. keys is nil without TLS.
func Dial(network env.Network, keys *trust.Keys, address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return keys.Greet(ctx, conn)
		}))
}
