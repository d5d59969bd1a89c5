package store

import (
	"context"
	"errors"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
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
	last, size, err := s.freeze()
	if last == nil {
		return err
	}
	before := s.saved
	saved, slips, err := s.save(last)
	if err != nil {
		return err
	}
	s.saved = saved
	s.durable.Store(last.mark.Index)
	s.change(func(next *state) { next.frozen, next.slips = memtable.View{}, slips })
	last.active.Table.Release()
	s.store.memory.free(size)
	if saved.slips.edition != before.slips.edition {
		return s.slipEntryLog(before).Delete()
	}
	return nil
}

// freeze sets aside what was applied since the last checkpoint, if anything was,
// and returns the last state in which that was active.
func (s *Shard) freeze() (last *state, size int64, _ error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.writeBack(shard.Everything); err != nil {
		return nil, 0, err
	}
	if !s.unsaved {
		return nil, 0, nil
	}
	// Only now does the table show how many rows it needs room for.
	successor := s.state.Load().active.Table.Successor()
	s.switchTo(func(next *state) {
		last, size, s.unsaved = s.state.Load(), s.activeBytes.Swap(0), false
		next.frozen, next.active, next.beforeActive = last.active, successor.View(), last.count()
	})
	return last, size, nil
}

// save puts the active table's unsealed entries on the entry log and its amendments on a slip, and then all else in the database, at once.
func (s *Shard) save(last *state) (saved checkpoint, slips indexdelta.Stack, err error) {
	if err := last.active.Table.Check(); err != nil {
		return checkpoint{}, nil, err
	}
	saved = s.saved
	if filed, err := s.fileKeys(last); err != nil {
		return checkpoint{}, nil, err
	} else if !filed {
		last.active.Table.KeepDiscarded() // A later discard covers these too.
	}
	w := &saver{shard: s.id, old: s.store.diskOf(last), front: last.front, entryLog: last.entryLog.Extend(saved.entryLog.end), draft: s.store.newDraft()}
	runs := w.runs(last.runs, last.active.Table, last.active.Table.Discarded())
	sealed, from := s.sealedInMemory(last), saved.entryLog.end
	if sealed > 0 {
		from = w.leaveEntryLog(last.beforeActive + uint64(sealed))
	}
	slips, saved.slips, err = s.keepAmendments(w, last, w.journals(last.active, sealed))
	if err == nil && sealed > 0 {
		err = w.dropOrder()
	}
	if err == nil {
		w.order(last.beforeActive+uint64(sealed), from)
		err = w.rows(last.active.Table)
	}
	var small smallTables
	if err == nil {
		small, err = w.small(last.active)
	}
	if err = errors.Join(err, w.entryLog.Close(), w.old.close()); err != nil {
		return checkpoint{}, nil, errors.Join(err, w.draft.abandon())
	}
	saved.mark, saved.entryLog.end = last.mark, w.entryLog.End()
	w.draft.set(markArea.of(nil, s.id), saved.encode())
	if sealed > 0 {
		saved.front = w.front
		w.draft.endTable()
		w.draft.set(frontArea.of(nil, s.id), w.front.encode())
		err = s.moveFront(w.front, func() error { return s.ingest(w.draft, w.replaced, runs) })
	} else {
		err = s.ingest(w.draft, w.replaced, runs)
	}
	s.change(func(next *state) { next.small = small })
	// This frees the disk at once, where a deletion would wait for a merge. What a crash leaves goes with the next.
	for _, span := range w.discarded {
		if err == nil {
			err = errors.Join(s.store.db.Excise(context.Background(), span), s.store.failure())
		}
	}
	return saved, slips, err
}
