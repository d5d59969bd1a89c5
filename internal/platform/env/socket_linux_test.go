package env

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connected(t *testing.T) (near, far socket) {
	l, err := tcp{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dialled, err := tcp{}.Dial(t.Context(), l.Addr().String())
	require.NoError(t, err)
	accepted, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled.(socket), accepted.(socket)
}

func TestASocketCarriesMoreThanItsBuffers(t *testing.T) {
	near, far := connected(t)
	data := make([]byte, 24<<20)
	rand.Read(data)
	wrote := make(chan int, 1)
	go func() {
		n, _ := near.Write(data)
		_ = near.CloseWrite()
		wrote <- n
	}()
	got, err := io.ReadAll(far)
	require.NoError(t, err)
	require.Equal(t, len(data), <-wrote)
	require.True(t, bytes.Equal(data, got))
}

func TestASocketFailsAsAConnectionDoes(t *testing.T) {
	near, far := connected(t)
	require.NoError(t, near.SetDeadline(time.Now().Add(20*time.Millisecond)))
	n, err := near.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, n, 64<<20)
	_, err = near.Read(make([]byte, 1))
	var failure *net.OpError
	require.ErrorAs(t, err, &failure)
	require.True(t, failure.Timeout())
	require.Equal(t, "read", failure.Op, "net/http hangs up quietly only on that")

	require.NoError(t, near.SetDeadline(time.Time{}))
	require.NoError(t, far.SetLinger(0))
	require.NoError(t, far.Close())
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, unix.ECONNRESET)
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestAskingWaitsForTheReplyOrTheEnd(t *testing.T) {
	near, far := connected(t)
	go func() { _, _ = io.Copy(far, far) }()
	send := func() bool {
		_, err := near.Write([]byte("a"))
		return err == nil
	}
	for !near.Readable() { // It may return early.
		Ask(near, send)
	}
	_, err := near.Read(make([]byte, 1))
	require.NoError(t, err)

	Ask(near, func() bool { return far.Close() == nil })
	require.NoError(t, near.Close())
	asked := false
	Ask(near, func() bool {
		asked = true
		return true
	})
	require.True(t, asked, "only the sender can say that nothing was sent")
}
