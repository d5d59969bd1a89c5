package reach

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

// adminPatience is how long one server has to answer an operator.
const adminPatience = time.Second

// Operator calls a site through whichever server answers. It connects when it
// is first used, and has no heartbeats, so thousands cost little.
type Operator struct {
	site *Site
	// favourite is the server that answered last.
	favourite atomic.Int32

	mu    sync.Mutex
	conns map[int]*grpc.ClientConn
}

// Operator returns an operator who sits on the site's machine. The caller closes it.
func (s *Site) Operator() *Operator { return &Operator{site: s, conns: map[int]*grpc.ClientConn{}} }

func (o *Operator) conn(server int) (conn *grpc.ClientConn, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if conn = o.conns[server]; conn != nil {
		return conn, nil
	}
	redial := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, MaxDelay: time.Second}
	conn, err = apiwire.Dial(o.site.Env.Net, o.site.Keys, o.site.Addresses[server],
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(apiwire.ReplyMessageBytes)),
		grpc.WithUnaryInterceptor(o.site.Intercept),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 2 * time.Second}))
	if err == nil {
		o.conns[server] = conn
	}
	return conn, err
}

// Close ends the operator's connections, once no call is under way.
func (o *Operator) Close() (err error) {
	for _, conn := range o.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// Ask makes a call to the Admin service that is safe to repeat. It goes once
// round the servers, until one accepts it or refuses it for good.
func Ask[Request, Reply any](ctx context.Context, o *Operator,
	method func(tesselv1.AdminClient, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (Reply, error) {
	return goRound(ctx, o, func(ctx context.Context, conn *grpc.ClientConn) (Reply, error) {
		return method(tesselv1.NewAdminClient(conn), ctx, request)
	})
}

// Read is Ask for the Subjects service.
func Read[Request, Reply any](ctx context.Context, o *Operator,
	method func(tesselv1.SubjectsClient, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (Reply, error) {
	return goRound(ctx, o, func(ctx context.Context, conn *grpc.ClientConn) (Reply, error) {
		return method(tesselv1.NewSubjectsClient(conn), ctx, request)
	})
}

func goRound[Reply any](ctx context.Context, o *Operator, call func(context.Context, *grpc.ClientConn) (Reply, error)) (reply Reply, err error) {
	first := int(o.favourite.Load())
	for i := range o.site.Addresses {
		server := (first + i) % len(o.site.Addresses)
		var conn *grpc.ClientConn
		if conn, err = o.conn(server); err != nil {
			break
		}
		attempt, cancel := context.WithTimeout(ctx, adminPatience)
		reply, err = call(attempt, conn)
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
