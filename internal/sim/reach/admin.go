package reach

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
)

// adminPatience is how long one server has to answer an operator.
const adminPatience = time.Second

// Operator calls a site's Admin service through whichever server answers.
type Operator struct {
	conns []*grpc.ClientConn
	// favourite is the server that answered last.
	favourite atomic.Int32
}

// Operator returns an operator who sits with the site's callers. The caller closes it.
func (s *Site) Operator() (*Operator, error) {
	o := new(Operator)
	redial := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, MaxDelay: time.Second}
	for _, address := range s.Addresses {
		conn, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(s.Env.Net.Dial),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 2 * time.Second}))
		if err != nil {
			return nil, errors.Join(err, o.Close())
		}
		o.conns = append(o.conns, conn)
	}
	return o, nil
}

// Close ends the operator's connections.
func (o *Operator) Close() (err error) {
	for _, conn := range o.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// Ask makes a call that is safe to repeat. It goes once round the servers, until one accepts it or refuses it for good.
func Ask[Request, Reply any](ctx context.Context, o *Operator,
	method func(tesselv1.AdminClient, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (reply Reply, err error) {
	first := int(o.favourite.Load())
	for i := range o.conns {
		server := (first + i) % len(o.conns)
		attempt, cancel := context.WithTimeout(ctx, adminPatience)
		reply, err = method(tesselv1.NewAdminClient(o.conns[server]), attempt, request)
		cancel()
		if err == nil {
			o.favourite.Store(int32(server))
			break
		}
		refused, _ := apiwire.FromStatus(err)
		if err = refused; !refused.Retryable() {
			break
		}
	}
	return reply, err
}
