package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store/recent"
	"github.com/tessel-freight/tessel/internal/store/tape"
)

// Durable is the index of the mark that a crash would leave. The log may be trimmed up to there.
func (s *Shard) Durable() uint64 { return s.durable.Load() }

// Flush makes all that the shard has applied durable.
func (s *Shard) Flush() error { return s.inTurn(s.flush) }

// inTurn runs work as the only one that changes the shard on disk. If it fails, so does the store.
func (s *Shard) inTurn(work func() error) error {
	if err := s.store.enter(); err != nil {
		return err
	}
	defer s.store.leave()
	return s.awaitTurn(work)
}

func (s *Shard) awaitTurn(work func() error) error {
	select {
	case s.turn <- struct{}{}:
	case <-s.store.ended.Done():
		return context.Cause(s.store.ended)
	}
	defer func() { <-s.turn }()
	return s.unlessGone(work)
}

// flush writes a checkpoint, while Apply goes on in a new table.
func (s *Shard) flush() error {
	frozen, size, mark := s.freeze()
	if frozen == nil {
		return nil
	}
	saved, err := s.save(frozen, mark)
	if err != nil {
		return err
	}
	s.saved = saved
	s.durable.Store(mark.Index)
	s.change(func(next *state) { next.frozen = recent.View{} })
	frozen.Release()
	s.store.memory.free(size)
	return nil
}

// freeze sets aside what was applied since the last checkpoint, if anything was.
func (s *Shard) freeze() (frozen *recent.Table, size int64, mark Mark) {
	successor := s.state.Load().active.Table.Successor()
	s.change(func(next *state) {
		if s.unsaved {
			frozen, size, mark, s.unsaved = next.active.Table, s.activeBytes.Swap(0), next.mark, false
			next.frozen, next.active = next.active, successor.View()
		}
	})
	return frozen, size, mark
}

// save puts a table's entries on the tape, and then all else in the database, at once.
func (s *Shard) save(frozen *recent.Table, mark Mark) (checkpoint, error) {
	t := s.state.Load().tape
	w := &saver{shard: s.id, old: &disk{db: s.store.db, tape: t}, tape: t.Extend(s.saved.tapeEnd), draft: s.store.newDraft()}
	err := errors.Join(w.journals(frozen), w.tape.Close(), w.rows(frozen), w.old.close())
	if err != nil {
		return checkpoint{}, errors.Join(err, w.draft.abandon())
	}
	saved := checkpoint{mark: mark, edition: t.Edition, tapeEnd: w.tape.End()}
	w.draft.set(markArea.of(nil, s.id), saved.encode())
	return saved, w.draft.ingest(pebble.KeyRange{})
}

// saver writes one checkpoint.
type saver struct {
	shard      uint32
	old        *disk
	tape       *tape.Writer
	draft      *draft
	key, value []byte
	// filled holds stretches until their turn, which is after the heads.
	filled []recent.Row
}

func (w *saver) journals(frozen *recent.Table) (err error) {
	heads, err := w.old.db.NewIter(&pebble.IterOptions{LowerBound: headArea.of(nil, w.shard), UpperBound: (headArea + 1).of(nil, w.shard)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, heads.Close()) }()
	heads.First()
	var h head
	for subject, links := range frozen.Journals() {
		w.key = append(headArea.of(w.key[:0], w.shard), subject...)
		value, err := advance(heads, w.key)
		if err = errors.Join(err, h.decode(value), w.tape.Err()); err != nil {
			return err
		}
		if h.last+1 != links[0].Position {
			return fmt.Errorf("%w: entry %d of %q would follow entry %d", shard.ErrDamaged, links[0].Position, subject, h.last)
		}
		w.extend(&h, subject, links)
		w.value = h.encode(w.value[:0])
		w.draft.set(w.key, w.value)
	}
	for _, row := range w.filled {
		w.draft.set(row.Key, row.Value)
	}
	return nil
}

// stepsPerSeek is how many steps of an iterator cost about as much as a seek.
const stepsPerSeek = 4

// advance moves an iterator forward to a key, and returns its value, or nil if it has none.
func advance(iter *pebble.Iterator, key []byte) ([]byte, error) {
	for steps := 0; iter.Valid(); steps++ {
		switch order := bytes.Compare(iter.Key(), key); {
		case order == 0:
			return iter.ValueAndErr()
		case order > 0:
			return nil, nil
		case steps < stepsPerSeek:
			iter.Next()
		default:
			iter.SeekGE(key)
		}
	}
	return nil, iter.Error()
}

func (w *saver) extend(h *head, subject []byte, links []shard.Link) {
	h.hash = links[len(links)-1].Hash
	for len(links) > 0 {
		if h.count == stretchChunks {
			w.filled = append(w.filled, recent.Row{Key: stretchKey(w.shard, subject, h.last), Value: h.stretch.encode(nil)})
			h.restart()
		}
		place, count := w.tape.Add(subject, links)
		h.add(chunk{place, uint64(count)})
		links = links[count:]
	}
}

func (w *saver) rows(frozen *recent.Table) error {
	for _, span := range frozen.Discarded() {
		w.draft.deleteSpan(w.old.rowKey(nil, span.From), w.old.rowKey(nil, span.To))
	}
	for row := range frozen.Rows() {
		w.key = w.old.rowKey(w.key[:0], row.Key)
		if !row.Deleted {
			w.draft.set(w.key, row.Value)
			continue
		}
		// Most rows of a queue come and go between two checkpoints, and need leave no trace.
		_, stored, err := w.old.find(w.key)
		if err != nil {
			return err
		}
		if stored {
			w.draft.delete(w.key)
		}
	}
	return nil
}
