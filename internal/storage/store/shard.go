package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
	"github.com/tessel-freight/tessel/internal/storage/store/tier"
)

// Applied is what some batches did.
type Applied = shard.Applied

// Shard is one replica's state. It is safe for concurrent use: readers see
// whole calls of Apply only, and hold one up only for work in memory.
type Shard struct {
	store *Store
	id    uint32

	// turn is held to change the shard on disk, and guards saved. The locks are
	// taken in this order: turn, writing, switching.
	turn  chan struct{}
	saved checkpoint
	// tailsSweptTo is where the next sweep of kept tails begins. The turn guards it too.
	tailsSweptTo []byte

	// writing guards the machine and the active table, and is held to replace the state.
	writing diskLock
	machine *shard.Machine
	unsaved bool
	// recalling lets one reader at a time wait for writing, so that Apply never queues behind many.
	recalling diskLock
	wishes    wishes

	// switching keeps the tables and the entry log from being replaced while a reader pins them.
	switching diskLock
	state     atomic.Pointer[state]
	// dropped is set under all three locks.
	dropped bool

	broken chan *pb.Stretch

	durable     atomic.Uint64
	activeBytes atomic.Int64
	claimed     atomic.Bool
	merging     atomic.Bool
	importing   atomic.Bool
}

// state is a shard at one moment.
type state struct {
	mark       Mark
	clock      uint64
	runningSum uint64
	rules      uint32
	live       []*pb.Run
	nextDue    int64
	nextTask   uint64
	archived   uint64
	expiry     *pb.ExpiryRow
	memo       shard.Memo
	anyDue     bool
	// headBytes is what the machine's cached heads take.
	headBytes int
	// written is a scope in which active lacks none of the machine's changes.
	written shard.Scope

	// active lies over frozen, which lies over the disk. Frozen is there while its
	// checkpoint is written, and it makes no difference whether the disk has it yet.
	active, frozen memtable.View
	entryLog       *entrylog.EntryLog
	slips          indexdelta.Stack
	front          front
	history        segment.List
	generations    shard.KeyGenerations
	keys           segment.Keys
	runs           tier.Set
	small          smallTables
	// unfiled, if set, is where the generations begin that are sealed, and whose files are yet to be made here.
	unfiled *keyMark
	// Up to checksFindingsAfter it may have taken a leader's word on sealed keys.
	checksFindingsAfter uint64
	// still, if set, is read in place of the database.
	still *still
	// beforeActive counts the entries that are older than the active table.
	beforeActive uint64
}

func openShard(store *Store, id uint32, saved checkpoint) (*Shard, error) {
	s := &Shard{store: store, id: id, turn: make(chan struct{}, 1), broken: make(chan *pb.Stretch, 1)}
	t, first := store.entryLogs.Open(entrylog.ID{Shard: id, Edition: saved.entryLog.edition}, saved.front.Front), new(state)
	if err := s.start(first, saved, t); err != nil {
		return nil, errors.Join(err, t.Release())
	}
	s.state.Store(first)
	return s, nil
}

// start makes the shard what the disk holds.
func (s *Shard) start(next *state, saved checkpoint, t *entrylog.EntryLog) error {
	slips, err := s.readSlips(saved)
	if err != nil {
		return err
	}
	d := &disk{store: s.store, entryLog: t, slips: slips, front: saved.front}
	if d.runs, err = tier.Load(d, runArea.of(nil, s.id), rowArea.of(nil, s.id)); err != nil {
		return errors.Join(err, d.close())
	}
	if d.small, err = d.loadSmall(); err != nil {
		return errors.Join(err, d.close())
	}
	machine, err := shard.Open(d)
	count, _, failed := d.lastOrder()
	segments, unlisted := shard.Segments(d)
	history := withSegments(segment.List{}, s.id, segments)
	var unfiled *keyMark
	if err == nil {
		unfiled, err = s.findUnfiled(d, keyMark{machine.KeyGenerations().Sealed, history.Through(shard.KeysLevel)})
	}
	if err = errors.Join(err, failed, unlisted, d.close(), s.measure()); err != nil {
		return err
	}
	s.machine, s.saved, s.unsaved = machine, saved, false
	s.durable.Store(saved.mark.Index)
	next.active, next.entryLog, next.slips, next.beforeActive = memtable.New(&s.store.pool).View(), t, slips, count
	next.runs, next.small, next.unfiled = d.runs, d.small, unfiled
	next.front, next.history = saved.front, history
	next.keys = next.keys.In(next.history)
	next.checksFindingsAfter = saved.mark.Index
	s.summarize(next, saved.mark)
	return nil
}

