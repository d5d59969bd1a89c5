package store

import (
	"errors"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Backlog is how a shard's newest entries stand against its segments.
type Backlog struct {
	// Due is the last entry of the next segment, or 0 until there are enough for one.
	Due uint64
	// Freeable says that Free has work now, and FreeableLater that it will after a checkpoint.
	Freeable, FreeableLater bool
}

// Unsaved is about how many bytes the shard has applied since its last checkpoint.
func (s *Shard) Unsaved() int64 { return s.activeBytes.Load() }

// Backlog says what is left to seal and to free.
func (s *Shard) Backlog() (b Backlog, _ error) {
	err := s.onDisk(func(now *state, d *disk) error {
		sealed, replaced, unsealed := now.history.Through(0), s.replaced(now), int64(0)
		durable, err := shard.SealedThrough(d)
		_, end, failed := d.lastOrder()
		b.Freeable = now.front.sweepIsOverdue(end)
		err = errors.Join(err, failed, d.spans(now.front.freed, func(whole span) bool {
			if whole.last > now.beforeMemory() {
				return false
			}
			b.Freeable = b.Freeable || whole.last <= min(durable, replaced)
			b.FreeableLater = b.FreeableLater || whole.last <= replaced
			if unsealed += partAfter(sealed, whole.before, whole.last, whole.to-whole.from); unsealed >= s.store.SegmentBytes() {
				b.Due = whole.last
			}
			return b.Due == 0
		}))
		unsealed += partAfter(sealed, now.beforeMemory(), now.beforeActive, now.frozen.EntryBytes())
		unsealed += partAfter(sealed, now.beforeActive, now.count(), now.active.EntryBytes())
		if b.Due == 0 && unsealed >= s.store.SegmentBytes() {
			b.Due = now.count()
		}
		return err
	})
	return b, err
}

// partAfter estimates how many of the bytes of the entries after one number, through another, are of those after cut.
func partAfter(cut, before, last uint64, bytes int64) int64 {
	if last <= max(cut, before) {
		return 0
	}
	return bytes * int64(last-max(cut, before)) / int64(last-before)
}
