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

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A shard's leader makes a segment from its entry log, and logs its hash. The other replicas then make the
// same file from their own entry logs, which costs the network nothing and compares every byte of history once.

const (
	// A busy shard soon writes a checkpoint by itself. After this long sealing asks for one, or at once if the shard is idle.
	checkpointPatience = 15 * time.Second
	// sealTime bounds the wait for a proposed seal, and retryAfter follows a failure.
	sealTime   = 2 * time.Second
	retryAfter = 5 * time.Second

	// Sealing gives way to callers, down to a little more than the entry logs have grown by over intakeMemory.
	// So it falls behind in a burst, but not for good.
	intakeMemory  = 30 * time.Second
	leastSealRate = 4 << 20
	// overIntake also allows for reading back what this server leads.
	overIntake = 2
	// mostSealers is how many shards are sealed at once, when one core cannot keep up.
	mostSealers = 4
)

// entryLog is what sealing remembers of one replica.
type entryLog struct {
	*replica.Replica
	shard uint32
	// seen is how the shard stood when it last had no work, and mark its last log entry at the last look.
	seen standing
	mark uint64
	// end is how many bytes had reached the entry log, and grown how many more than at the look before.
	end, grown int64
	// waitingSince is when it began to need a checkpoint.
	waitingSince time.Duration
	// unsealedSince is when it was first seen to have entries past sealed.
	unsealedSince time.Duration
	sealed        uint64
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
	entryLogs := map[uint32]*entryLog{}
	var intake float64
	for last, behind := k.Clock.Uptime(), false; ctx.Err() == nil; {
		k.sealing.bound(leastSealRate+overIntake*intake, mostRate)
		var sealers errgroup.Group
		if sealers.SetLimit(1); behind {
			sealers.SetLimit(min(max(threads.Most()/2, 1), mostSealers))
		}
		began := k.Clock.Uptime()
		var sealed atomic.Bool
		for shard := range shards(k.Map()) {
			r := k.Replicas.Get(shard)
			if r == nil {
				delete(entryLogs, shard)
				continue
			}
			if entryLogs[shard] == nil || entryLogs[shard].Replica != r {
				entryLogs[shard] = &entryLog{Replica: r, shard: shard, end: -1}
			}
			if t := entryLogs[shard]; k.stirred(t) {
				sealers.Go(func() error {
					if k.tend(ctx, t) {
						sealed.Store(true)
					}
					return nil
				})
			}
		}
		_ = sealers.Wait() // None fails.
		if behind = k.Clock.Uptime()-began > 2*lookEvery; !sealed.Load() {
			syncx.Sleep(ctx, lookEvery)
		}
		now := k.Clock.Uptime()
		intake *= math.Exp(-(now - last).Seconds() / intakeMemory.Seconds())
		for _, t := range entryLogs {
			intake, t.grown = intake+float64(t.grown)/intakeMemory.Seconds(), 0
		}
		last = now
	}
}

func (k *Keeper) standing(t *entryLog) standing {
	return standing{t.State().Durable(), k.folder.Losses(), len(t.State().Segments()), k.folder.Count(t.shard), t.MaySeal()}
}

func (k *Keeper) stirred(t *entryLog) bool {
	return k.Clock.Uptime() >= t.notBefore && (k.standing(t) != t.seen || t.State().Unsaved() >= k.Store.SegmentBytes() || k.overdue(t))
}

// tend makes one segment if one is due, and reports whether it did.
func (k *Keeper) tend(ctx context.Context, t *entryLog) bool {
	before := k.standing(t)
	t.seen = standing{}
	made, err := k.step(ctx, t)
	switch {
	case err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed):
		k.Log.Warn("could not seal history", "shard", t.shard, "error", err)
		t.notBefore = k.Clock.Uptime() + retryAfter
	case err == nil && !made && t.waitingSince == 0 && t.indexNotBefore == 0:
		t.seen = before
	}
	return made && err == nil
}

func (k *Keeper) step(ctx context.Context, t *entryLog) (made bool, _ error) {
	state := t.State()
	backlog, err := state.Backlog()
	if err != nil {
		return false, err
	}
	if t.end >= 0 && backlog.End > t.end {
		// A copy moves the end too.
		t.grown += min(backlog.End-t.end, backlog.Bytes)
	}
	if t.end = backlog.End; backlog.Freeable {
		return true, state.Free()
	}
	next, lacking := k.unmade(state)
	if err := k.checkpoint(t, backlog.FreeableLater || lacking && next.Through > backlog.Taped); err != nil || k.Full() {
		return false, err
	}
	if lacking && next.Through <= backlog.Taped {
		return true, k.remake(ctx, state, next)
	}
	if indexed, err := k.index(ctx, t); indexed || err != nil {
		return indexed, err
	}
	if backlog.Due == 0 && k.overdue(t) {
		if err := state.Flush(); err != nil {
			return false, err
		}
		if backlog, err = state.Backlog(); err != nil {
			return false, err
		}
		if backlog.Due == 0 && backlog.Taped > state.History().Through(0) {
			backlog.Due = backlog.Taped
		}
	}
	if !t.MaySeal() || backlog.Due == 0 {
		return false, nil
	}
	return true, k.sealNext(ctx, t, backlog.Due)
}

// checkpoint writes one if sealing has waited long enough for it.
func (k *Keeper) checkpoint(t *entryLog, needed bool) error {
	state, now := t.State(), k.Clock.Uptime()
	idle := t.mark == state.Count()
	if t.mark = state.Count(); !needed {
		t.waitingSince = 0
	} else if t.waitingSince == 0 {
		t.waitingSince = now
	}
	if needed && (idle && now-t.waitingSince >= lookEvery || now-t.waitingSince >= checkpointPatience) || state.Unsaved() >= k.Store.SegmentBytes() {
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

// buffers keep a busy server's files from the collector, and are given up by an idle one.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// build lends use the file that it makes.
func (k *Keeper) build(ctx context.Context, state *store.Shard, after, through uint64, use func(segment.File, segment.Sum) error) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	file, sum, err := state.Build(after, through, *buffer, k.pacer(ctx))
	if err != nil {
		return err
	}
	*buffer = file.Data
	return use(file, sum)
}

// sealNext reads the file back before it is logged, which also checks the entries' chains.
func (k *Keeper) sealNext(ctx context.Context, t *entryLog, through uint64) error {
	return k.build(ctx, t.State(), t.State().History().Through(0), through, func(file segment.File, sum segment.Sum) error {
		if found, err := file.Sum(k.pacer(ctx)); err != nil || found != sum {
			return errors.Join(fmt.Errorf("%v does not read back as it was written", file.Info), err)
		}
		return k.propose(ctx, t, file)
	})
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
	return k.build(ctx, state, logged.After, logged.Through, func(own segment.File, sum segment.Sum) error {
		if own.Info == logged {
			return k.folder.Keep(own)
		}
		file, err := k.Store.Fetch(ctx, logged)
		if err != nil {
			return err
		}
		if found, err := file.Sum(func(int) error { return nil }); err == nil && found == sum {
			return k.folder.Keep(file)
		}
		k.Log.Error("a sealed segment differs from this server's entries, which it will keep", "segment", logged.Name())
		k.mu.Lock()
		defer k.mu.Unlock()
		k.disputed[logged] = true
		return nil
	})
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
