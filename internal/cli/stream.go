package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// unreadAfter is how long an interrupted command waits for one write.
const unreadAfter = 2 * time.Second

var errUnread = errors.New("interrupted, and nothing reads the output")

// interruptible is a stream that cannot keep a command from ending, as a full pipe would.
type interruptible struct {
	ctx     context.Context
	to      io.Writer
	givenUp atomic.Bool
}

// interruptibly leaves a regular file as it is, since that has no reader to wait for.
func interruptibly(ctx context.Context, to io.Writer) io.Writer {
	if file, _ := regularFile(to); file != nil {
		return to
	}
	return &interruptible{ctx: ctx, to: to}
}

func (w *interruptible) Write(p []byte) (int, error) {
	if w.givenUp.Load() {
		return 0, errUnread
	}
	var (
		n    int
		err  error
		done = make(chan struct{})
	)
	go func(p []byte) {
		n, err = w.to.Write(p)
		close(done)
	}(bytes.Clone(p)) // It may outlast this call.
	select {
	case <-done:
		return n, err
	case <-w.ctx.Done():
	}
	select {
	case <-done:
		return n, err
	case <-time.After(unreadAfter):
		w.givenUp.Store(true)
		return 0, errUnread
	}
}
