package bulk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	version     = 1
	redialEvery = 100 * time.Millisecond
	// unknownStream is the answer to a hello that resumes nothing.
	unknownStream = uint64(math.MaxUint64)
)

// hello opens each connection. One that resumes is answered with how much the other end has read.
type hello struct {
	Version  uint8
	Resumes  bool
	ID, Read uint64
}

// Dialer opens a connection. Its context bounds only the opening.
type Dialer func(context.Context) (io.ReadWriteCloser, error)

// Dial opens a stream, whose connections the other end must pass to Accept.
func Dial(ctx context.Context, dial Dialer) (io.ReadWriteCloser, error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	id := rand.Uint64()
	if err := binary.Write(conn, binary.LittleEndian, hello{Version: version, ID: id}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := newStream(conn)
	s.reconnect = func(ctx context.Context, read uint64) (io.ReadWriteCloser, uint64, error) {
		for {
			conn, theirs, err := redial(ctx, dial, hello{version, true, id, read})
			if err == nil || errors.Is(err, errEnded) || !syncx.Sleep(ctx, redialEvery) {
				return conn, theirs, err
			}
		}
	}
	return s, nil
}

func redial(ctx context.Context, dial Dialer, h hello) (_ io.ReadWriteCloser, theirs uint64, _ error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, 0, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err = binary.Write(conn, binary.LittleEndian, h); err == nil {
		err = binary.Read(conn, binary.LittleEndian, &theirs)
	}
	if theirs == unknownStream {
		err = errEnded
	}
	if err != nil {
		conn.Close()
		return nil, 0, err
	}
	return conn, theirs, nil
}

// Acceptor is the listening end of streams. The zero Acceptor is ready to use.
type Acceptor struct {
	mu   sync.Mutex
	open map[uint64]*accepted
}

type accepted struct {
	*stream
	resumptions chan resumption
}

type resumption struct {
	conn io.ReadWriteCloser
	read uint64
}

// Accept takes over a connection. If it begins a stream, Accept runs serve and then closes the stream.
func (a *Acceptor) Accept(conn io.ReadWriteCloser, serve func(io.ReadWriteCloser)) {
	var h hello
	if binary.Read(conn, binary.LittleEndian, &h) != nil || h.Version != version {
		conn.Close()
		return
	}
	if h.Resumes {
		if !a.handOver(h, conn) {
			_ = binary.Write(conn, binary.LittleEndian, unknownStream) // Without it the dialler only takes longer to give up.
			conn.Close()
		}
		return
	}
	s := &accepted{newStream(conn), make(chan resumption)}
	s.reconnect = s.awaitResumption
	a.change(func() { a.open[h.ID] = s })
	defer a.change(func() { delete(a.open, h.ID) })
	defer s.Close()
	serve(s)
}

func (a *Acceptor) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[uint64]*accepted{}
	}
	f()
}

func (a *Acceptor) handOver(h hello, conn io.ReadWriteCloser) bool {
	var s *accepted
	if a.change(func() { s = a.open[h.ID] }); s == nil {
		return false
	}
	_ = s.hangUp() // This end may not have noticed the break.
	select {
	case s.resumptions <- resumption{conn, h.Read}:
		return true
	case <-s.ctx.Done():
		return false
	}
}

func (s *accepted) awaitResumption(ctx context.Context, read uint64) (io.ReadWriteCloser, uint64, error) {
	for {
		select {
		case r := <-s.resumptions:
			if binary.Write(r.conn, binary.LittleEndian, read) == nil {
				return r.conn, r.read, nil
			}
			r.conn.Close()
		case <-ctx.Done():
			return nil, 0, fmt.Errorf("bulk: the stream broke, and was not resumed: %w", ctx.Err())
		}
	}
}
