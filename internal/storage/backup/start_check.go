package backup

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A site that is behind its continuous backup halts only once every shard has a leader. Until then its old disks would
// repeat lost actions, and new steps could hide that they are behind. So a leader that is short of the last cut saves nothing for a while.

const (
	// startCheckTime is how long after its start a server waits for an archive, which a site must be able to do without.
	startCheckTime = time.Second
	// behindTime is for the halt to come. None does once an operator has chosen these disks.
	behindTime = 10 * time.Second
)

// startCheck holds a server's leaders against the last cut that its archive had when it started.
type startCheck struct {
	// floors has each shard's index at that cut, or the highest while the archive is asked.
	floors []atomic.Uint64
	behind syncx.Bell
}

// holds reports whether a leader that has applied all of earlier terms, up to an index, must wait. It is quick.
func (c *startCheck) holds(shard uint32, index uint64) bool {
	floor := c.floors[shard].Load()
	if index >= floor {
		return false
	}
	if floor != math.MaxUint64 {
		c.behind.Ring()
	}
	return true
}

// CheckStart comes before the server's shards start, and returns their replica.Config.MayBeOld.
func (s *Service) CheckStart() func(shard uint32, index uint64) bool {
	site := s.Map()
	if site.GetDrill() || site.Active() < version.NotesOrigins {
		return nil // No halt would follow.
	}
	c := &startCheck{floors: make([]atomic.Uint64, s.Shards), behind: syncx.NewBell()}
	for shard := range c.floors {
		c.floors[shard].Store(math.MaxUint64)
	}
	s.tasks.Go(func(ctx context.Context) {
		asking, cancel := context.WithTimeout(ctx, startCheckTime)
		last, _ := s.catalog().load(asking, latestCut(site.SiteId)) // Without it, nothing is known.
		cancel()
		s.setFloors(c, last.GetCut().GetShards())
		select {
		case <-ctx.Done():
		case <-c.behind:
			s.Log.Warn("a shard is behind the last cut of the continuous backup, so it waits while that is checked", "for", behindTime)
			if syncx.Sleep(ctx, behindTime) {
				s.setFloors(c, nil)
			}
		}
	})
	return c.holds
}

func (s *Service) setFloors(c *startCheck, cut []*pb.ShardReport) {
	for shard := range c.floors {
		var floor uint64
		if shard < len(cut) {
			floor = cut[shard].Index
		}
		c.floors[shard].Store(floor)
		if r := s.Replicas.Get(uint32(shard)); r != nil {
			r.Raft().Notify()
		}
	}
}
