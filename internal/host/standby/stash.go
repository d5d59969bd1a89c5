package standby

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// A server writes down the small states that it has to encode anyway, and its next process starts with them as standbys.
// The shard checks those like any other, so one that is old or from another history costs only time. See journal/standbys-on-disk.md.

const (
	// A state over stashedStateBytes takes longer to restore than to read from the store.
	stashedStateBytes = 4 << 10
	// Up to stashBytes are written each stashEvery.
	stashBytes, stashEvery = 8 << 20, time.Second
	// recallFor bounds the restoring of standbys at a start, since commands wait meanwhile.
	recallFor = 4 * time.Second
	// For catchUpFor from then, more commands may wait, and no kind is charged: the replicas are replaying their logs.
	catchUpFor = 5 * time.Second
)

// stash has one shard's records that are not yet written.
type stash struct {
	mu             sync.Mutex
	records, state []byte
}

// stashedNumbers begin a record's state. An Image with the snapshot and the forms follows.
type stashedNumbers struct{ unixTime, entries, bytes, first, last, snapshotBytes int64 }

func (n *stashedNumbers) each() [6]*int64 {
	return [...]*int64{&n.unixTime, &n.entries, &n.bytes, &n.first, &n.last, &n.snapshotBytes}
}

// Stash takes a view's snapshot, which may be nil.
func (t *Shard) Stash(id string, view *decide.View, of *decide.Tail, snapshot *tesselv1.Snapshot) {
	set, s := t.set, &t.stash
	now := set.stashedAt.Load()
	if now == 0 || snapshot == nil || len(snapshot.Data) > stashedStateBytes || !view.Whole() || of.PassedOver {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.records) > stashBytes/len(set.shards) {
		return
	}
	state, numbers := s.state[:0], stashedNumbers{now, int64(of.Entries), int64(of.Bytes), of.First, of.Last, int64(of.SnapshotBytes)}
	for _, number := range numbers.each() {
		state = binary.AppendVarint(state, *number)
	}
	image := pb.Image{Snapshot: snapshot, Forms: view.Forms()}
	size := image.SizeVT()
	s.state = slices.Grow(state, size)[:len(state)+size]
	if _, err := image.MarshalToSizedBufferVT(s.state); err == nil {
		s.records = warmfile.Append(s.records, id, s.state)
	}
}

// unstash hides a subject's earlier records behind one with no state.
func (t *Shard) unstash(id string) {
	s := &t.stash
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.set.stashedAt.Load() != 0 && len(s.records) <= stashBytes/len(t.set.shards) {
		s.records = warmfile.Append(s.records, id, nil)
	}
}

// writeStashes has a goroutine of its own, so that a stalled disk holds nothing else up.
func (set *Set) writeStashes(files *warmfile.Folder) {
	var records []byte
	for set.stashedAt.Store(set.Clock.Now().Unix()); syncx.Sleep(set.Ctx, stashEvery); set.stashedAt.Store(set.Clock.Now().Unix()) {
		for shard, t := range set.shards {
			threads.GiveWay(set.Ctx)
			t.stash.mu.Lock()
			records, t.stash.records = t.stash.records, records[:0]
			t.stash.mu.Unlock()
			if len(records) > 0 && set.Ctx.Err() == nil {
				files.Add(shard, records)
			}
		}
		files.Purge(func(r warmfile.Record) int64 {
			unixTime, _ := binary.Varint(r.State)
			return unixTime
		})
	}
}

// recall makes standbys of what earlier processes wrote, the newest first. Each shard gets its part of the time.
func (f *follower) recall(ctx context.Context, files *warmfile.Folder) {
	set, left := f.set, 0
	trust, err := files.Distrust()
	if err != nil {
		set.Log.Warn("the stored standbys are passed over", "error", err)
		return
	}
	var hung <-chan struct{}
	defer func() {
		if hung == nil {
			trust()
			return
		}
		set.Log.Error("a stored standby is still being decoded, so its code may hang", "after", crashguard.HungAfter)
		// It may yet end the process.
		set.Goroutines.Go(func() {
			if base.Await(ctx, hung); hasEnded(hung) {
				trust()
			}
		})
	}()
	byShard := make([][]warmfile.Record, len(set.shards))
	onAllCores(len(byShard), func(shard int) { byShard[shard] = files.Read(shard) })
	for _, records := range byShard {
		left += len(records)
	}
	if left == 0 {
		return
	}
	began := time.Now()
	f.mu.Lock()
	f.catchesUpUntil = began.Add(catchUpFor)
	f.mu.Unlock()
	f.mark.Do(func() {
		for shard, records := range byShard {
			until := time.Now().Add((recallFor - time.Since(began)) * time.Duration(len(records)) / time.Duration(max(left, 1)))
			left -= len(records)
			if !f.mark.TurnTo(uint32(shard), f.now) {
				continue
			}
			chunks := slices.Collect(slices.Chunk(records, fetchedAtOnce))
			restore := func(i int) {
				if ctx.Err() == nil && !time.Now().After(until) {
					set.shards[shard].recall(chunks[i])
				}
			}
			if hung = f.awaitDecoders(uint32(shard), func() { onAllCores(len(chunks), restore) }); hung != nil {
				return
			}
		}
	})
	set.Log.Debug("restored standbys", "standbys", set.Len(), "took", time.Since(began))
}

// onAllCores does some jobs, about in their order.
func onAllCores(jobs int, do func(job int)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(jobs, threads.Most()) {
		workers.Go(func() {
			for n := taken.Add(1); n <= int64(jobs); n = taken.Add(1) {
				do(int(n - 1))
			}
		})
	}
	workers.Wait()
}

func (t *Shard) recall(records []warmfile.Record) {
	set := t.set
	now, uptime := set.Clock.Now(), set.Clock.Uptime()
	for _, record := range records {
		id := string(record.Subject)
		k := set.kindOf(id)
		numbers, image := decodeStashed(record.State)
		age := max(now.Sub(time.Unix(numbers.unixTime, 0)), 0)
		if k != nil && image.GetSnapshot() != nil && age < set.Memory.Idle && set.hasRoomFor(k) && !set.guard.Blamed(id) {
			t.restoreStandby(k, id, numbers, image, uptime-age)
		}
	}
}

func (t *Shard) restoreStandby(k *followedKind, id string, n stashedNumbers, image *pb.Image, steppedAt time.Duration) {
	s := t.add(k, id)
	if s == nil {
		return
	}
	defer t.Release(s)
	s.View, s.steppedAt = newStandbyView(k, id, image), steppedAt
	s.Tail = decide.Tail{
		Entries: int(n.entries), Events: int(n.entries), Bytes: int(n.bytes), First: n.first, Last: n.last,
		SnapshotBytes: int(n.snapshotBytes), StateBytes: len(image.Snapshot.Data), Sized: true,
	}
}

// decodeStashed returns no image if it fails.
func decodeStashed(state []byte) (numbers stashedNumbers, _ *pb.Image) {
	for _, number := range numbers.each() {
		var n int
		if *number, n = binary.Varint(state); n <= 0 {
			return numbers, nil
		}
		state = state[n:]
	}
	image := new(pb.Image)
	if image.UnmarshalVT(state) != nil {
		return numbers, nil
	}
	return numbers, image
}
