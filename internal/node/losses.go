package node

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// noteLossTime bounds one try at the archive, and the pause before the next.
const noteLossTime = 10 * time.Second

// recordLosses keeps the time of the site's last restore or abandonment where it may outlast the data folders. The next restore goes on above it.
func (n *lifetime) recordLosses(ctx context.Context) {
	for recorded := int64(0); ctx.Err() == nil; {
		_, changed := n.roster.Watch()
		m, planned := n.maps.Watch()
		if last := n.maps.LastLoss(); last > recorded && m != nil && !m.Drill {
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
	return backup.Catalog{Store: n.cfg.Archive, Cluster: n.cfg.Cluster, Site: n.cfg.Site}.NoteLoss(ctx, unixMS)
}
