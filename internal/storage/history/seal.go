package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A shard's leader makes a segment from its newest entries, and logs its hash. The other replicas then make the
// same file from their own, which costs the network nothing and compares every byte of history once.

const (
	// A busy shard soon writes a checkpoint by itself. After this long sealing asks for one, or at once if the shard is idle.
	checkpointPatience = 15 * time.Second
	// sealTime bounds the wait for a proposed seal, and retryAfter follows a failure.
	sealTime   = 2 * time.Second
	retryAfter = 5 * time.Second

	// Sealing gives way to callers, down to a multiple of what the shards have applied of late.
	// Any slower, and the entries would have to be written twice.
	shortIntakeMemory, intakeMemory = time.Second, 30 * time.Second
	leastSealRate                   = 4 << 20
	// overIntake also allows for reading back what this server leads.
	overIntake = 3
	// mostSealers is how many shards are sealed at once.
	mostSealers = 4
	// assignEvery spaces the looks of a server that is short of memory.
	assignEvery = 10 * time.Millisecond
)

// entryLog is what sealing remembers of one replica.
type entryLog struct {
	*replica.Replica
	shard uint32
	// While busy is set, the rest belongs to a sealer.
	busy atomic.Bool
	// seen is how the shard stood before it was last tended, and mark its last log entry then.
	seen standing
	mark uint64
	// unfinished says that it may have work though it stands as it did, and waits that this is left for the next look.
	unfinished, waits bool
	// waitingSince is when it began to need a checkpoint.
	waitingSince time.Duration
	// unsealedSince is when it was first seen to have entries past sealed, and firstSeen when it was seen at all.
	unsealedSince, firstSeen time.Duration
	sealed                   uint64
	// Neither the shard nor its index is tried again before these.
	notBefore, indexNotBefore time.Duration
}

// standing changes whenever a shard may have new work.
type standing struct {
	durable, losses uint64
	segments, held  int
	leads           bool
}

func (k *Keeper) seal(ctx context.Context) {
	s := sealers{Keeper: k, due: k.Store.AwaitSeals(), entryLogs: map[uint32]*entryLog{}}
	defer s.running.Wait()
	intake := intake{total: k.Store.Intake(), at: k.Clock.Uptime()}
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for timed := true; ; {
		k.sealing.bound(leastSealRate+overIntake*intake.rate(k.Store.Intake(), k.Clock.Uptime()), mostRate)
		if s.assign(ctx, timed); timed && intake.lately < float64(k.Store.SegmentBytes()) {
			k.buffers.get() // A calm server gives them up.
		}
		if !syncx.Sleep(ctx, assignEvery) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.due:
			timed = false
		case <-look.C:
			timed = true
		}
	}
}

// intake follows how many bytes a second the shards apply.
type intake struct {
	total        int64
	at           time.Duration
	lately, long float64
}

// rate takes the present total. It rises soon, and falls slowly, so that what a burst has left is sealed too.
func (in *intake) rate(total int64, now time.Duration) float64 {
	follow := func(rate float64, memory time.Duration) float64 {
		return rate*math.Exp(-(now-in.at).Seconds()/memory.Seconds()) + float64(total-in.total)/memory.Seconds()
	}
	*in = intake{total, now, follow(in.lately, shortIntakeMemory), follow(in.long, intakeMemory)}
	return max(in.lately, in.long)
}

// sealers gives each shard that has work a goroutine, a few at a time.
type sealers struct {
	*Keeper
	due       syncx.Bell
	entryLogs map[uint32]*entryLog
	running   sync.WaitGroup
	count     atomic.Int64
	// last is the shard that was last given one in turn.
	last uint32
}

// assign starts the work that is due. Whatever is waiting for time to pass is looked at only if timed is set.
func (s *sealers) assign(ctx context.Context, timed bool) {
	var largest *entryLog
	all, first := shards(s.Map()), s.last+1
	for i := range all {
		shard := (first + i) % all
		t, r := s.entryLogs[shard], s.Replicas.Get(shard)
		switch {
		case t != nil && t.busy.Load():
			continue
		case r == nil:
			delete(s.entryLogs, shard)
			continue
		case t == nil || t.Replica != r:
			t = &entryLog{Replica: r, shard: shard}
			s.entryLogs[shard] = t
		}
		if t.waits = t.waits && !timed; s.Clock.Uptime() < t.notBefore {
			continue
		}
		if s.stirred(t) && s.start(ctx, t, false) {
			s.last = shard
		} else if !t.waits && t.MaySeal() && t.State().WantsSeal() && (largest == nil || t.State().Unsaved() > largest.State().Unsaved()) {
			largest = t
		}
	}
	if largest != nil {
		s.start(ctx, largest, true)
	}
}

