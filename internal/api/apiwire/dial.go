package apiwire

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Dial makes a stock connection to one server, with no failover. keys is nil without TLS.
func Dial(network env.Network, keys *pki.Keys, address string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(keys.Dialer(network))}
	return grpc.NewClient("passthrough:///"+address, append(options, more...)...)
}
