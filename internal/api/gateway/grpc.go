package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/pki"
)

func newGRPCServer(subjects *service, calls *gate) *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(holdingCodec{}),
		grpc.MaxRecvMsgSize(apiwire.RequestMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(headerTimeout),
		grpc.StaticStreamWindowSize(apiwire.WindowBytes),
		grpc.StaticConnWindowSize(apiwire.WindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			ctx, err := admitCall(ctx, call.FullMethodName, calls)
			return ctx, apiwire.ToStatus(err)
		}),
		grpc.UnaryInterceptor(func(ctx context.Context, req any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			arrived(ctx)
			if role := access[call.FullMethod]; role != anyone && role != pki.Read {
				if refused := subjects.freezes.check(); refused != nil {
					return nil, apiwire.ToStatus(refused)
				}
			}
			sign(ctx, req.(proto.Message))
			reply, err := handle(ctx, req)
			if err == nil {
				keepUncompressed(ctx)
				reply = connOf(ctx).queue(reply)
			}
			return reply, apiwire.ToStatus(err)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			arrived(stream.Context())
			keepUncompressed(stream.Context())
			return apiwire.ToStatus(handle(service, heldStream{stream, connOf(stream.Context())}))
		}),
	)
	tesselv1.RegisterSubjectsServer(server, subjects)
	tesselv1.RegisterAdminServer(server, admin{service: subjects})
	healthv1.RegisterHealthServer(server, health{monitor: subjects.monitor})
	reflection.Register(server)
	return server
}

// arrivalKey finds the timer that ends a call whose request does not arrive.
type arrivalKey struct{}

// admitCall decides a call from its headers, before any of its body is kept.
func admitCall(ctx context.Context, method string, calls *gate) (context.Context, error) {
	from := connOf(ctx)
	if refused := from.proof.allow(method); refused != nil {
		return ctx, refused
	}
	probe := access[method] == anyone
	if !probe {
		if refused := from.allowOnBoard(metadata.ValueFromIncomingContext(ctx, "authorization")); refused != nil {
			return ctx, refused
		}
		if refused := from.welcome(); refused != nil {
			return ctx, refused
		}
	}
	if err := calls.enter(from, probe); err != nil {
		return ctx, err
	}
	ctx, cancel := context.WithCancel(from.proof.introduce(ctx))
	late := time.AfterFunc(transferTimeout, cancel)
	context.AfterFunc(ctx, func() {
		late.Stop()
		calls.leave(from, probe)
	})
	return context.WithValue(ctx, arrivalKey{}, late), nil
}

func arrived(ctx context.Context) { ctx.Value(arrivalKey{}).(*time.Timer).Stop() }
