package node

import (
	"context"
	"errors"
	"fmt"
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
func (n *lifetime) recordLosses(ctx context.Context, note func(context.Context, int64) error) {
	atStart := n.maps.LastLoss()
	for recorded, failed := int64(0), int64(0); ctx.Err() == nil; {
		view, changed := n.roster.Watch()
		m, planned := n.maps.Watch()
		last := n.maps.LastLoss()
		if hasGrownBack(view, n.cfg.Name, last) {
			last++
		}
		// A disk that may be an old one must not write the record that would vouch for it.
		current := last > atStart || slices.ContainsFunc(view.Leaders, func(l membership.Leader) bool { return l.Link.Name != "" })
		if last > recorded && current && m != nil && !m.Drill {
			if err := note(ctx, last); err != nil {
				if last > failed && ctx.Err() == nil {
					n.cfg.Log.Warn("cannot record the time of the site's last loss, and will keep trying", "error", err)
				}
				failed = last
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

// keepLosses gives each record a task, so that an archive that is away does not hold up the file.
func (n *lifetime) keepLosses() {
	n.spawn(func(ctx context.Context) {
		n.recordLosses(ctx, func(_ context.Context, unixMS int64) error { return n.data.NoteLoss(unixMS) })
	})
	if n.cfg.Archive != nil {
		n.spawn(func(ctx context.Context) { n.recordLosses(ctx, n.archiveLoss) })
	}
}

func (n *lifetime) archiveLoss(ctx context.Context, unixMS int64) error {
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

// outgrown is for recovery.Config. Either record may be the only one to show growth, so neither vouches for a disk without the other.
func (n *lifetime) outgrown(ctx context.Context, isSurvivor bool) (record string, unknown error) {
	own := n.maps.LastLoss()
	switch {
	case n.maps.Map().GetDrill() || n.data == nil:
		return "", nil
	case n.data.LastLoss() == own+1, isSurvivor && n.data.LastLoss() > own: // Any other may have been in another history.
		return "the file beside the data folder of " + n.cfg.Name, nil
	case n.cfg.Archive != nil:
		ctx, cancel := context.WithTimeout(ctx, lookBackTime)
		defer cancel()
		switch times, err := n.cfg.catalog().Losses(ctx); {
		case slices.Contains(times, own+1):
			return "the archive", nil
		case err != nil:
			return "", fmt.Errorf("cannot read the archive: %w", err)
		case own != 0 && !slices.Contains(times, own):
			return "", errors.New("the archive has no record of the site's last loss")
		}
	}
	return "", n.data.CheckLossRecord(own)
}

// missedLoss allows for the millisecond that growing back adds.
func (n *lifetime) missedLoss() bool {
	return n.data != nil && n.data.LastLoss() > n.maps.LastLoss()+1
}

func (c *Config) catalog() backup.Catalog {
	return backup.Catalog{Store: c.Archive, Cluster: c.Cluster, Site: c.Site}
}
