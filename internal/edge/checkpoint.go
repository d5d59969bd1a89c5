package edge

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	checkpointFile   = "checkpoint"
	checkpointFormat = 2
	// A checkpoint is due once the spool has grown or synced by this much, and by the size of the last one.
	checkpointBytes = 1 << 20
)

func (l *ledger) checkpointDue() bool {
	return max(l.end-l.checkpointEnd, l.synced-l.checkpointSynced) >= max(checkpointBytes, l.checkpointSize)
}

func (l *ledger) checkpoint() *pb.Checkpoint {
	now := l.Env.Clock.Uptime()
	c := &pb.Checkpoint{
		Format: checkpointFormat, Offset: l.end, Progress: &pb.Progress{Offset: l.synced, Saved: l.saved},
		Base: &pb.Base{Rest: l.unlearnt, EpochFloor: l.epochFloor, Forcings: l.forcings, AbandonedUnixMs: l.abandonedUnixMS, SiteFormat: l.siteFormat, Reserved: maps.Clone(l.reserved)}, Stocked: l.stocked, ClaimedAt: l.claimedAt, Ousted: l.ousted,
		Requests: l.requests.list(now), Marks: l.seen.List(now), Forgotten: l.forgotten, Restored: l.forked, Salvaged: l.salvaged,
		Queued: l.queued.list(), LostEpoch: l.lostEpoch,
	}
	if l.mirror == nil {
		return c
	}
	image, stock := l.mirror.Export(l.hearing...)
	// A copy sheds the settled commitments.
	l.mirror = shard.NewMirror(l.Subject, image, l.Format())
	l.mirror.Stock(stock)
	image.Snapshot = l.snapshot
	for _, raw := range l.tail {
		image.Tail = append(image.Tail, &tesselv1.JournalEntry{Raw: raw})
	}
	c.Base.Image, c.Stock, stock.ReadAtUnixMs = image, stock, l.inboxTime()
	return c
}

func (l *ledger) restore(c *pb.Checkpoint) error {
	l.applyBase(cmp.Or(c.Base, new(pb.Base)))
	for _, encoded := range c.Requests {
		remembered := new(pb.Remembered)
		if err := remembered.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("%s: %w: %w", checkpointFile, datadir.ErrDamaged, err)
		}
		l.requests.add(remembered, l.Env.Clock.Uptime())
	}
	for _, id := range c.Queued {
		l.queued.add(id.Name, id.Sequence)
	}
	if l.mirror != nil {
		l.applyStock(cmp.Or(c.Stock, new(pb.Stock)))
	}
	l.stocked, l.claimedAt, l.ousted, l.lostEpoch = c.Stocked, c.ClaimedAt, c.Ousted, c.LostEpoch
	l.forgotten, l.forked, l.salvaged = c.Forgotten, c.Restored, c.Salvaged
	l.synced, l.saved = c.Progress.GetOffset(), c.Progress.GetSaved()
	l.checkpointEnd, l.checkpointSynced, l.checkpointSize = c.Offset, l.synced, uint64(c.SizeVT())
	return nil
}
