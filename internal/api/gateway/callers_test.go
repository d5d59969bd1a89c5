package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pki"
)

func TestACallerWithACredentialIsKnownByItsName(t *testing.T) {
	g := newGuarded(t)
	seen := make(chan uint64, 1)
	g.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		seen <- req.Caller
		done(&tesselv1.Receipt{Status: tesselv1.Status_QUEUED})
	})
	callerOf := func(name string, claimed uint64) uint64 {
		config := g.stockTLS(g.authority.Issue(pki.Identity{Role: pki.Send, Name: name}))
		conn, err := grpc.NewClient(g.address, grpc.WithTransportCredentials(credentials.NewTLS(config)))
		require.NoError(t, err)
		defer conn.Close()
		_, err = tesselv1.NewSubjectsClient(conn).Send(t.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", Caller: claimed})
		require.NoError(t, err)
		return <-seen
	}
	billing := callerOf("billing", 0)
	require.NotZero(t, billing)
	require.Equal(t, billing, callerOf("billing", 7))
	require.NotEqual(t, billing, callerOf("dispatch", billing))
}
