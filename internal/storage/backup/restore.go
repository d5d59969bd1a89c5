package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// clockSlack is by how much the clocks of a backup's site and of its restore may differ.
const clockSlack = shard.RestoreSlack

// Restore fills an empty store from the backup, for the site of a map. to is that site's archive, or nil if it has none.
// now reads the wall clock. After an error the store must be deleted.
func (r *Reader) Restore(ctx context.Context, into *store.Store, to archive.Store, site *pb.SiteMap, now func() time.Time) error {
	if err := r.checkClock(now()); err != nil {
		return err
	}
	if to != nil && to != r.archive {
		if err := (archiver.Segments{Store: to, Site: r.Summary.Site}).DoubtIfNew(ctx, r.Summary.Shards); err != nil {
			return err
		}
	}
	if err := r.unpack(ctx, into, to, func(uint32) error { return nil }); err != nil {
		return err
	}
	// A file gives its time only at its cut.
	if err := r.checkClock(now()); err != nil {
		return err
	}
	if err := r.recallLosses(ctx, r.archive, to); err != nil {
		return err
	}
	restoration := r.restoration(now())
	r.Summary.EpochFloor, r.Summary.LostAfter = restoration.EpochFloor, timestamppb.New(time.UnixMilli(restoration.TakenUnixMs))
	if err := startAtFormatOf(into, r.Summary.Shards, site); err != nil {
		return err
	}
	for id := range r.Summary.Shards {
		state, err := into.Shard(id)
		if err != nil {
			return err
		}
		if to != nil {
			restoration.Archived = uint64(len(state.Segments()))
		}
		mark := multiraft.Seed(max(state.Mark().Index, 1)+1, site.Groups[id].Want)
		for applied := (store.Applied{Restoring: true}); applied.Restoring; {
			if applied, err = state.Apply([]*pb.Batch{{Format: site.Logs(), Restore: restoration, Commands: shard.OpenLoss(site.Logs(), int64(restoration.EpochFloor))}}, store.Mark(mark)); err != nil {
				return err
			}
		}
		if err := state.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// startAtFormatOf finishes no upgrade that had not begun, so the last release can still run what it could have restored.
func startAtFormatOf(restored *store.Store, shards uint32, site *pb.SiteMap) error {
	for id := range shards {
		state, err := restored.Shard(id)
		if err != nil {
			return err
		}
		site.StartAt(max(site.Logs(), state.Rules()))
	}
	return nil
}

func (r *Reader) checkClock(now time.Time) error {
	if taken := r.Summary.Taken.AsTime(); now.Add(clockSlack).Before(taken) {
		return fmt.Errorf("this machine's clock shows %s, and the backup was taken later, at %s", now.UTC().Format(time.RFC3339), taken.Format(time.RFC3339))
	}
	return nil
}

// restoration takes its epoch floor from the clock, unless that is behind a loss of which there is a record.
// No subject begins an epoch each millisecond, so no site's epochs overtake that clock.
func (r *Reader) restoration(now time.Time) *pb.Restoration {
	taken := r.Summary.Taken.AsTime().UnixMilli()
	until := max(now.UnixMilli(), taken)
	if until <= r.LastLoss {
		until = r.LastLoss + clockSlack.Milliseconds()
	}
	return &pb.Restoration{
		EpochFloor:  max(uint64(until), r.Summary.HighestEpoch+uint64(until-taken)),
		TakenUnixMs: min(cmp.Or(r.forkedUnixMS, taken), taken), UntilUnixMs: until + clockSlack.Milliseconds(),
	}
}
