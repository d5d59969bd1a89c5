package decide

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Calls numbers a draft's calls into the application's code, so that another goroutine can give one up.
// The count is odd during a call.
type Calls struct{ count atomic.Uint64 }

func (c *Calls) enter() uint64 { return c.count.Add(1) }

// leave ends the goroutine if its call was given up, since another has the subject by now.
func (c *Calls) leave(call uint64) {
	if !c.End(call) {
		runtime.Goexit()
	}
}

// Do makes one call.
func (c *Calls) Do(call func()) {
	defer c.leave(c.enter())
	call()
}

// Running returns the number of the call under way, or 0.
func (c *Calls) Running() uint64 {
	call := c.count.Load()
	return call * (call % 2)
}

// End reports whether a call was still under way. If so, its goroutine will touch nothing more of the subject's.
func (c *Calls) End(call uint64) bool { return call != 0 && c.count.CompareAndSwap(call, call+1) }

// Failure is a try that ended with no decision.
type Failure struct {
	// Tampered says that it has only changed its state, and so has no Why.
	Tampered bool
	// Handler names the command, or the commitment.
	Handler string
	Why     *tesselv1.Refusal
	// Stack is that of a panic, or empty.
	Stack string
}

type panicked struct {
	cause any
	stack []byte
}

func (p panicked) Error() string { return fmt.Sprintf("panic: %v", p.cause) }

// rescue turns a panic of the application's code into an error.
func rescue(err *error) {
	if cause := recover(); cause != nil {
		*err = panicked{cause, debug.Stack()}
	}
}

func stackOf(err error) string {
	p, _ := errors.AsType[panicked](err)
	return string(p.stack)
}
