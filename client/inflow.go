package client

import (
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

const (
	// smallMessageBytes crosses any usable link within a call's first patience.
	smallMessageBytes = 4 << 10
	// framingBytes is more than HTTP/2 and TLS add to a small message.
	framingBytes = 256
)

// inflow counts the bytes of large messages as they arrive on a link. gRPC shows a message only once it is
// whole, so this is every byte less the small messages. Those flow from a server that is cut off from its peers too.
type inflow struct {
	apiwire.Codec
	large atomic.Int64
}

func (in *inflow) Unmarshal(data mem.BufferSlice, v any) error {
	if size := data.Len(); size < smallMessageBytes {
		in.large.Add(-int64(size + framingBytes))
	}
	return in.Codec.Unmarshal(data, v)
}

type countedConn struct {
	net.Conn
	in *inflow
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.in.large.Add(int64(n))
	return n, err
}

// watch returns a function that reports whether a large message has been arriving since it was last called.
// It says no once more has come than any one message holds, which was then for other calls.
func (in *inflow) watch() (arriving func() bool) {
	start := in.large.Load()
	last := start
	return func() bool {
		from := last
		last = in.large.Load()
		return last-from >= smallMessageBytes && last-start <= apiwire.ReplyMessageBytes
	}
}

// afterLull calls f once a span has passed in which no large message was arriving. It returns a function that calls this off.
func (in *inflow) afterLull(span time.Duration, f func()) (stop func()) {
	var stopped atomic.Bool
	var timer atomic.Pointer[time.Timer]
	var wait func()
	arriving := in.watch()
	wait = func() {
		timer.Store(time.AfterFunc(span, func() {
			switch {
			case stopped.Load():
			case arriving():
				wait()
			default:
				f()
			}
		}))
	}
	wait()
	return func() {
		stopped.Store(true)
		timer.Load().Stop()
	}
}
