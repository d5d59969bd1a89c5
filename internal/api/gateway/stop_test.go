package gateway_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
)

// A real listener, unlike a simulated one, objects to being closed twice.
func TestAnOrderlyStopIsNoError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, g := gatewaytest.Serve(t, gatewaytest.NewSite(), &tesselv1.Routes{Site: "yard", Leaders: []int32{-1}}, listener)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	g.Finish(ctx)
	require.NoError(t, g.Close())
}
