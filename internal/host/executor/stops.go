package executor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// NoteUnansweredStop has a stop that keeps failing shown as a call that does. It takes no slot, and no breaker or limit hears of it.
func (p *Pool) NoteUnansweredStop(c *tesselv1.Commitment, reason string) {
	d := p.enter(c.Promise.Destination)
	defer d.leave()
	p.executor.failures.noteAs(failureKey{commitment: c.Id, stop: true}, d, c, kind.Result{Reason: "its stop is unanswered: " + reason}, p.executor.now())
}

// ForgetStop is for one that is answered, or no longer due.
func (e *Executor) ForgetStop(commitment string) {
	e.failures.forget(failureKey{commitment: commitment, stop: true})
}
