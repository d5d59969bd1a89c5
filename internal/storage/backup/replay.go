package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// recordsAhead is how many of a shard's records may wait for it, while the reader goes on to the next shard's.
const recordsAhead = 16

// ErrDiverged says that a replay did not come to the state that the site had.
var ErrDiverged = errors.New("the backup's log, when replayed, gives another state than the site had")

// CheckReplay fails if a backup that was read has diverged. That stops no restore, since there may be no other backup.
func CheckReplay(summary *pb.BackupSummary) error {
	if len(summary.DivergedShards) == 0 {
		return nil
	}
	return fmt.Errorf("%w, in shards %v, so saved steps may be lost or changed; try another machine, then another backup, and start a site from this one only as a last resort",
		ErrDiverged, summary.DivergedShards)
}

// replay fills a store with each shard as it was at the backup's cut. The shards work at once.
func (r *Reader) replay(ctx context.Context, into *store.Store) (cut *pb.Cut, err error) {
	decompressor := newDecompressor()
	defer decompressor.Close()
	work, ctx := errgroup.WithContext(ctx)
	queues, players := make([]chan *pb.BackupRecord, r.Summary.Shards), make([]*player, r.Summary.Shards)
	for id := range r.Summary.Shards {
		if players[id] = (&player{decompressor: decompressor}); err == nil {
			players[id].state, err = into.Shard(id)
		}
	}
	if err != nil {
		return nil, err
	}
	for id, p := range players {
		queues[id] = make(chan *pb.BackupRecord, recordsAhead)
		work.Go(func() error { return inShard(uint32(id), p.play(queues[id])) })
	}
	cut, err = r.untilCut(func(record *pb.BackupRecord) error {
		select {
		case queues[record.Shard] <- record:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	for _, queue := range queues {
		close(queue)
	}
	if failed := work.Wait(); err != nil || failed != nil {
		return nil, cmp.Or(err, failed)
	}
	for id, p := range players {
		if !p.whole || p.state.Mark().Index != cut.Shards[id].GetIndex() {
			return nil, fmt.Errorf("%w: shard %d does not end at the cut", ErrDamaged, id)
		}
		if _, runningSum := p.state.RunningSum(); cut.Shards[id].RunningSum != 0 && runningSum != cut.Shards[id].RunningSum {
			r.Summary.DivergedShards = append(r.Summary.DivergedShards, uint32(id))
		}
	}
	return cut, nil
}

// player applies one shard's records.
type player struct {
	state        *store.Shard
	decompressor *zstd.Decoder
	// copying is nil unless a copy is being imported. The log that comes meanwhile waits in early.
	copying  *io.PipeWriter
	imported chan error
	early    []*pb.LogPart
	whole    bool
}

var errBegunAgain = errors.New("the copy was begun again")

func (p *player) play(records <-chan *pb.BackupRecord) error {
	defer p.abandonCopy()
	for record := range records {
		var err error
		switch {
		case record.GetState() != nil:
			err = p.importPart(record.GetState())
		case record.GetLog() != nil && p.copying != nil:
			p.early = append(p.early, record.GetLog())
		case record.GetLog() != nil && p.whole:
			err = p.apply(record.GetLog())
		default:
			err = errOutOfOrder
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *player) abandonCopy() {
	if p.copying != nil {
		p.copying.CloseWithError(errBegunAgain)
		_ = <-p.imported //nolint:staticcheck // It fails, and leaves the shard as it was.
	}
	p.copying, p.early = nil, nil
}

func (p *player) importPart(part *pb.StatePart) error {
	if part.Mark != nil {
		p.abandonCopy()
		from, to := io.Pipe()
		p.copying, p.imported, p.whole = to, make(chan error, 1), false
		go func() {
			err := p.state.Import(store.Mark{Index: part.Mark.Index, Term: part.Mark.Term}, from)
			from.CloseWithError(err)
			p.imported <- err
		}()
	}
	if p.copying == nil {
		return errOutOfOrder
	}
	data, err := decompress(p.decompressor, part.Data)
	if err == nil && len(data) > 0 {
		_, err = p.copying.Write(data)
	}
	if err != nil || !part.Last {
		return err
	}
	p.copying.Close()
	err, p.copying, p.whole = <-p.imported, nil, true
	for ; err == nil && len(p.early) > 0; p.early = p.early[1:] {
		err = p.apply(p.early[0])
	}
	return err
}

func (p *player) apply(part *pb.LogPart) error {
	if part.After != p.state.Mark().Index {
		return errOutOfOrder
	}
	data, err := decompress(p.decompressor, part.Data)
	if err != nil {
		return err
	}
	var entries pb.LogEntries
	err = entries.UnmarshalVTUnsafe(data)
	batches := make([]*pb.Batch, len(entries.Batches))
	for i, encoded := range entries.Batches {
		batches[i] = new(pb.Batch)
		err = errors.Join(err, batches[i].UnmarshalVTUnsafe(encoded))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	_, err = p.state.Apply(batches, store.Mark{Index: part.Through.GetIndex(), Term: part.Through.GetTerm()})
	return err
}
