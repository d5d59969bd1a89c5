package reconciler

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// followForcings has the host start afresh in each shard that is forced to go on. The shard may have lost steps
// that the host saved, and with them what it took from inboxes, the outcomes that it reported, and the ends of its earlier runs.
func (k *Keeper) followForcings(ctx context.Context) {
	known := map[uint32]uint64{}
	for ctx.Err() == nil {
		view, changed := k.Roster.Watch()
		for shard := range uint32(view.Shards()) {
			// A report with no voters is from before the election.
			report := view.Report(shard)
			if len(report.GetVoters()) == 0 {
				continue
			}
			if before, seen := known[shard]; seen && before != report.Forcings {
				k.tasks.Go(func(ctx context.Context) { k.endRuns(ctx, shard) })
			}
			known[shard] = report.Forcings
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// endRuns fences every run that this lifetime has had in a shard so far. It waits for no report, since those may have been lost.
func (k *Keeper) endRuns(ctx context.Context, shard uint32) {
	last, _ := k.Host.Yield(ctx, shard) // It fails only as the process stops.
	self := k.Roster.View().Link(k.Roster.Name())
	_ = repeatUntil(ctx, func() bool {
		held, err := k.listHeld(ctx, shard, &pb.ListHeld{Run: last})
		for _, run := range held.GetRuns() {
			if err == nil && run.Host.GetBoot() == self.Boot() && run.Id != k.Host.Runs()[shard] {
				err = k.Host.Fence(ctx, shard, &pb.Fence{Run: run.Id, Reason: "servers were abandoned", KeepsPins: true})
			}
		}
		return err == nil
	})
}
