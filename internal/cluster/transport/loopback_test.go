package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// meshEcho links a worker to a server on loopback that returns every frame.
func meshEcho(t testing.TB, reply func([]byte)) (worker, server *transport.Mesh) {
	l := listen(t, env.Real(), "127.0.0.1:0")
	server = transport.New(transport.Config{Name: "server", Boot: 1, Listener: l, Env: env.Real()})
	server.Handle(0, func(from string, frame []byte) { server.Send(from, 0, frame) })
	server.HandleStreams(echo)
	worker = transport.New(transport.Config{Name: "worker", Boot: 2, Env: env.Real()})
	worker.Handle(0, func(_ string, frame []byte) { reply(frame) })
	worker.SetPeers(map[string]string{"server": l.Addr().String()})
	for _, m := range []*transport.Mesh{server, worker} {
		m.Start()
		t.Cleanup(func() { m.Close() })
	}
	require.Eventually(t, func() bool { p, _ := worker.Peer("server"); return p.Boot == 1 }, time.Minute, ms)
	return worker, server
}

func TestOnLoopback(t *testing.T) {
	replies := make(chan []byte, 1)
	worker, server := meshEcho(t, func(frame []byte) { replies <- frame })
	require.True(t, worker.Send("server", 0, []byte("ping")))
	require.Equal(t, "ping", string(<-replies))
	stream, err := worker.Dial(t.Context(), "server")
	require.NoError(t, err)
	requireEcho(t, stream)
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return worker.Silent("server") }, time.Minute, ms)
}

// rawCodec sends frames as they are, so that gRPC pays for no protobuf.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*v.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

func eachMessage(stream interface{ RecvMsg(any) error }, f func([]byte)) error {
	for {
		var frame []byte
		if err := stream.RecvMsg(&frame); err != nil {
			return err
		}
		f(frame)
	}
}

func grpcEcho(b *testing.B, reply func([]byte)) (send func([]byte)) {
	const window = 16 << 20
	l := listen(b, env.Real(), "127.0.0.1:0")
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			return eachMessage(stream, func(frame []byte) { _ = stream.SendMsg(&frame) })
		}))
	go func() { _ = server.Serve(l) }()
	b.Cleanup(server.Stop)
	client, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	require.NoError(b, err)
	b.Cleanup(func() { client.Close() })
	stream, err := client.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/bench/Echo", grpc.ForceCodecV2(rawCodec{}))
	require.NoError(b, err)
	go func() { _ = eachMessage(stream, reply) }()
	return func(frame []byte) { _ = stream.SendMsg(&frame) }
}

// BenchmarkEcho times one frame there and back, with some number in flight.
func BenchmarkEcho(b *testing.B) {
	transports := map[string]func(*testing.B, func([]byte)) func([]byte){
		"grpc": grpcEcho,
		"mesh": func(b *testing.B, reply func([]byte)) func([]byte) {
			worker, _ := meshEcho(b, reply)
			return func(frame []byte) { worker.Send("server", 0, frame) }
		},
	}
	for _, load := range []struct{ size, inFlight int }{{256, 1}, {256, 1024}, {16 << 10, 64}} {
		for name, connect := range transports {
			b.Run(fmt.Sprintf("%s/%dB/%d", name, load.size, load.inFlight), func(b *testing.B) {
				inFlight := make(chan struct{}, load.inFlight)
				send, frame := connect(b, func([]byte) { <-inFlight }), make([]byte, load.size)
				b.ReportAllocs()
				for b.Loop() {
					inFlight <- struct{}{}
					send(frame)
				}
			})
		}
	}
}
