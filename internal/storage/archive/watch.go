package archive

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	// A call may be silent for callTime, and a second more for each leastRate bytes that it may have on their way unseen.
	callTime  = 15 * time.Second
	leastRate = 256 << 10
	// mostUnseen is more than the buffers between a writer and a store hold.
	mostUnseen = 16 << 20
)

// ErrSilent ends a call that has moved no byte for too long.
var ErrSilent = errors.New("the store does not answer")

// Watch ends a call once it falls silent, since a store may accept a connection and then say nothing.
// It does not bound the whole call: those that share a slow link would all run out together, and begin again together.
type Watch struct {
	// Patience is how long the call may be silent.
	Patience time.Duration
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
}

// Watched begins a call that writes some bytes, or none.
func Watched(ctx context.Context, written int64) (context.Context, *Watch) {
	w := &Watch{Patience: callTime + time.Duration(min(written, mostUnseen)/leastRate)*time.Second}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(w.Patience, func() { w.cancel(ErrSilent) })
	return w.ctx, w
}

// End ends the call, and returns its error.
func (w *Watch) End(err error) error {
	w.timer.Stop()
	if w.cancel(nil); err != nil && errors.Is(context.Cause(w.ctx), ErrSilent) {
		return ErrSilent
	}
	return err
}

// Reader counts each read from r as a sign of life.
func (w *Watch) Reader(r io.Reader) io.Reader { return watchedReader{r, w} }

type watchedReader struct {
	from  io.Reader
	watch *Watch
}

func (r watchedReader) Read(p []byte) (int, error) {
	// A file gives nothing until it has all that was asked for.
	n, err := r.from.Read(p[:min(len(p), leastRate)])
	if n > 0 && r.watch.ctx.Err() == nil {
		r.watch.timer.Reset(r.watch.Patience)
	}
	return n, err
}
