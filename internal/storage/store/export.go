package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
)

// The kinds of record in a copy.
const (
	frontRecord = 'f' // the front, before all others
	chunkRecord = 'c' // a chunk, in the order of the entry log
	slipRecord  = 's' // a part of a slip, or nothing at a slip's end
	rowRecord   = 'r' // a key without the shard's prefix, in order, and its value
)

// copyTitle is the first frame of a copy.
func copyTitle(format int, id uint32, mark Mark) []byte {
	return fmt.Appendf(nil, "tessel format %d shard %d index %d term %d", format, id, mark.Index, mark.Term)
}

// Export writes a checkpoint and streams a copy of its live state, while Apply goes on.
// The caller must close the stream.
func (s *Shard) Export() (Mark, io.ReadCloser, error) {
	if err := s.store.enter(); err != nil {
		return Mark{}, nil, err
	}
	var saved checkpoint
	var d *disk
	if err := s.inTurn(func() error {
		if err := s.flush(); err != nil {
			return err
		}
		if err := s.free(); err != nil {
			return err
		}
		saved, d = s.saved, s.store.diskOf(s.state.Load())
		return d.hold()
	}); err != nil {
		s.store.leave()
		return Mark{}, nil, err
	}
	r, w := io.Pipe()
	unwatch := context.AfterFunc(s.store.ended, func() { w.CloseWithError(context.Cause(s.store.ended)) })
	go func() {
		defer s.store.leave()
		defer unwatch()
		frames := &frameWriter{to: w, payload: copyTitle(format, s.id, saved.mark)}
		if err := errors.Join(d.copyTo(frames, saved.entryLog.end), d.release()); err != nil {
			w.CloseWithError(s.fail(err))
			return
		}
		w.CloseWithError(frames.finish())
	}()
	return saved.mark, r, nil
}

// copyTo returns only the disk's errors.
func (d *disk) copyTo(frames *frameWriter, entryLogEnd int64) error {
	frames.emit()
	frames.record(frontRecord, d.front.encode())
	if err := d.entryLog.Walk(d.front.Start, entryLogEnd, func(c entrylog.Chunk) bool { return frames.record(chunkRecord, c) }); err != nil {
		return err
	}
	for _, kept := range d.slips {
		for part := range slices.Chunk(kept.Records(), frameBytes) {
			frames.record(slipRecord, part)
		}
		frames.record(slipRecord, nil)
	}
	return d.scan((frontArea+1).of(nil, d.entryLog.Shard), markArea.of(nil, d.entryLog.Shard), func(key, value []byte) bool {
		return frames.record(rowRecord, key[shardPrefixBytes:], value)
	})
}
