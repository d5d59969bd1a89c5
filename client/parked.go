package client

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A call is parked while there is no link for it. A backlog is also parked for a while if its shard has no leader. A server
// would only hold those calls, refuse them, or pass them on one by one, when it needs its cores to start.

const (
	// backlogCalls in flight are a backlog. Fewer go to a server, which can say best why it cannot serve them.
	backlogCalls = 1024
	// leaderWait outlasts a site's start. After it calls go to a server all the same, so that each gets a server's answer.
	leaderWait = 3 * time.Second
	// leftAfterWait is the time that a call must then have left.
	leftAfterWait = 2 * time.Second
	// redialTicks is the longest pause between attempts to connect while any call is parked.
	redialTicks = int(200 * time.Millisecond / tick)
)

// need is the shard for whose leader a call waits. The zero need is for any link.
type need struct {
	site  string
	shard uint32
}

type parking struct {
	queues map[need]*fifo.Queue[*call]
	// waits has the end of the wait for each shard that has had no leader since one began.
	waits map[need]time.Time
	// The queues list so many calls, of which some have ended.
	listed, ended int
}

func (p *parking) empty() bool { return p.listed == p.ended }

// tidy drops the calls that have ended, once they are half of all.
func (p *parking) tidy() {
	if p.ended > p.listed/2 {
		for _, queue := range p.queues {
			queue.DeleteFunc(func(k *call) bool { return k.over })
		}
		p.listed, p.ended = p.listed-p.ended, 0
	}
}

func (c *Client) park(k *call, until need) {
	p := &c.parked
	if p.queues[until] == nil {
		p.queues[until] = new(fifo.Queue[*call])
	}
	p.queues[until].Push(k)
	k.parked, p.listed = true, p.listed+1
	c.agenda.book(k, k.deadline)
}

// awaitsLeader reports whether a call should be parked for its shard, and names that.
func (c *Client) awaitsLeader(k *call) (need, bool) {
	shards := len(c.leaders[k.to.site])
	if shards == 0 || !k.to.hasSubject || c.inFlight.Load() <= backlogCalls {
		return need{}, false
	}
	n := need{k.to.site, k.to.hash.Shard(shards)}
	if n == (need{}) || !c.leaderless(n) {
		return need{}, false
	}
	if c.parked.waits[n].IsZero() {
		c.parked.waits[n] = time.Now().Add(leaderWait)
	}
	end := c.parked.waits[n]
	return n, time.Now().Before(end) && k.deadline.Sub(end) >= leftAfterWait
}

// forgetWaits lets a shard's next spell without a leader have a wait of its own.
func (c *Client) forgetWaits() {
	maps.DeleteFunc(c.parked.waits, func(n need, _ time.Time) bool { return !c.leaderless(n) })
}

// leaderless reports whether some of a site's servers are in reach, and none of them could pass a request to a shard's leader.
func (c *Client) leaderless(n need) bool {
	atSite := func(l *link) bool { return l.routes.Site == n.site }
	return c.findLink(0, atSite) != nil && c.findLink(0, func(l *link) bool { return atSite(l) && c.mayServe(l, int(n.shard)) }) == nil
}

// mayServe is true of a tractor, which needs no leader. Word that another server leads counts only if that one cannot speak for itself.
func (c *Client) mayServe(l *link, shard int) bool {
	routes := l.routes
	if routes.Self < 0 || shard >= len(routes.Leaders) || claims(routes, shard) {
		return true
	}
	leader := routes.Leaders[shard]
	// Servers behind one balancer all advertise the same address, so only its place in the list names one.
	isLeader := func(other *link) bool {
		return other.routes.Self == leader && other.routes.Site == routes.Site && slices.Equal(other.routes.Servers, routes.Servers)
	}
	return leader >= 0 && c.findLink(0, isLeader) == nil
}

func (c *Client) stillLacks(n need, now time.Time) bool {
	if n == (need{}) {
		return c.findLink(0, anyLink) == nil && c.denial() == nil
	}
	return now.Before(c.parked.waits[n])
}

// unpark dispatches a bounded share of the parked calls, if that can get them anywhere, and reports whether more could go.
func (c *Client) unpark(now time.Time) (more bool) {
	p := &c.parked
	for n, queue := range p.queues {
		if c.closed || !c.stillLacks(n, now) {
			for range min(queue.Len(), max(perHold/len(p.queues), 1)) {
				k := queue.Pop()
				if p.listed--; k.over {
					p.ended--
				} else {
					k.parked = false
					c.resume(k, now)
				}
			}
			more = more || queue.Len() > 0
		}
		if queue.Len() == 0 {
			delete(p.queues, n)
		}
	}
	return more
}

// hurryDials cuts short the pauses between attempts to connect, unless the server has refused this client.
func (c *Client) hurryDials() {
	for _, s := range c.servers {
		if s.link == nil && s.denied == nil {
			s.wanted.Ring()
		}
	}
}
