package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store"
)

// clockSlack is by how much the clocks of a backup's site and of its restore may differ.
const clockSlack = time.Minute

// Reader reads a backup once, by one of its methods.
type Reader struct {
	// Summary has the manifest's part at once, and the rest when the backup has been read.
	Summary *pb.BackupSummary
	frames  *frameReader
	copies  []*pb.CopyMark
}

// Open reads the start of a backup. Reading ends early if ctx does.
func Open(ctx context.Context, from io.Reader) (*Reader, error) {
	frames := newFrameReader(endingReader{ctx, from})
	m, err := frames.begin()
	if err != nil {
		return nil, err
	}
	return &Reader{&pb.BackupSummary{Cluster: m.Cluster, Site: m.Site, Taken: m.Taken, Shards: uint32(len(m.Copies))}, frames, m.Copies}, nil
}

type endingReader struct {
	ctx context.Context
	io.Reader
}

func (r endingReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

func (r *Reader) eachCopy(use func(id uint32) error) error {
	for id := range r.Summary.Shards {
		err := use(id)
		// What is wrong with the file comes before what that made of the copy.
		if broken := r.frames.err; broken != nil && !errors.Is(broken, io.EOF) {
			return broken
		}
		if err != nil {
			return fmt.Errorf("shard %d of the backup: %w", id, err)
		}
		if err := r.frames.nextSection(); err != nil {
			return err
		}
	}
	r.Summary.Bytes = r.frames.offset
	return r.frames.end()
}

// Skim checks only that the backup is whole, by its checksums.
func (r *Reader) Skim() error { return r.eachCopy(func(uint32) error { return nil }) }

// Verify also checks every hash chain. It unpacks one shard at a time into an empty store.
func (r *Reader) Verify(ctx context.Context, scratch *store.Store) error {
	return r.eachCopy(func(id uint32) error {
		if err := r.unpack(ctx, scratch, id); err != nil {
			return err
		}
		return scratch.Drop(id)
	})
}

func (r *Reader) unpack(ctx context.Context, into *store.Store, id uint32) error {
	state, err := into.Shard(id)
	if err != nil {
		return err
	}
	if err := state.Import(store.Mark{Index: r.copies[id].GetIndex(), Term: r.copies[id].GetTerm()}, r.frames); err != nil {
		return err
	}
	return state.Inspect(func(tables shard.Reader) error { return shard.Census(tables, r.Summary, ctx.Err) })
}

// Restore verifies the backup and fills an empty store from it, for the site of a
// map. now reads the wall clock. After an error the store must be deleted.
func (r *Reader) Restore(ctx context.Context, into *store.Store, site *pb.SiteMap, now func() time.Time) error {
	if taken := r.Summary.Taken.AsTime(); now().Add(clockSlack).Before(taken) {
		return fmt.Errorf("this machine's clock shows %s, and the backup was taken later, at %s", now().UTC().Format(time.RFC3339), taken.Format(time.RFC3339))
	}
	if err := r.eachCopy(func(id uint32) error { return r.unpack(ctx, into, id) }); err != nil {
		return err
	}
	restoration := r.restoration(now())
	r.Summary.EpochFloor = restoration.EpochFloor
	for id := range r.Summary.Shards {
		state, err := into.Shard(id)
		if err != nil {
			return err
		}
		mark := consensus.Seed(max(r.copies[id].GetIndex(), 1)+1, site.Groups[id].Want)
		if _, err := state.Apply([]*pb.Batch{{Format: shard.BatchFormat, Restore: restoration}}, store.Mark(mark)); err != nil {
			return err
		}
		if err := state.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// restoration takes its epoch floor from the clock, since nothing else orders two restores of one
// backup. No subject begins an epoch each millisecond, so no site's epochs overtake that clock.
func (r *Reader) restoration(now time.Time) *pb.Restoration {
	taken := r.Summary.Taken.AsTime().UnixMilli()
	until := max(now.UnixMilli(), taken)
	return &pb.Restoration{
		EpochFloor:  max(uint64(until), r.Summary.HighestEpoch+uint64(until-taken)),
		TakenUnixMs: taken, UntilUnixMs: until + clockSlack.Milliseconds(),
	}
}
