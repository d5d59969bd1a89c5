package client

import (
	"errors"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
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
	// A link with more calls than sweptPerTick is swept less often. Sweeps hold the lock, so
	// answers would otherwise be taken more slowly, the more were awaited.
	sweptPerTick = 8 << 10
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
	c.notePause(now)
	c.ticks++
	for _, s := range c.servers {
		if s.link != nil {
			c.checkSilence(s.link)
		}
	}
	for _, s := range c.servers {
		if s.link != nil && c.ticks >= s.link.sweepAt {
			c.sweepLink(s.link, now)
		}
	}
	c.unpark(now)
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
		l.sweepAt = 0
		c.linksChanged()
	case l.quiet == 0 && l.routes != nil && !l.usable():
		l.revive()
		c.linksChanged()
	}
}

func (c *Client) sweepLink(l *link, now time.Time) {
	calls := l.sent.Len()
	for queue := range l.queues {
		calls += queue.Len()
	}
	skipped := calls / sweptPerTick
	if l.sweepAt, l.unsweptUntil = c.ticks+1+skipped, (time.Time{}); skipped > 0 {
		l.unsweptUntil = now.Add(2 * time.Duration(1+skipped) * tick) // A starved client's ticks come late.
	}
	var leaving []*call
	check := func(k *call) {
		if why := c.reasonToLeave(k, now); why != "" {
			if pause := c.leave(k, why, now); pause > 0 {
				c.retryLater(k, pause)
			} else {
				leaving = append(leaving, k)
			}
		} else {
			c.timeIfUnswept(k)
		}
	}
	for k := range l.sent.All {
		check(k)
	}
	for queue := range l.queues {
		queue.DeleteFunc(func(k *call) bool {
			if !k.over {
				check(k)
			}
			return k.link == nil
		})
	}
	for _, k := range leaving {
		c.resume(k, now)
	}
}

// timeIfUnswept sees to a deadline that may pass before the call's link is next swept.
func (c *Client) timeIfUnswept(k *call) {
	if until := k.link.unsweptUntil; !k.timed && k.deadline.Before(until) {
		k.timed = true
		// Those of one tick end together.
		c.schedule(retry{call: k, at: until.Add(-until.Sub(k.deadline).Truncate(tick)), ends: true})
	}
}

// reasonToLeave says why a call should wait on its link no longer, if there is a reason.
func (c *Client) reasonToLeave(k *call, now time.Time) string {
	// A server that works through earlier calls has not lost this one, and a copy would only add to its load.
	if k.tag == 0 || k.tag > k.link.newestAnswered {
		k.waitsFrom = max(k.waitsFrom, k.link.answeredAt)
	}
	switch {
	case !now.Before(k.deadline) || c.ticks-k.waitsFrom >= resendTicks<<min(max(k.attempts-1, 0), 2)+int((k.await()+limits.RoundTrip(len(k.body)))/tick):
		return "did not answer in time"
	case !k.link.usable() && c.pick(k.destination()) != nil:
		return "fell silent"
	case c.leaderOf(k.destination()).suspects(k.link):
		return "had not answered when the leader took it for failed"
	case c.ticks-k.queuedAt >= overtakenTicks:
		if leader := c.leaderOf(k.destination()); leader != nil && leader != k.leader && leader != k.link {
			return "had not answered when another server became the leader"
		}
	}
	return ""
}

// suspects reports whether a server takes another for failed.
func (l *link) suspects(other *link) bool {
	return l != nil && len(l.routes.Suspects) > 0 && other.routes != nil &&
		slices.Contains(l.routes.Suspects, int32(slices.Index(l.routes.Servers, ownAddress(other.routes))))
}

// leaveSuspects moves calls at once to a server that has taken over from those that it suspects.
func (c *Client) leaveSuspects(accuser *link) {
	for _, s := range c.servers {
		if s.link != nil && accuser.suspects(s.link) {
			c.sweepLink(s.link, time.Now())
		}
	}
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
	var calls []*call
	for queue := range l.queues {
		calls, *queue = append(calls, queue.Items()...), fifo.Queue[*call]{}
	}
	calls = slices.AppendSeq(calls, l.sent.All)
	now := time.Now()
	for _, k := range calls {
		if pause := c.leave(k, "was lost before it answered", now); pause > 0 {
			c.retryLater(k, pause)
		} else {
			c.resume(k, now)
		}
	}
}