func (s *sealers) start(ctx context.Context, t *entryLog, early bool) (started bool) {
	// Each waits for the disk about half of the time.
	if int(s.count.Load()) >= min(max(threads.Most(), 2), mostSealers) {
		return false
	}
	s.count.Add(1)
	t.busy.Store(true)
	s.running.Go(func() {
		s.tend(ctx, t, early)
		t.busy.Store(false)
		s.count.Add(-1)
		s.due.Ring()
	})
	return true
}

func (k *Keeper) standing(t *entryLog) standing {
	return standing{t.State().Durable(), k.folder.Losses(), len(t.State().Segments()), k.folder.Count(t.shard), t.MaySeal()}
}

func (k *Keeper) stirred(t *entryLog) bool {
	return k.standing(t) != t.seen || !t.waits && (t.unfinished || t.State().Unsaved() >= k.Store.SegmentBytes() || k.overdue(t))
}

// tend does one piece of work, if any is due. early is as Shard.WantsSeal.
func (k *Keeper) tend(ctx context.Context, t *entryLog, early bool) {
	t.seen = k.standing(t)
	made, err := k.step(ctx, t, early)
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		k.Log.Warn("could not seal history", "shard", t.shard, "error", err)
		t.notBefore = k.Clock.Uptime() + retryAfter
	}
	t.unfinished, t.waits = made || err != nil || t.waitingSince != 0 || t.indexNotBefore != 0, !made || err != nil
}

func (k *Keeper) step(ctx context.Context, t *entryLog, early bool) (made bool, _ error) {
	state := t.State()
	if state.HasSealedInMemory() { // The sooner, the fewer entries have come since, which go on the entry log.
		return true, state.Flush()
	}
	backlog, err := state.Backlog()
	if err != nil {
		return false, err
	}
	if backlog.Freeable {
		return true, state.Free()
	}
	if backlog.Due == 0 && (early || k.overdue(t)) && state.Count() > state.History().Through(0) {
		backlog.Due = state.Count()
	}
	if !k.Full() {
		if made, err = k.makeNext(ctx, t, backlog.Due); err != nil {
			return false, err
		}
	}
	if state.HasSealedInMemory() {
		return true, state.Flush()
	}
	return made, k.checkpoint(t, backlog.FreeableLater)
}

// makeNext makes a logged segment, an index, or the segment that is due, and reports whether there was one.
func (k *Keeper) makeNext(ctx context.Context, t *entryLog, due uint64) (made bool, _ error) {
	if next, lacking := k.unmade(t.State()); lacking {
		return true, k.remake(ctx, t.State(), next)
	}
	if indexed, err := k.index(ctx, t); indexed || err != nil {
		return indexed, err
	}
	if !t.MaySeal() || due == 0 {
		return false, nil
	}
	return true, k.sealNext(ctx, t, due)
}

// checkpoint writes one if freeing the entry log has waited long enough for it, or if the shard holds far more than a seal would take.
func (k *Keeper) checkpoint(t *entryLog, needed bool) error {
	state, now := t.State(), k.Clock.Uptime()
	idle := t.mark == state.Count()
	if t.mark = state.Count(); !needed {
		t.waitingSince = 0
	} else if t.waitingSince == 0 {
		t.waitingSince = now
	}
	if needed && (idle && now-t.waitingSince >= lookEvery || now-t.waitingSince >= checkpointPatience) || state.Unsaved() >= 2*k.Store.SegmentBytes() {
		t.waitingSince = now
		return state.Flush()
	}
	return nil
}

// unmade returns the first logged segment that this server has yet to make from its entry log.
func (k *Keeper) unmade(state *store.Shard) (next segment.Info, found bool) {
	list, from := state.History(), max(state.Freed(), state.Kept(), state.History().Floor())
	k.mu.Lock()
	defer k.mu.Unlock()
	for after := from; ; after = next.Through {
		following := list.After(0, after, 1)
		if len(following) == 0 {
			return next, false
		}
		if next = following[0]; next.After >= from && !k.folder.Has(next) && !k.disputed[next] {
			return next, true
		}
	}
}

