package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// ErrNotOnEntryLog says that some of the entries for a segment were freed, or are not yet in a checkpoint.
// Or there are none, since another seal was applied after their end had been chosen.
var ErrNotOnEntryLog = errors.New("store: the entries are not in the entry log")

// Build makes the segment of the entries after one number, through another, and returns their sum too.
// The file uses buffer's memory if it can. Now and then it calls pause, with the bytes since the last call, and its error ends it.
func (s *Shard) Build(after, through uint64, buffer []byte, pause func(bytes int) error) (file segment.File, sum segment.Sum, stopped error) {
	err := s.onDisk(func(_ *state, d *disk) error {
		var spans []span
		if err := d.spans(after, func(whole span) bool {
			spans = append(spans, whole)
			return whole.last < through
		}); err != nil {
			return err
		}
		if after >= through || len(spans) == 0 || spans[0].before > after || spans[len(spans)-1].last < through {
			stopped = ErrNotOnEntryLog
			return nil
		}
		// Go cannot interrupt the copying of a buffer that grows, so its collector would stop the whole server for that long.
		if room := int(s.store.SegmentBytes()) * 3 / 2; cap(buffer) < room {
			buffer = make([]byte, 0, room)
		}
		w, added, size := segment.NewWriter(s.id, after, through, buffer), uint64(0), 0
		err := d.merge(spans, func(subject []byte, entry segment.Entry) bool {
			if entry.Number > after && entry.Number <= through {
				w.Add(subject, entry)
				added++
			}
			if size += len(entry.Hash) + len(entry.Entry); size >= segment.PauseBytes {
				size, stopped = 0, cmp.Or(context.Cause(s.store.ended), pause(size))
			}
			return stopped == nil
		})
		if file, sum = w.Finish(); err == nil && stopped == nil && added != through-after {
			return errBadOrder
		}
		return err
	})
	return file, sum, cmp.Or(err, stopped)
}

// spanReader reads one checkpoint's chunks, which are in order of subject.
type spanReader struct {
	span
	next  func() (entrylog.Chunk, bool)
	chunk entrylog.Entries
	// ranks has, in its low half, the place in the checkpoint's order of each entry that is left.
	ranks []uint64
}

// merge visits some checkpoints' entries in order of subject and position.
func (d *disk) merge(spans []span, visit func([]byte, segment.Entry) bool) (err error) {
	// The last of readers has the next chunk.
	var readers []*spanReader
	advance := func(r *spanReader) {
		if c, ok := r.next(); ok {
			r.chunk = c.Entries()
			at, _ := slices.BinarySearchFunc(readers, r, func(a, b *spanReader) int {
				return cmp.Or(bytes.Compare(b.chunk.Subject, a.chunk.Subject), cmp.Compare(b.from, a.from))
			})
			readers = slices.Insert(readers, at, r)
		}
	}
	for _, whole := range spans {
		ranks, failed := d.ranks(whole)
		if failed != nil {
			return failed
		}
		next, stop := iter.Pull(func(yield func(entrylog.Chunk) bool) {
			if failed := d.entryLog.Walk(whole.from, whole.to, yield); failed != nil {
				err = failed
			}
		})
		defer stop()
		advance(&spanReader{span: whole, next: next, ranks: ranks})
	}
	for len(readers) > 0 && err == nil {
		r := readers[len(readers)-1]
		for readers = readers[:len(readers)-1]; r.chunk.More(); r.ranks = r.ranks[1:] {
			link, err := r.chunk.Next()
			if err != nil || len(r.ranks) == 0 {
				return cmp.Or(err, fmt.Errorf("%w: a checkpoint has more entries than its order lists", shard.ErrDamaged))
			}
			if !visit(r.chunk.Subject, segment.Entry{Link: link, Number: r.before + 1 + uint64(uint32(r.ranks[0]))}) {
				return nil
			}
		}
		advance(r)
	}
	return err
}

// ranks sorts a checkpoint's order by where each entry is on the entry log.
func (d *disk) ranks(whole span) ([]uint64, error) {
	ranks := make([]uint64, 0, whole.last-whole.before)
	for _, row := range whole.order {
		spots, err := d.entryLog.ReadOrder(row.Place, whole.before+1+uint64(len(ranks)), row.entries)
		if err != nil {
			return nil, err
		}
		for _, spot := range spots {
			ranks = append(ranks, uint64(spot.At-whole.from)<<32|uint64(len(ranks)))
		}
	}
	slices.Sort(ranks)
	return ranks, nil
}
