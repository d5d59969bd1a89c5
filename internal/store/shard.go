package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Applied is what some batches did.
type Applied = shard.Applied

// Shard is one replica's state. It is safe for concurrent use: readers see
// whole calls of Apply only, and never hold one up.
type Shard struct {
	store *Store
	id    uint32

	// writing guards the machine, and is held for each write.
	writing sync.Mutex
	machine *shard.Machine

	// switching keeps the slot from changing while a reader takes its snapshot.
	// The slot and dropped change only under both locks.
	switching sync.RWMutex
	slot      slot
	dropped   bool

	summary   atomic.Pointer[summary]
	durable   atomic.Uint64
	importing atomic.Bool
}

// summary is what can be asked of a shard without a lock or the disk.
type summary struct {
	mark    Mark
	clock   uint64
	runs    []*pb.Run
	nextDue int64
	anyDue  bool
}

func openShard(store *Store, id uint32) (*Shard, error) {
	live, mark, err := readMark(store.db, id, false)
	if err != nil {
		return nil, err
	}
	s := &Shard{store: store, id: id, slot: live}
	if s.machine, err = openMachine(store.db, live); err != nil {
		return nil, err
	}
	s.publish(mark)
	// A crash may have left half an import.
	return s, clearSlot(store.db, live.other())
}

func openMachine(db *pebble.DB, s slot) (*shard.Machine, error) {
	t := snapshotTables(db, s)
	defer t.close()
	return shard.Open(t)
}

func clearSlot(db *pebble.DB, s slot) error {
	used := false
	err := scan(db, &pebble.IterOptions{LowerBound: s.start(), UpperBound: s.end()}, func(_, _ []byte) bool {
		used = true
		return false
	})
	if err != nil || !used {
		return err
	}
	return db.DeleteRange(s.start(), s.end(), pebble.NoSync)
}

func (s *Shard) publish(mark Mark) {
	mark.Members = slices.Clone(mark.Members)
	next := &summary{mark: mark, clock: s.machine.Clock(), runs: s.machine.Runs()}
	next.nextDue, next.anyDue = s.machine.NextDue()
	s.summary.Store(next)
}

func (s *Shard) retire() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.switching.Lock()
	defer s.switching.Unlock()
	s.dropped, s.machine = true, nil
}

// write runs change as the shard's only writer. If it fails, so does the store.
func (s *Shard) write(change func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.store.enter(); err != nil {
		return err
	}
	defer s.store.leave()
	if s.dropped {
		return ErrClosed
	}
	if err := change(); err != nil {
		return s.store.fail(fmt.Errorf("shard %d: %w", s.id, err))
	}
	return nil
}

// Apply applies batches, which take the shard's log up to through. It keeps
// nothing that points into them.
func (s *Shard) Apply(batches []*pb.Batch, through Mark) (applied Applied, err error) {
	err = s.write(func() error {
		t := batchTables(s.store.db, s.slot)
		defer t.close()
		result, err := s.machine.Apply(t, batches, rowCacheBytes/int(max(1, s.store.count.Load())))
		if err != nil {
			return err
		}
		if err := commitAt(t, through); err != nil {
			return err
		}
		s.publish(through)
		applied = result
		return nil
	})
	return applied, err
}

// commitAt commits a batch together with the mark that makes its slot the live one.
func commitAt(t tables, mark Mark) error {
	if err := t.batch.Set(markKey(t.slot.shard), encodeMark(t.slot, mark), nil); err != nil {
		return err
	}
	return t.commit()
}

// Mark says how much of its log the shard has applied. A read that starts later sees all of that.
func (s *Shard) Mark() Mark { return s.summary.Load().mark }

// Clock is the shard's clock, in milliseconds.
func (s *Shard) Clock() uint64 { return s.summary.Load().clock }

// Runs lists the runs that have not ended, by id. The list must not be changed.
func (s *Shard) Runs() []*pb.Run { return s.summary.Load().runs }

// NextDue returns the time of the first timer or deadline that has not fired.
func (s *Shard) NextDue() (unixMS int64, ok bool) {
	now := s.summary.Load()
	return now.nextDue, now.anyDue
}

// Durable is the index of the mark that a crash would leave. The log may be
// trimmed up to there. It is read from Pebble's flushed files alone.
func (s *Shard) Durable() uint64 {
	if known := s.durable.Load(); known == s.Mark().Index || s.store.enter() != nil {
		return known
	}
	defer s.store.leave()
	_, mark, err := readMark(s.store.db, s.id, true)
	if err != nil {
		_ = s.store.fail(err)
	}
	if !s.store.failed.Load() {
		s.durable.Store(mark.Index)
	}
	return s.durable.Load()
}

// Flush makes all that was applied durable, in every shard of the store.
func (s *Shard) Flush() error {
	if err := s.store.enter(); err != nil {
		return err
	}
	defer s.store.leave()
	return s.store.flush()
}
