package apiwire

import (
	"context"
	"sync"
	"time"
)

// Patience is a context that ends like one with a timeout, but not while the answer to its call is arriving.
// It has no deadline, since gRPC would tell that to the server, which would then cut the answer off.
type Patience struct {
	context.Context
	// Span is how long it waits.
	Span time.Duration

	done  chan struct{}
	untie func() bool

	mu     sync.Mutex
	timer  *time.Timer
	paused bool
	// overtime is set once a span has passed. Only the attempt that is under way may then go on.
	overtime bool
	arriving func() bool
	err      error
}

type patienceKey struct{}

// WithPatience starts a wait. Call Close when it is over.
func WithPatience(parent context.Context, span time.Duration) *Patience {
	p := &Patience{Context: parent, Span: span, done: make(chan struct{}), err: parent.Err()}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err != nil {
		close(p.done)
	}
	p.timer = time.AfterFunc(span, p.runOut)
	p.untie = context.AfterFunc(parent, func() { p.end(parent.Err()) })
	return p
}

// PatienceOf returns nil unless ctx is or comes from a Patience.
func PatienceOf(ctx context.Context) *Patience {
	p, _ := ctx.Value(patienceKey{}).(*Patience)
	return p
}

// Watch begins an attempt. arriving says, at the end of each span, whether more of its answer has come.
func (p *Patience) Watch(arriving func() bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.arriving = arriving; p.overtime && !p.paused {
		p.endLocked(context.DeadlineExceeded)
	}
}

// Pause stops the count, between two answers of a stream.
func (p *Patience) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused = true
}

// Restart begins a new span.
func (p *Patience) Restart() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused, p.overtime = false, false
	p.timer.Reset(p.Span)
}

// Close cancels the context.
func (p *Patience) Close() {
	p.untie()
	p.end(context.Canceled)
}

func (p *Patience) runOut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.paused:
	case p.arriving != nil && p.arriving():
		p.overtime = true
		p.timer.Reset(p.Span)
	default:
		p.endLocked(context.DeadlineExceeded)
	}
}

func (p *Patience) end(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endLocked(err)
}

func (p *Patience) endLocked(err error) {
	if p.timer.Stop(); p.err == nil {
		p.err = err
		close(p.done)
	}
}

// Done implements context.Context.
func (p *Patience) Done() <-chan struct{} { return p.done }

// Err implements context.Context.
func (p *Patience) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.err
}

// Value implements context.Context.
func (p *Patience) Value(key any) any {
	if key == (patienceKey{}) {
		return p
	}
	return p.Context.Value(key)
}
