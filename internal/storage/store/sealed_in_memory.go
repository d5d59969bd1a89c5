package store

import (
	"cmp"
	"errors"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A busy shard's entries are sealed while they are still in memory. Its next checkpoint leaves those out, and so most
// are written to the disk once less. Whatever sealing does not reach in time goes on the entry log. See journal/sealing-from-memory.md.

// AwaitSeals says that segments will be made promptly, so that a checkpoint may wait a little for one.
// The bell rings when a seal was applied, and while memory is short.
func (s *Store) AwaitSeals() syncx.Bell {
	s.memory.awaitsSeals.Store(true)
	return s.memory.sealDue
}

// Intake counts the bytes that the store's shards have applied since it was opened.
func (s *Store) Intake() int64 { return s.memory.intake.Load() }

// earlySegmentBytes is the least that is sealed in place of a checkpoint.
func (s *Store) earlySegmentBytes() int64 {
	return cmp.Or(s.config.SegmentBytes, max(s.SegmentBytes()/2, leastSegmentBytes))
}

// bytesAfter estimates the size of the entries after a number, by those in the active table.
func (s *state) bytesAfter(number uint64) int64 {
	return s.active.EntryBytes() / int64(max(s.active.Count(), 1)) * int64(s.count()-min(number, s.count()))
}

// WantsSeal reports whether memory is short, and the shard has enough for a segment, which would spare its checkpoint the entries.
func (s *Shard) WantsSeal() bool {
	now := s.state.Load()
	return s.store.memory.short(s.Unsaved()) && now.bytesAfter(now.history.Through(0)) >= s.store.earlySegmentBytes()
}

// expectsSeal reports whether the shard's entries are being sealed, or soon will be.
func (s *Shard) expectsSeal() bool {
	now := s.state.Load()
	return now.bytesAfter(now.front.freed) >= s.store.earlySegmentBytes()*2/3
}

// HasSealedInMemory reports whether a checkpoint would leave some entries out.
func (s *Shard) HasSealedInMemory() bool { return s.sealedInMemory(s.state.Load()) > 0 }

// sealedInMemory counts the active table's first entries that the entry log need not have. The state has their seals.
func (s *Shard) sealedInMemory(now *state) int {
	return int(min(max(s.replaced(now), now.beforeActive), now.count()) - now.beforeActive)
}

// beforeMemory counts the entries that are older than both tables.
func (s *state) beforeMemory() uint64 { return s.beforeActive - uint64(s.frozen.Count()) }

// leaveEntryLog moves the front past all that the entry log has, to an entry that it never had, and returns where it then starts.
func (w *saver) leaveEntryLog(through uint64) (start int64) {
	if w.entryLog.End() == 0 {
		w.entryLog.AddBlob(nil) // The sealed entries' place, 0, must be before the front.
	}
	w.front.freed, w.front.Start = through, w.entryLog.End()
	return w.front.Start
}

// dropOrder deletes the rows of all earlier order chunks.
func (w *saver) dropOrder() error {
	err := w.old.scan(orderKey(w.shard, w.old.front.freed+1), (orderArea+1).of(nil, w.shard), func(key, _ []byte) bool {
		w.draft.delete(key)
		return true
	})
	return errors.Join(err, w.draft.err)
}
