package load

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// silence is how long a server may send nothing before its connection counts as failed.
const silence = 3 * apiwire.Heartbeat

// lines watches a client's connections. A server that leaves a request
// unanswered on a working one has no excuse, and the record must not give it one.
type lines struct {
	site *reach.Site
	// heard has, by address, when its connection last gave a byte, or 0 once it has broken.
	heard sync.Map
}

func (l *lines) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.site.Env.Net.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	watched := &line{Conn: conn, site: l.site}
	l.heard.Store(address, &watched.heard)
	return watched, nil
}

// failed reports whether the connection to an address is broken or silent.
func (l *lines) failed(address string, now record.Time) bool {
	heard, dialled := l.heard.Load(address)
	return !dialled || time.Duration(int64(now)-heard.(*atomic.Int64).Load()) > silence
}

type line struct {
	net.Conn
	site  *reach.Site
	heard atomic.Int64
}

func (l *line) Read(into []byte) (int, error) {
	n, err := l.Conn.Read(into)
	if err == nil {
		l.heard.Store(int64(l.site.Now()))
	} else {
		l.heard.Store(0)
	}
	return n, err
}
