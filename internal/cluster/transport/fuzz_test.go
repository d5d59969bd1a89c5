package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// recorded is a connection that says given bytes, and hears nothing.
type recorded struct {
	net.Conn
	says *bytes.Reader
}

func (r recorded) Read(p []byte) (int, error) { return r.says.Read(p) }
func (recorded) Write(p []byte) (int, error)  { return len(p), nil }

// Frames are read exactly as they were written, and only a hello of this cluster is welcome.
func FuzzFrames(f *testing.F) {
	greeting := frame{kind: kindHandshake, channel: handshakeForm, body: []byte(`{"cluster":"c","name":"b","boot":1,"versions":{"oldest":2,"newest":2},"purpose":"link","status":"AA=="}`)}
	f.Add(append(greeting.appendHeader(nil), greeting.body...))
	f.Add([]byte("\x00\x00\x00\x01\x01\x02x\xff\xff\xff\xff\x01\x01"))
	f.Fuzz(func(t *testing.T, wire []byte) {
		var again []byte
		for frames := (frameReader{from: bytes.NewReader(wire), limit: 1 << 10}); ; {
			f, err := frames.read()
			if err != nil {
				break
			}
			again = append(f.appendHeader(again), f.body...)
		}
		require.True(t, bytes.HasPrefix(wire, again))
		if h, err := New(Config{Cluster: "c", Name: "a", Env: env.Real()}).welcome(recorded{says: bytes.NewReader(wire)}); err == nil {
			require.Equal(t, "c", h.Cluster)
			require.NotContains(t, []string{"", "a"}, h.Name)
		}
	})
}
