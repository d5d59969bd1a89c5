package consensus

import "sync/atomic"

// "The loop" is the code that steps the groups, and only one goroutine runs it at a time. Whoever brings
// it a frame or the end of a flush runs a pass itself, if nobody else is in one. That saves waking a
// goroutine and a thread at each hop of a round. The engine's own goroutine does the rest.

// baton is the right to run the loop.
type baton struct {
	// taken is set during a pass, and for good once the engine has stopped.
	taken atomic.Bool
	// wanted says that work has come since the last pass began, and polls that some of it is a poll.
	wanted, polls atomic.Bool
}

// drive runs a pass, or leaves the work to the goroutine that is in one. It runs no second, since its caller has other work.
func (e *Engine) drive() {
	b := &e.baton
	b.wanted.Store(true)
	if b.taken.Swap(true) {
		return
	}
	b.wanted.Store(false)
	if e.ctx.Err() == nil {
		e.pass(b.polls.Swap(false))
	}
	b.taken.Store(false)
	if b.wanted.Load() || e.ctx.Err() != nil {
		e.wake()
	}
}

// seizeBaton waits for any pass to end, and allows no other.
func (e *Engine) seizeBaton() {
	for e.baton.taken.Swap(true) {
		<-e.wakeup
	}
}
