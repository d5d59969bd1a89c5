package expiry

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// A sweep lists a shard's whole folder, so it also finds an object that was uploaded after the last one deleted it.
// That takes long, so a shard has one for each part of the period, and at least one in mostSweepPause.
const mostSweepPause = time.Hour

type sweeper struct {
	// last has each shard's last sweep, whose outcome stands until the next.
	last  map[uint32]swept
	needs backup.NeedsCache
}

type swept struct {
	at    time.Duration
	floor uint64
	err   error
}

func (k *Keeper) sweep(ctx context.Context, r *replica.Replica) (bool, error) {
	s, now := &k.sweeper, k.Clock.Uptime()
	if r.State().History().Floor() == 0 || k.Map().GetDrill() {
		return false, nil
	}
	if last, has := s.last[r.Shard()]; has && now-last.at < min(k.Period/slackParts, mostSweepPause) {
		return false, last.err
	}
	if s.last == nil {
		s.last = map[uint32]swept{}
	}
	floor := r.State().History().Floor()
	err := k.deleteObjects(ctx, r, s.last[r.Shard()].floor)
	s.last[r.Shard()] = swept{now, floor, err}
	return false, err
}

// deleteObjects blames no replica that has come as far as the last sweep's floor, since each takes a moment to save a new one.
func (k *Keeper) deleteObjects(ctx context.Context, r *replica.Replica, lastFloor uint64) (held error) {
	_, err := k.period(r)
	if err = cmp.Or(err, k.checkNoBackup()); err != nil {
		return err
	}
	list, objects := r.State().History(), archiver.Segments{Store: k.Archive, Site: k.Site}
	floor, laggard := k.leastFloor(r.Shard())
	sizes, err := objects.Sizes(ctx, r.Shard())
	if err != nil {
		return err
	}
	var needs *backup.Needs
	for _, info := range objects.Listing(sizes) {
		if info.Shard != r.Shard() || !list.Expired(info) {
			continue
		}
		if info.Through > floor {
			if info.Through <= lastFloor {
				held = cmp.Or(held, fmt.Errorf("%s may still need them, since it is away or behind", laggard))
			}
			continue
		}
		if needs == nil {
			catalog := backup.Catalog{Store: k.Archive, Cluster: k.Cluster, Site: k.Site, Period: k.Period}
			if needs, err = catalog.Needs(ctx, k.Map().GetSiteId(), k.Continuous, &k.sweeper.needs); err != nil {
				return err
			}
		}
		// One that is not on the list is from a history that was lost before the entry at the floor was saved, unless it is another site's.
		if !list.Has(info) && !needs.Alone {
			continue
		}
		if name, passes := needs.By(info); name != "" && !passes {
			held = cmp.Or(held, fmt.Errorf("the backup %s needs them", name))
		} else if name == "" {
			if err := cmp.Or(k.checkNoBackup(), objects.Delete(ctx, sizes, info)); err != nil {
				return err
			}
		}
	}
	return held
}

// leastFloor is the lowest in the checkpoints of a shard's replicas, any of which may outlast the others. It also says whose that is.
func (k *Keeper) leastFloor(shard uint32) (least uint64, whose string) {
	m, view := k.Map(), k.Roster.View()
	for i, name := range m.Names(m.Groups[shard].Want) {
		if floor := view.Heard[name].GetHistoryExpiry().GetFloors()[shard]; i == 0 || floor < least {
			least, whose = floor, name
		}
	}
	return least, whose
}
