package apiwire_test

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

type refuser struct {
	tesselv1.UnimplementedSubjectsServer
	receipt *tesselv1.Receipt
}

func (r refuser) Send(context.Context, *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	return nil, apiwire.ToStatus(apiwire.Failure{Receipt: r.receipt})
}

// dial has the limit on trailers that the clients for Python, Java and C++ have.
func dial(t *testing.T, service refuser) tesselv1.SubjectsClient {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.MaxRecvMsgSize(1<<10))
	tesselv1.RegisterSubjectsServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(8<<10),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}

func TestTheLargestRefusalReachesAStockClient(t *testing.T) {
	name := strings.Repeat("%", limits.NameBytes)
	receipt := refusal.Receipt(&tesselv1.Refusal{Code: name, Reason: strings.Repeat("é", limits.ReasonBytes/2)})
	receipt.RequestId, receipt.Sequence, receipt.Position, receipt.Epoch = name, 1<<63, 1<<63, 1<<63
	_, err := dial(t, refuser{receipt: receipt}).Send(t.Context(), new(tesselv1.SendRequest))
	refused, answered := apiwire.FromStatus(err)
	require.True(t, answered, err)
	require.Equal(t, receipt.Refusal.String(), refused.String())
	require.Equal(t, name, status.Convert(err).Details()[1].(*tesselv1.Receipt).RequestId)
}

func TestOnlyAMessageOverTheLimitIsTakenForTooLarge(t *testing.T) {
	_, err := dial(t, refuser{}).Send(t.Context(), &tesselv1.SendRequest{Data: make([]byte, 2<<10)})
	refused, _ := apiwire.FromStatus(err)
	require.EqualValues(t, refusal.TooLarge, refused.Code)

	// gRPC gives the same code when a proxy resets a stream, perhaps after the call has run.
	refused, _ = apiwire.FromStatus(status.Error(codes.ResourceExhausted, "stream terminated by RST_STREAM with error code: ENHANCE_YOUR_CALM"))
	require.True(t, refused.Retryable())
}
