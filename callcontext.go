package tessel

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// callContext is the context of one Do, and notes what that may have sent. Most performers never wait on it
// or make an HTTP request, so it builds what those need on first use.
type callContext struct {
	context.Context
	// once means that the action may not be repeated.
	once bool
	// sends counts the requests that were let go, and the checks of the lease that passed.
	sends atomic.Int32

	mu sync.Mutex
	// cancellable is the standard library's, whose children end with it at once.
	cancellable context.Context
	cancel      context.CancelCauseFunc
	ended       error
	guard       *resendGuard
}

type callKey struct{}

var (
	errPartlySent = errors.New("another part of the call may have been sent")
	errUncounted  = errors.New("its request lacked Do's context, so another may have been sent unseen")
)

// counted reports whether a call hears of the requests that are made with a context.
func counted(ctx context.Context) bool { return ctx.Value(callKey{}) != nil }

// noteSend comes before a request's first byte.
func noteSend(ctx context.Context) {
	if c, inDo := ctx.Value(callKey{}).(*callContext); inDo {
		c.sends.Add(1)
	}
}

func (c *callContext) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cancellable == nil {
		if c.cancellable, c.cancel = context.WithCancelCause(c.Context); c.ended != nil {
			c.cancel(c.ended)
		}
	}
	return c.cancellable.Done()
}

func (c *callContext) Err() error {
	inner, ended := c.inner()
	if err := inner.Err(); err != nil || !ended {
		return err
	}
	return context.Canceled
}

func (c *callContext) Value(key any) any {
	switch key {
	case callKey{}:
		return c
	case clientTraceKey:
		return c.resendGuard().trace()
	}
	inner, _ := c.inner()
	return inner.Value(key)
}

func (c *callContext) inner() (_ context.Context, ended bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cancellable != nil {
		return c.cancellable, c.ended != nil
	}
	return c.Context, c.ended != nil
}

func (c *callContext) resendGuard() *resendGuard {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.guard == nil {
		c.guard = &resendGuard{call: c}
	}
	return c.guard
}

func (c *callContext) end(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended == nil {
		if c.ended = cause; c.cancel != nil {
			c.cancel(cause)
		}
	}
}

// doubts says why a failure is no proof that nothing was done, whatever its mark, which may be nil.
func (c *callContext) doubts(mark *classified) error {
	c.mu.Lock()
	guard := c.guard
	c.mu.Unlock()
	if why := guard.intervention(); why != nil {
		return why
	}
	switch {
	case mark == nil || !mark.partial:
		return nil
	case mark.uncounted:
		return errUncounted
	case c.sends.Load() > mark.sends:
		return errPartlySent
	default:
		return nil
	}
}
