package uplink

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

func connect(t *testing.T) (tractor net.Conn, server *Wire) {
	listener, err := env.Real().Net.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	tractor, err = env.Real().Net.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = tractor.Close(), accepted.Close() })
	return tractor, Accepted(accepted)
}

func TestFramesKeepTheirOrderWhenTheNetworkIsFull(t *testing.T) {
	conn, server := connect(t)
	tractor := dialled(conn)
	defer tractor.close()
	body := func(tag uint64) []byte { return bytes.Repeat([]byte{byte(tag)}, 1+int(tag*tag*31%pieceBytes)) }
	var sent, received uint64
	for round := range 3 {
		for waiting := 0; waiting < 200; sent++ {
			waiting = tractor.Send(&pb.Up{Tag: sent, Body: body(sent)})
		}
		if round == 0 {
			require.NoError(t, server.ReceiveGreeting())
		}
		for ; received < sent; received++ {
			var up pb.Up
			require.NoError(t, server.Receive(&up))
			require.Equal(t, received, up.Tag)
			require.True(t, bytes.Equal(body(received), up.Body))
		}
	}
}

func TestAnotherVersionIsToldWhy(t *testing.T) {
	conn, server := connect(t)
	_, err := conn.Write(greeting(version.Range{Oldest: 99, Newest: 99}))
	require.NoError(t, err)
	server.Part(server.ReceiveGreeting())
	var down pb.Down
	require.NoError(t, dialled(conn).Receive(&down))
	require.True(t, refusal.Is(down.Refusal, refusal.Invalid))
	require.Contains(t, down.Refusal.Reason, "version 99")
}

func TestATractorBeforeVersion4IsToldToUpgrade(t *testing.T) {
	for said, want := range map[string]string{"\x01": "version 1", "\x02\x02": "version 2", "\x03\x02": "version 3"} {
		conn, server := connect(t)
		_, err := conn.Write([]byte(Mark + said))
		require.NoError(t, err)
		server.Part(server.ReceiveGreeting())
		var down pb.Down
		require.NoError(t, dialled(conn).Receive(&down))
		require.False(t, down.Refusal.Retryable(), "it logs no other")
		require.Regexp(t, want+".*upgrade the tractor", down.Refusal.Reason)
	}
}

func TestALinkSpeaksTheNewestVersionThatBothEndsKnow(t *testing.T) {
	for said, want := range map[string]uint32{
		string(greeting(version.WithServers)):                                version.Current,
		string(greeting(version.Range{Oldest: version.Current, Newest: 99})): version.Current,
	} {
		conn, server := connect(t)
		_, err := conn.Write([]byte(said + "\x00\x00\x00\x02\x10\x07"))
		require.NoError(t, err)
		require.NoError(t, server.ReceiveGreeting())
		server.Send(new(pb.Down))
		var down pb.Down
		require.NoError(t, dialled(conn).Receive(&down))
		require.Equal(t, want, version.Of(down.Version))
		var up pb.Up
		require.NoError(t, server.Receive(&up))
		require.EqualValues(t, 7, up.Tag)
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	for _, frame := range []string{"HTTP/1.1 400", "\x00\x00\x00\x02\x1a\x7f"} {
		conn, server := connect(t)
		_, err := conn.Write([]byte(frame))
		require.NoError(t, err)
		require.ErrorIs(t, server.Receive(new(pb.Up)), errFrame)
	}
}