func (s *Shard) summarize(next *state, mark Mark) {
	next.mark = Mark{Index: mark.Index, Term: mark.Term, Members: slices.Clone(mark.Members)}
	if loss := s.machine.Memo().Loss(); loss != next.memo.Loss() {
		next.keys = withoutWrittenOff(next.keys, loss)
	}
	next.rules, next.memo = s.machine.Rules(), s.machine.Memo()
	next.clock, next.live = s.machine.Clock(), s.machine.Runs()
	next.nextDue, next.anyDue = s.machine.NextDue()
	next.nextTask, next.generations = s.machine.NextTask(), s.machine.KeyGenerations()
	next.expiry = s.machine.Expiry()
	next.history = next.history.WithFloor(next.expiry.GetFloor().GetThrough())
	next.archived, next.runningSum = s.machine.Archived(), s.machine.RunningSum()
	next.headBytes, next.written = s.machine.HeadBytes(), s.machine.Written()
}

// change replaces the state between two calls of Apply, while no reader is pinning it.
func (s *Shard) change(edit func(next *state)) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.switchTo(edit)
}

// switchTo is change under writing.
func (s *Shard) switchTo(edit func(next *state)) {
	s.switching.Lock()
	defer s.switching.Unlock()
	next := *s.state.Load()
	edit(&next)
	s.state.Store(&next)
}

// forget gives up what was applied since the last checkpoint.
func (s *Shard) forget(old *state) {
	old.active.Table.Release()
	s.store.memory.free(s.activeBytes.Swap(0))
}

// unlessGone runs work, under the turn or writing. If it fails, so does the store.
func (s *Shard) unlessGone(work func() error) error {
	if s.dropped {
		return ErrClosed
	}
	if err := s.store.failure(); err != nil {
		return err
	}
	if err := work(); err != nil {
		return s.fail(err)
	}
	return nil
}

func (s *Shard) fail(err error) error { return s.store.fail(fmt.Errorf("shard %d: %w", s.id, err)) }

// tables is the state machine's view of a shard while it applies.
type tables struct {
	memtable.Reader
	*memtable.Table
}

func (s *state) writable(d *disk) tables {
	return tables{s.active.Table.Live().Over(s.frozen.Over(d)), s.active.Table}
}

// Apply applies batches, which take the shard's log up to through. It keeps
// nothing that points into them. It waits only if the disk has fallen far behind.
func (s *Shard) Apply(batches []*pb.Batch, through Mark) (applied Applied, err error) {
	s.store.memory.awaitRoom(s.store.ended)
	if err := s.store.enter(); err != nil {
		return Applied{}, err
	}
	defer s.store.leave()
	s.writing.Lock()
	defer s.writing.Unlock()
	err = s.unlessGone(func() error {
		next := *s.state.Load()
		d, active := s.store.diskOf(&next), next.active.Table
		checked, unread := s.withOwnReadings(&next, batches)
		result, err := s.machine.ApplyDeferring(next.writable(d), checked, int(s.store.headRoom()))
		if err = errors.Join(err, d.close()); err != nil {
			return err
		}
		next.active = active.View()
		if len(result.Sealed) > 0 {
			next.history = withSegments(next.history, s.id, result.Sealed)
			next.keys = next.keys.In(next.history)
			s.noteUnfiled(s.state.Load(), &next)
		}
		s.summarize(&next, through)
		if unread || !s.checksAfterSeal(s.state.Load(), &next, checked) {
			next.checksFindingsAfter = through.Index
		}
		if s.publish(&next); len(result.Sealed) > 0 {
			s.store.memory.sealDue.Ring()
		}
		applied, s.unsaved = result, true
		return nil
	})
	return applied, err
}

// publish shows readers a state whose active table has grown, under writing.
func (s *Shard) publish(next *state) {
	s.state.Store(next)
	size := int64(next.active.Table.Bytes())
	// A table that shrinks is counted at its largest.
	if more := size - s.activeBytes.Load(); more > 0 {
		s.activeBytes.Store(size)
		s.store.memory.take(more, size)
	}
}

// Mark says how much of its log the shard has applied. A read that starts later sees all of that.
func (s *Shard) Mark() Mark { return s.state.Load().mark }

// RunningSum is the sum of all that the shard had written at an index of its log, which is that of its mark.
func (s *Shard) RunningSum() (index, sum uint64) {
	now := s.state.Load()
	return now.mark.Index, now.runningSum
}

// Clock is the shard's clock, in milliseconds.
func (s *Shard) Clock() uint64 { return s.state.Load().clock }

// Rules is the newest format of batch that the shard has applied.
func (s *Shard) Rules() uint32 { return s.state.Load().rules }

// Marking is as in shard.Memo.
func (s *Shard) Marking() bool { return s.state.Load().memo.Marking() }

// Archived is how many of the shard's first segments have been read back from the archive.
func (s *Shard) Archived() uint64 { return s.state.Load().archived }

// Runs lists the runs that have not ended, by id. The list must not be changed.
func (s *Shard) Runs() []*pb.Run { return s.state.Load().live }

// NextTask returns a reading of the shard's clock before which no retry is due, and nothing is to be shed.
func (s *Shard) NextTask() uint64 { return s.state.Load().nextTask }

// NextDue returns the time of the first timer or deadline that has not fired.
func (s *Shard) NextDue() (unixMS int64, ok bool) {
	now := s.state.Load()
	return now.nextDue, now.anyDue
}