// buffers keep a busy server's files from the collector. A sync.Pool would lose most of them between uses.
type buffers chan *[]byte

func (b buffers) get() *[]byte {
	select {
	case spare := <-b:
		return spare
	default:
		return new([]byte)
	}
}

func (b buffers) put(spare *[]byte) {
	select {
	case b <- spare:
	default:
	}
}

// sealNext reads the file back before it is logged, which also checks the entries' chains.
func (k *Keeper) sealNext(ctx context.Context, t *entryLog, through uint64) error {
	buffer := k.buffers.get()
	defer k.buffers.put(buffer)
	file, sum, err := t.State().Build(t.State().History().Through(0), through, *buffer, k.pacer(ctx))
	if err != nil {
		return err
	}
	*buffer = file.Data
	if found, err := file.Sum(k.pacer(ctx)); err != nil || found != sum {
		return errors.Join(fmt.Errorf("%v does not read back as it was written", file.Info), err)
	}
	return k.propose(ctx, t, file)
}

func (k *Keeper) propose(ctx context.Context, t *entryLog, file segment.File) error {
	if err := k.folder.Keep(file); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sealTime)
	defer cancel()
	t.Seal(ctx, file.Info)
	return nil
}

// remake makes a logged segment. Another version of the compressor gives other bytes, and then
// the logged file is taken, but only if it holds the entries that this server has.
func (k *Keeper) remake(ctx context.Context, state *store.Shard, logged segment.Info) error {
	buffer := k.buffers.get()
	defer k.buffers.put(buffer)
	own, err := state.Rebuild(logged, *buffer, k.pacer(ctx))
	if err != nil {
		return err
	}
	if *buffer = own.Data; own.Info == logged {
		return k.folder.Keep(own)
	}
	file, err := k.Store.Fetch(ctx, logged)
	if err != nil {
		return err
	}
	if sameEntries(own, file) {
		return k.folder.Keep(file)
	}
	k.Log.Error("a sealed segment differs from this server's entries, which it will keep", "segment", logged.Name())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.disputed[logged] = true
	return nil
}

func sameEntries(a, b segment.File) bool {
	unpaced := func(int) error { return nil }
	first, err := a.Sum(unpaced)
	second, failed := b.Sum(unpaced)
	return err == nil && failed == nil && first == second
}

// index makes one index, and reports whether it did. A leader may need other servers' segments for
// a new one, and that must not keep it from sealing. Any replica can make a logged one from its own.
func (k *Keeper) index(ctx context.Context, t *entryLog) (made bool, _ error) {
	list := t.State().History()
	for _, logged := range k.unmadeIndexes(t.shard) {
		if below := list.Below(logged); !k.folder.Has(logged) && len(below) > 0 && !slices.ContainsFunc(below, k.lacks) {
			file, err := k.merge(ctx, list, below)
			if err != nil {
				return false, err
			}
			return true, k.folder.Install(logged, file.Data)
		}
	}
	if k.Clock.Uptime() < t.indexNotBefore {
		return false, nil
	}
	due := list.Unindexed()
	if t.indexNotBefore = 0; len(due) == 0 || !t.MaySeal() {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, retryAfter)
	defer cancel()
	file, err := k.merge(ctx, list, due)
	if err != nil {
		k.Log.Debug("could not index history", "shard", t.shard, "error", err)
		t.indexNotBefore = k.Clock.Uptime() + indexRetryAfter
		return false, nil
	}
	return true, k.propose(ctx, t, file)
}

const indexRetryAfter = time.Minute

func (k *Keeper) lacks(info segment.Info) bool { return !k.folder.Has(info) }

// merge makes the index of some segments, wherever they are. An index among them that is lost is made again too.
func (k *Keeper) merge(ctx context.Context, list segment.List, below []segment.Info) (segment.File, error) {
	if len(below) == 0 {
		return segment.File{}, segment.ErrUnavailable
	}
	files := make([]segment.File, len(below))
	for i, info := range below {
		if list.Expired(info) {
			files[i] = segment.Emptied(info)
			continue
		}
		var err error
		if files[i], err = k.Store.Fetch(ctx, info); err != nil && info.Level > 0 {
			files[i], err = k.merge(ctx, list, list.Below(info))
		}
		if err != nil {
			return segment.File{}, err
		}
		files[i] = files[i].WithoutEntries()
	}
	return segment.Merge(files)
}
