package replica

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// sendAbroad sends only parcels that the log says have set out, and only to the era that the log has for their site.
// A restored site can then tell the messages that it may have handled already from those that it cannot have.
func (c *courier) sendAbroad(q *outgoing, parcels *pb.Parcels) {
	site := shard.SiteOf(q.To)
	era, unsent := c.EraOf(site), slices.IndexFunc(parcels.Parcels, func(p *pb.Parcel) bool { return p.FirstSentIn == 0 })
	switch last := parcels.Parcels[len(parcels.Parcels)-1]; {
	case era == 0:
		c.end(q, trip{why: refusal.New(refusal.Unavailable, "the site %s is not known yet", site)})
	case unsent == 0 || era != parcels.ToEra:
		c.recordSending(&pb.Sending{Site: site, Era: era, From: q.From, To: q.To, Position: last.Position, Index: last.Index}, func(recorded bool) {
			if recorded {
				c.end(q, trip{})
			} else {
				c.end(q, trip{why: errUnrecorded})
			}
		})
	case parcels.Gap:
		c.end(q, trip{why: errGap})
	default:
		if unsent > 0 {
			parcels.Parcels = parcels.Parcels[:unsent]
		}
		c.send(q, parcels)
	}
}

func (c *courier) recordSending(s *pb.Sending, done func(recorded bool)) {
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
func (c *courier) watchEras() {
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
func (c *courier) watchForcings() {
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
func (c *courier) deliverNamed(parcels *pb.Parcels, done func(*pb.Result)) {
	if to := parcels.GetTo(); to == "" || shard.SiteOf(to) == shard.SiteOf(parcels.From) || c.Map().GetFounding() == 0 {
		c.Deliver(parcels, done)
		return
	}
	founding := c.Map().Founding
	c.Deliver(shard.NameFounding(parcels, founding), func(result *pb.Result) {
		if result.GetMarks() != nil {
			result = &pb.Result{Marks: shard.MarksOfFounding(result.Marks, founding)}
		}
		done(result)
	})
}
