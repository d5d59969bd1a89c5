package client

import (
	"errors"
	"slices"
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
			c.sweep(now)
		}
		c.retryDue(now, nextRetry)
		c.unlock()
	}
}

func (c *Client) sweep(now time.Time) {
	c.ticks++
	for _, s := range c.servers {
		if s.link != nil {
			c.checkSilence(s.link)
		}
	}
	for _, s := range c.servers {
		if s.link != nil {
			c.sweepLink(s.link, now)
		}
	}
	c.unpark(now)
}

func (c *Client) checkSilence(l *link) {
	if l.quiet++; l.heard.Swap(false) {
		l.quiet = 0
	}
	switch {
	case l.quiet >= deadTicks:
		l.end(errSilent)
	case l.quiet >= silentTicks && l.usable():
		l.silence()
		c.linksChanged()
	case l.quiet == 0 && l.routes != nil && !l.usable():
		l.revive()
		c.linksChanged()
	}
}

func (c *Client) sweepLink(l *link, now time.Time) {
	var leaving []*call
	check := func(k *call) {
		if why := c.reasonToLeave(k, now); why != "" {
			c.withdraw(k, why)
			leaving = append(leaving, k)
		}
	}
	for _, k := range l.sent {
		check(k)
	}
	l.queue = slices.DeleteFunc(l.queue, func(k *call) bool {
		if !k.over {
			check(k)
		}
		return k.link == nil
	})
	for _, k := range leaving {
		c.resume(k, now)
	}
}

// reasonToLeave says why a call should wait on its link no longer, if there is a reason.
func (c *Client) reasonToLeave(k *call, now time.Time) string {
	age := c.ticks - k.sentAt
	switch {
	case !now.Before(k.deadline) || age >= resendTicks<<min(max(k.attempts-1, 0), 2):
		return "did not answer in time"
	case !k.link.usable() && c.pick(k.destination()) != nil:
		return "fell silent"
	case age >= overtakenTicks:
		if leader := c.leaderOf(k.destination()); leader != nil && leader != k.leader && leader != k.link {
			return "had not answered when another server became the leader"
		}
	}
	return ""
}

func (c *Client) unpark(now time.Time) {
	parked := c.parked
	c.parked = nil
	for _, k := range parked {
		c.resume(k, now)
	}
}

// evacuate moves every call off a link that is no longer usable.
func (c *Client) evacuate(l *link) {
	calls := l.queue
	l.queue = nil
	for _, k := range l.sent {
		calls = append(calls, k)
	}
	now := time.Now()
	for _, k := range calls {
		c.withdraw(k, "was lost before it answered")
		c.resume(k, now)
	}
}
