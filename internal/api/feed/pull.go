package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// linger lets a busy shard's entries gather, so that the live tail costs a query for many and not for each.
const linger = 20 * time.Millisecond

// part is some consecutive entries of one shard, less those of other kinds.
type part struct {
	shard   uint32
	entries []*tesselv1.FeedEntry
	through *pb.FeedPlace
	count   uint64
	bytes   int
}

// About what an entry, and each event, message and change in it, takes in memory beyond its encoded form.
const entryMemory, itemMemory = 640, 112

// pull follows one shard until it fails. Its reads are relaxed, since whatever
// a leader has applied is saved, even if it has been deposed since.
func (f *follower) pull(ctx context.Context, shard uint32, at *pb.FeedPlace, count uint64) error {
	for {
		// Waiting takes no room, so an idle shard holds up no other.
		for count <= at.Number {
			found, err := f.ask(ctx, shard, &pb.Query{
				Query: &pb.Query_Feed{Feed: &pb.ReadFeed{After: at}}, Relaxed: true, WaitMs: uint32(apiwire.FollowHeartbeat.Milliseconds()),
			})
			if err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
			count = found.Count
		}
		p, err := f.fetch(ctx, shard, at)
		if err != nil {
			return err
		}
		f.parts <- p
		if at, count = p.through, p.count; at.Number == count && !syncx.Sleep(ctx, linger) {
			return ctx.Err()
		}
	}
}

func (f *follower) fetch(ctx context.Context, shard uint32, after *pb.FeedPlace) (part, error) {
	select {
	case f.room <- struct{}{}:
	case <-ctx.Done():
		return part{}, ctx.Err()
	}
	read := &pb.ReadFeed{After: after, Kinds: f.req.Kinds, Limit: uint32(f.limit)}
	found, err := f.ask(ctx, shard, &pb.Query{Query: &pb.Query_Feed{Feed: read}, Relaxed: true})
	if err != nil {
		return part{}, err
	}
	p := part{shard: shard, entries: make([]*tesselv1.FeedEntry, len(found.Items)), through: found.Through, count: found.Count}
	for i, item := range found.Items {
		p.entries[i] = &tesselv1.FeedEntry{Subject: item.Subject, Entry: new(tesselv1.Entry), Hash: item.Hash}
		if err := p.entries[i].Entry.UnmarshalVTUnsafe(item.Raw); err != nil {
			return part{}, refusal.New(refusal.Internal, "an entry of %s cannot be read: %v", item.Subject, err)
		}
		entry := p.entries[i].Entry
		p.bytes += len(item.Raw) + entryMemory + itemMemory*(len(entry.Events)+len(entry.Messages)+len(entry.Commitments))
	}
	f.hold(p.bytes)
	return p, nil
}
