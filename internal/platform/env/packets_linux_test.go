package env_test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestPacketsAreCountedThroughWrappers(t *testing.T) {
	listener, err := env.Real().Net.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := env.Real().Net.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("one"))
	require.NoError(t, err)
	require.Positive(t, env.PacketsOf(tls.Client(env.HeardConn{Conn: conn}, nil)).Sent)
}
