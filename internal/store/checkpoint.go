package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/store/recent"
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
	w := &saver{shard: s.id, old: &disk{store: s.store, tape: t}, tape: t.Extend(s.saved.tapeEnd), draft: s.store.newDraft()}
	if err := errors.Join(w.write(frozen), w.tape.Close(), w.old.close()); err != nil {
		return checkpoint{}, errors.Join(err, w.draft.abandon())
	}
	saved := checkpoint{mark: mark, edition: t.Edition, tapeEnd: w.tape.End()}
	w.draft.set(markArea.of(nil, s.id), saved.encode())
	return saved, w.draft.ingest(pebble.KeyRange{})
}
