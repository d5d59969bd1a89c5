// Package logqueue stands between a process and the reader of its log, so that no fault of that reader stalls or ends the process.
package logqueue

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

const (
	// mostWaiting is how many lines may wait for the reader. Further ones are dropped.
	mostWaiting = 4096
	// flushTime is how long a process that ends waits for the reader.
	flushTime = time.Second
)

var dropped atomic.Uint64

// Dropped counts the lines that this process has dropped.
func Dropped() uint64 { return dropped.Load() }

// outliveReader turns a write to a closed standard error into an error, where Go would end the process.
// Unlike an ignored signal, child processes do not inherit this.
var outliveReader = sync.OnceFunc(func() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) })

// New returns a log that never waits for the one that it writes to.
func New(to *slog.Logger) *slog.Logger {
	outliveReader()
	return slog.New(handler{to.Handler(), &queue{root: to.Handler()}})
}

// Flush waits briefly for the lines that a log from New has yet to write.
func Flush(log *slog.Logger) {
	h, queued := log.Handler().(handler)
	if !queued {
		return
	}
	h.queue.mu.Lock()
	drained := h.queue.drained
	h.queue.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTime):
		}
	}
}

type handler struct {
	slog.Handler
	queue *queue
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

func (h handler) Handle(_ context.Context, r slog.Record) error {
	kept := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	r.Attrs(func(a slog.Attr) bool {
		// Its owner may change a slice or a struct before the line is written.
		if a.Value = a.Value.Resolve(); a.Value.Kind() == slog.KindAny {
			if _, isError := a.Value.Any().(error); !isError {
				a.Value = slog.StringValue(fmt.Sprintf("%+v", a.Value.Any()))
			}
		}
		kept.AddAttrs(a)
		return true
	})
	h.queue.add(line{h.Handler, kept})
	return nil
}

type line struct {
	to     slog.Handler
	record slog.Record
}

// queue has a goroutine while it has lines.
type queue struct {
	root slog.Handler

	mu    sync.Mutex
	lines fifo.Queue[line]
	// untold counts the dropped lines that the log has yet to mention.
	untold int
	// drained is closed when the goroutine ends, and is nil while there is none.
	drained chan struct{}
}

func (q *queue) add(l line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lines.Len() == mostWaiting {
		q.untold++
		dropped.Add(1)
		return
	}
	if q.lines.Push(l); q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *queue) drain() {
	for l, ok := q.next(); ok; l, ok = q.next() {
		if l.to.Handle(context.Background(), l.record) != nil {
			dropped.Add(1)
		}
	}
}

func (q *queue) next() (_ line, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.lines.Len() > 0:
		return q.lines.Pop(), true
	case q.untold > 0:
		notice := slog.NewRecord(time.Now(), slog.LevelWarn, "lines were dropped while this log was not being read", 0)
		notice.Add("lines", q.untold)
		q.untold = 0
		return line{q.root, notice}, true
	}
	close(q.drained)
	q.drained = nil
	return line{}, false
}
