package devcluster

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNothingCrossesOnceTheWiFiIsOff(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	for range 200 {
		tractor := new(Tractor)
		tractor.SetWiFi(true)
		onBoard, near := net.Pipe()
		go carry(tractor.signal, near, server.Addr().String())
		far, err := server.Accept()
		require.NoError(t, err)
		_, err = onBoard.Write([]byte{1})
		require.NoError(t, err)
		_, err = io.ReadFull(far, make([]byte, 1))
		require.NoError(t, err)

		tractor.SetWiFi(false)
		_, _ = onBoard.Write([]byte{2})
		late, _ := io.ReadAll(far)
		require.NoError(t, far.Close())
		require.Empty(t, late)
	}
}
