package replica

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// sendAbroad sends only outbox items that the log says have set out, and only to the era that the log has for their site.
// A restored site can then tell the messages that it may have handled already from those that it cannot have.
func (c *outboxRelay) sendAbroad(q *outgoing, outboxItems *pb.OutboxItems) {
	site := shard.SiteOf(q.To)
	era, unsent := c.EraOf(site), slices.IndexFunc(outboxItems.OutboxItems, func(p *pb.OutboxItem) bool { return p.FirstSentIn == 0 })
	switch last := outboxItems.OutboxItems[len(outboxItems.OutboxItems)-1]; {
	case era == 0:
		c.end(q, trip{why: refusal.New(refusal.Unavailable, "the site %s is not known yet", site)})
	case unsent == 0 || era != outboxItems.ToEra:
		c.recordSending(&pb.Sending{Site: site, Era: era, From: q.From, To: q.To, Position: last.Position, Index: last.Index}, func(recorded bool) {
			if recorded {
				c.end(q, trip{})
			} else {
				c.end(q, trip{why: errUnrecorded})
			}
		})
	case outboxItems.Gap:
		c.end(q, trip{why: errGap})
	default:
		if unsent > 0 {
			outboxItems.OutboxItems = outboxItems.OutboxItems[:unsent]
		}
		c.send(q, outboxItems)
	}
}

func (c *outboxRelay) recordSending(s *pb.Sending, done func(recorded bool)) {
	submitted := c.submit(pb.Encode(&pb.Command{Command: &pb.Command_Sending{Sending: s}}), func(result *pb.Result) {
		recorded := result != nil && result.Verdict == pb.Verdict_ACCEPTED
		if recorded {
			c.mu.Lock()
			if c.eras[s.Site] != s.Era {
				c.gapsOpened.Ring()
				c.searchDue[s.Site].Ring()
			}
			c.eras[s.Site] = s.Era
			c.mu.Unlock()
		}
		done(recorded)
	})
	if !submitted {
		done(false)
	}
}

// watchEras has a restored site sent what it forgot, even if nothing new is for it.
func (c *outboxRelay) watchEras() {
	c.mu.Lock()
	known := maps.Clone(c.eras)
	c.mu.Unlock()
	for site, was := range known {
		if era := c.EraOf(site); era != 0 && era != was {
			c.recordSending(&pb.Sending{Site: site, Era: era}, func(bool) {})
		}
	}
}

// watchForcings does the same for a shard that was forced to go on, here or in a site that this one has sent to.
func (c *outboxRelay) watchForcings() {
	if c.ForcingsOf == nil {
		return
	}
	c.mu.Lock()
	known, sites := maps.Clone(c.forcings), append(slices.Sorted(maps.Keys(c.eras)), c.Site)
	c.mu.Unlock()
	for _, site := range sites {
		now := c.ForcingsOf(site, known[site])
		if len(now) == 0 || slices.Equal(now, known[site]) {
			continue
		}
		c.submit(pb.Encode(&pb.Command{Command: &pb.Command_Sending{Sending: &pb.Sending{Site: site, Forcings: now}}}), func(result *pb.Result) {
			if result != nil && result.Verdict == pb.Verdict_ACCEPTED {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.forcings[site] = now
				c.gapsOpened.Ring()
			}
		})
	}
}

// deliverNamed is Deliver, but tells another site which founding of this one sends.
func (c *outboxRelay) deliverNamed(outboxItems *pb.OutboxItems, done func(*pb.Result)) {
	if to := outboxItems.GetTo(); to == "" || shard.SiteOf(to) == shard.SiteOf(outboxItems.From) || c.Map().GetFounding() == 0 {
		c.Deliver(outboxItems, done)
		return
	}
	founding := c.Map().Founding
	c.Deliver(shard.NameFounding(outboxItems, founding), func(result *pb.Result) {
		if result.GetMarks() != nil {
			result = &pb.Result{Marks: shard.MarksOfFounding(result.Marks, founding)}
		}
		done(result)
	})
}
