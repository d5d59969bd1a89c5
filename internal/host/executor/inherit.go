package executor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// mostInherited bounds the harm if the calls that a lost host had under way were only hanging.
const mostInherited = 64

// inheritance counts the calls that came with one failover.
type inheritance struct {
	calls int
	until time.Duration
}

// Inherit says that a host which has just been lost had a call under way for a commitment, whose subject is now here. The destination
// was taking that call beside all others, so this host may make one more at once, and need not learn that in rounds while callers wait.
// It takes no such word for a destination that it has found slow itself. See journal/the-next-action.md.
func (p *Pool) Inherit(c *tesselv1.Commitment) {
	d := p.enter(c.Promise.Destination)
	defer d.leave()
	d.lock()
	defer d.unlock()
	if now := p.executor.now(); now >= d.inherited.until {
		d.inherited = inheritance{until: now + slack}
	}
	if l := &d.limit; l.recent <= slack/2 && !d.breaker.open {
		d.inherited.calls = min(d.inherited.calls+1, mostInherited)
		l.calls = max(l.calls, min(l.first+d.inherited.calls, l.most))
		d.staff()
	}
}
