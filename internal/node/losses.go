package node

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

const (
	// noteLossTime bounds one try at the archive, and the pause before the next.
	noteLossTime = 10 * time.Second
	// lookBackTime bounds an abandonment's wait for it.
	lookBackTime = 2 * time.Second
)

// recordLosses keeps the time of the site's last restore or abandonment where it may outlast the data folders. The next restore goes on above it.
// Once the site has grown back from an abandonment the record is a millisecond later, which outdates its survivors' disks from before.
func (n *lifetime) recordLosses(ctx context.Context) {
	for recorded := int64(0); ctx.Err() == nil; {
		view, changed := n.roster.Watch()
		m, planned := n.maps.Watch()
		last := n.maps.LastLoss()
		if hasGrownBack(view, n.cfg.Name, last) {
			last++
		}
		if last > recorded && m != nil && !m.Drill {
			if err := n.recordLoss(ctx, last); err != nil {
				n.cfg.Log.Debug("recording the site's last loss in the archive", "error", err)
				syncx.Sleep(ctx, noteLossTime)
				continue
			}
			recorded = last
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-planned:
		}
	}
}

func (n *lifetime) recordLoss(ctx context.Context, unixMS int64) error {
	if err := n.data.NoteLoss(unixMS); err != nil { // A server may be allowed to write only in its own folder.
		n.cfg.Log.Info("the time of the site's last loss cannot be kept beside the data folder", "error", err)
	}
	if n.cfg.Archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, noteLossTime)
	defer cancel()
	return n.cfg.catalog().NoteLoss(ctx, unixMS)
}

// hasGrownBack holds once an abandonment has taken effect, and every group has all its copies.
func hasGrownBack(view *membership.View, self string, lossUnixMS int64) bool {
	list := view.Heard[self].GetAbandonments()
	if lossUnixMS == 0 || list.Last() != lossUnixMS || slices.Max(view.Forcings) < uint64(len(list.UnixMs)) {
		return false
	}
	for group := range uint32(len(view.Leaders)) {
		if report := view.Report(group); len(report.GetVoters()) < placement.Copies || report.GetCopies() < placement.Copies {
			return false
		}
	}
	return true
}

// outgrown is for recovery.Config. An archive that is away bars no abandonment.
func (n *lifetime) outgrown(ctx context.Context, isSurvivor bool) (record string) {
	own := n.maps.LastLoss()
	switch {
	case n.maps.Map().GetDrill() || n.data == nil:
	case n.data.LastLoss() == own+1, isSurvivor && n.data.LastLoss() > own: // Any other may have been in another history.
		return "the file beside the data folder of " + n.cfg.Name
	case n.cfg.Archive != nil:
		ctx, cancel := context.WithTimeout(ctx, lookBackTime)
		defer cancel()
		if times, _ := n.cfg.catalog().Losses(ctx); slices.Contains(times, own+1) {
			return "the archive"
		}
	}
	return ""
}

func (c *Config) catalog() backup.Catalog {
	return backup.Catalog{Store: c.Archive, Cluster: c.Cluster, Site: c.Site}
}
