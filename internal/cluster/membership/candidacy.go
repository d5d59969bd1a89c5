package membership

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A server that is about to be elected in a failed leader's place tells its clients at once. Their requests then
// arrive while it waits for flushes and votes, and wait with it. No other server hears of that.

// candidacyLasts is how long they wait, before they go to whichever server is known to lead.
const candidacyLasts = 150 * time.Millisecond

// candidacies has the uptime at which each shard's ends.
type candidacies struct {
	mu    sync.Mutex
	until map[uint32]time.Duration
	// due says that an announcement is on its way.
	due bool
}

// Expect says that a quorum is willing to elect this server for a shard. It does not block.
func (r *Roster) Expect(shard uint32) {
	c := &r.candidacies
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.until == nil {
		c.until = map[uint32]time.Duration{}
	}
	if c.until[shard] = r.cfg.Clock.Uptime() + candidacyLasts; !c.due {
		c.due = true
		go r.Announce(func(*pb.Presence) {})
	}
}

// claimEarly has a new view name this server for each shard that it expects, and whose leader it doubts.
func (r *Roster) claimEarly(view *View) {
	c, now := &r.candidacies, r.cfg.Clock.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.until, func(shard uint32, until time.Duration) bool {
		if int(shard) >= view.Shards() || now >= until {
			return true
		}
		leader := view.Leaders[shard].Link.Name
		return leader != "" && !view.Heard[r.cfg.Name].Doubts(leader)
	})
	c.due, view.expected = false, slices.Collect(maps.Keys(c.until))
	for _, shard := range view.expected {
		view.Routes.Leaders[shard] = view.Routes.Self
	}
	if len(c.until) > 0 {
		time.AfterFunc(slices.Min(slices.Collect(maps.Values(c.until)))-now+time.Millisecond, r.endCandidacies)
	}
}

func (r *Roster) endCandidacies() {
	if len(r.View().expected) > 0 {
		r.Announce(func(*pb.Presence) {})
	}
}

// Expects reports whether this server is about to lead a shard. A later view says otherwise within candidacyLasts.
func (v *View) Expects(shard uint32) bool { return slices.Contains(v.expected, shard) }
