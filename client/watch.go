package client

import (
	"errors"
	"time"
)

// Silence is counted in the watcher's own ticks, so a client that was itself paused blames no server.
const (
	tick = 50 * time.Millisecond
	// silentTicks without a byte from a server move its requests to another.
	silentTicks = int(400 * time.Millisecond / tick)
	// deadTicks end the connection, or the attempt to make one.
	deadTicks = int(3 * time.Second / tick)
	// overtakenTicks is how long a request may wait at one server once another has become its leader.
	overtakenTicks = int(200 * time.Millisecond / tick)
	// resendTicks is how long a first attempt may go unanswered. Later ones get longer.
	resendTicks = int(3 * time.Second / tick)
)

var errSilent = errors.New("the server is silent")

// watch does all that depends on time, so that no request needs a timer of its own.
func (c *Client) watch() {
	ticker, nextRetry := time.NewTicker(tick), time.NewTimer(tick)
	defer ticker.Stop()
	defer nextRetry.Stop()
	for {
		ticked := false
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
			ticked = true
		case <-nextRetry.C:
		case <-c.rescheduled:
		}
		c.mu.Lock()
		now := time.Now()
		if ticked {
			c.advance(now)
		}
		if c.retryDue(now, nextRetry); c.catchUp(now) {
			c.rescheduled.Ring()
		}
		c.unlock()
	}
}

// advance is a tick.
func (c *Client) advance(now time.Time) {
	c.notePause(now)
	c.ticks++
	for _, s := range c.servers {
		if s.link != nil {
			c.checkSilence(s.link)
			s.link.notePassed()
			s.link.tidy()
		}
	}
	if c.endedParked > c.parked.Len()/2 {
		c.endedParked = 0
		c.parked.DeleteFunc(func(k *call) bool { return k.over })
	}
	c.agenda.takeDue(now, c.due.add)
}

func (c *Client) checkSilence(l *link) {
	if l.quiet++; l.heard.Swap(false) {
		l.quiet = 0
	}
	if l.quiet == 0 && l.unproven() && c.ticks > l.owes.heardAfter {
		l.prove()
	}
	switch {
	case l.quiet >= deadTicks:
		l.end(errSilent)
	case l.quiet >= silentTicks && l.usable():
		l.silence()
		c.linksChanged()
	case l.quiet == 0 && l.routes != nil && !l.usable() && !l.shunned:
		l.revive()
		c.linksChanged()
	}
}

// notePassed starts the wait of the attempts that the server has now read past.
func (l *link) notePassed() {
	for _, k := range l.sent.Between(l.passed+1, l.newestAnswered) {
		if k != nil {
			k.waitsFrom = max(k.waitsFrom, l.answeredAt)
		}
	}
	l.passed = l.newestAnswered
}

// tidy drops the calls that have left the link's queues, once they may be half of them.
func (l *link) tidy() {
	if l.left == 0 {
		return
	}
	listed := 0
	for queue := range l.queues {
		listed += queue.Len()
	}
	if l.left > listed/2 {
		l.left = 0
		for queue := range l.queues {
			queue.DeleteFunc(func(k *call) bool { return !k.queuedOn(l) })
		}
	}
}
