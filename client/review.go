package client

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A call is reviewed when its booking falls due, and when the links change while it may be on the wrong one.

// perHold is how many calls of each sort the watcher sees to before it lets answers and new calls in.
const perHold = 1024

// worklist holds calls that await a review. Its pieces may hold nils, and calls that have ended.
type worklist struct{ pieces fifo.Queue[[]*call] }

func (w *worklist) add(calls []*call) { w.pieces.Push(calls) }

func (w *worklist) empty() bool { return w.pieces.Len() == 0 }

// work takes up to perHold calls.
func (w *worklist) work(review func(*call)) {
	for left := perHold; left > 0 && !w.empty(); {
		piece := &w.pieces.Items()[0]
		if len(*piece) == 0 {
			w.pieces.Pop()
			continue
		}
		k := (*piece)[0]
		if *piece = (*piece)[1:]; k != nil {
			review(k)
			left--
		}
	}
}

// catchUp does a bounded share of what is due, and reports whether more is.
func (c *Client) catchUp(now time.Time) (more bool) {
	if c.rerouted && c.misplaced.empty() {
		c.listStrays()
	}
	review := func(k *call) { c.review(k, now) }
	c.due.work(review)
	c.misplaced.work(review)
	return c.unpark(now) || c.rerouted || !c.due.empty() || !c.misplaced.empty()
}

// listStrays asks for a review of the links that may hold calls for other leaders.
func (c *Client) listStrays() {
	c.rerouted = false
	for _, s := range c.servers {
		if s.link != nil && s.link.strays {
			c.listCalls(s.link)
		}
	}
}

func (c *Client) listCalls(l *link) {
	l.strays = false
	c.misplaced.add(slices.Clone(l.sent.Items()))
	for queue := range l.queues {
		c.misplaced.add(slices.Clone(queue.Items()))
	}
}

// review ends a call, moves it, or books it for when either may next be due.
func (c *Client) review(k *call, now time.Time) {
	c.reviews++
	switch {
	case k.over:
	case k.link != nil:
		c.reviewAttempt(k, now)
	case now.Before(k.deadline):
		c.agenda.book(k, k.deadline)
	default:
		c.giveUp(k)
	}
}

func (c *Client) reviewAttempt(k *call, now time.Time) {
	why, ticksLeft := c.reasonToLeave(k, now)
	if why == "" {
		c.book(k, now, ticksLeft)
	} else if pause := c.leave(k, why, now); pause > 0 {
		c.retryLater(k, pause)
	} else {
		c.resume(k, now)
	}
}

// book has a call reviewed after some ticks, or at its deadline.
func (c *Client) book(k *call, now time.Time, ticks int) {
	at := now.Add(time.Duration(ticks) * tick)
	if k.deadline.Before(at) {
		at = k.deadline
	}
	c.agenda.book(k, at)
}

// reasonToLeave says why a call should wait on its link no longer, or else for how many ticks time alone will give it no reason.
func (c *Client) reasonToLeave(k *call, now time.Time) (why string, ticksLeft int) {
	l, leader := k.link, c.leaderOf(k.destination())
	// A server that works through earlier calls has not lost this one, and a copy would only add to its load.
	if k.tag == 0 || k.tag > l.passed {
		k.waitsFrom = max(k.waitsFrom, l.answeredAt)
	}
	ticksLeft = k.waitsFrom + resendTicks<<min(max(k.attempts-1, 0), 2) + int((k.await()+limits.RoundTrip(len(k.body)))/tick) - c.ticks
	ticksLeft += l.outflow.queueTicks(k.tag)
	// The first leader that a call learns of is no change: its server forwards it there. A large copy would share a slow line with it.
	if k.leader == nil && k.tag != 0 && limits.Crossing(len(k.body)) > 0 {
		k.leader = leader
	}
	switch {
	case l.lost:
		return "was lost before it answered", 0
	case !now.Before(k.deadline) || ticksLeft <= 0:
		return "did not answer in time", 0
	case !l.usable() && c.pick(k.destination()) != nil:
		return "fell silent", 0
	case leader.suspects(l):
		return "had not answered when the leader took it for failed", 0
	case leader != nil && leader != k.leader && leader != l:
		if ticksLeft = min(ticksLeft, k.queuedAt+overtakenTicks-c.ticks); ticksLeft <= 0 {
			return "had not answered when another server became the leader", 0
		}
	}
	l.strays = l.strays || leader != l
	return "", ticksLeft
}

// suspects reports whether a server takes another for failed.
func (l *link) suspects(other *link) bool {
	return l != nil && len(l.routes.Suspects) > 0 && other.routes != nil &&
		slices.Contains(l.routes.Suspects, int32(slices.Index(l.routes.Servers, ownAddress(other.routes))))
}

// unpark dispatches a bounded share of the parked calls, if that can get them anywhere, and reports whether more could go.
func (c *Client) unpark(now time.Time) (more bool) {
	if c.parked.Len() == 0 || !c.closed && c.findLink(0, anyLink) == nil && c.denial() == nil {
		return false
	}
	for range min(c.parked.Len(), perHold) {
		if k := c.parked.Pop(); !k.over {
			k.parked = false
			c.resume(k, now)
		}
	}
	return c.parked.Len() > 0
}
