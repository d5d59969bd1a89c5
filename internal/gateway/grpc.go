package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
)

func newGRPCServer(subjects *service, calls *gate) *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(apiwire.Codec{}),
		grpc.MaxRecvMsgSize(apiwire.RequestMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(headerTimeout),
		grpc.StaticStreamWindowSize(apiwire.WindowBytes),
		grpc.StaticConnWindowSize(apiwire.WindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (reply any, err error) {
			err = calls.pass(func() error {
				reply, err = handle(ctx, req)
				return err
			})
			return reply, apiwire.ToStatus(err)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return apiwire.ToStatus(calls.pass(func() error { return handle(service, stream) }))
		}),
	)
	tesselv1.RegisterSubjectsServer(server, subjects)
	tesselv1.RegisterAdminServer(server, admin{service: subjects})
	reflection.Register(server)
	return server
}
