package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// unhurried has small files and few slips, but writes only when it is told to.
var unhurried = bounds{recent: recentBytes, cache: 1000, slips: 2000, filters: 1000, entryLogFile: 10_000, slipFile: 10_000, smallTable: 150}

func (r *rig) entryLogBytes() (bytes int64) {
	for name, size := range r.files() {
		if strings.HasPrefix(name, entryLogsDir) {
			bytes += size
		}
	}
	return bytes
}

func TestEntriesThatAreSealedInMemoryNeverReachTheEntryLog(t *testing.T) {
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 10, 1000)
	sealThrough(t, r.Shard, 9, r.logged)
	require.True(t, r.HasSealedInMemory())
	require.NoError(t, r.Flush())
	require.EqualValues(t, 9, r.Freed())
	require.InDelta(t, 1000, r.entryLogBytes(), 200)

	follower.replay(r.log)
	require.False(t, follower.HasSealedInMemory(), "it has no file yet")
	require.NoError(t, follower.Flush())
	require.Zero(t, follower.Freed())
	follower.requireSame(r)
}

// Seals, checkpoints, copies and power cuts fall anywhere on one replica, while it is read. The other keeps every entry.
func TestJournalsAndFeedsAreTheSameWhereverSealsAndCheckpointsFall(t *testing.T) {
	for seed := range uint64(3) {
		m := &feedModel{random: rand.New(rand.NewPCG(seed, 9)), counts: []int{0}}
		for i := range 20 {
			m.writers = append(m.writers, newWriter(fmt.Sprint("site/job/", i)))
		}
		disk := vfs.NewCrashableMem()
		r, whole, skips := openRig(t, disk, unhurried), open(t, vfs.NewMem()), 0
		for range 60 {
			m.grow()
			r.replay(m.log)
			if m.random.IntN(2) == 0 {
				sealThrough(t, r.Shard, r.Count()-m.random.Uint64N(min(r.Count(), 20)+1), func(batch *pb.Batch) {
					m.log, m.counts = append(m.log, batch), append(m.counts, len(m.entries))
					r.replay(m.log)
				})
			}
			switch m.random.IntN(8) {
			case 0:
				disk = crash(disk, 50)
				r = openRig(t, disk, unhurried)
			case 1:
				mark, content := r.export()
				require.NoError(t, r.Import(mark, bytes.NewReader(content)))
			case 2:
				require.NoError(t, r.Free())
			case 3, 4, 5:
				if r.HasSealedInMemory() {
					skips++
				}
				flushed := make(chan error, 1)
				go func() { flushed <- r.Flush() }()
				for len(flushed) == 0 {
					m.check(r, max(len(m.entries)-40, 0), math.MaxInt)
				}
				require.NoError(t, <-flushed)
			}
			m.check(r, len(m.entries)-m.random.IntN(min(len(m.entries), 100)+1), math.MaxInt)
		}
		require.Greater(t, skips, 5)
		r.replay(m.log)
		whole.replay(m.log)
		m.check(r, 0, math.MaxInt)
		whole.requireSame(r)
		for _, info := range r.Segments() {
			require.Equal(t, info, makeSegment(t, whole.Shard, info, belowOf(r.History(), info)))
		}
	}
}

func TestACrashAtAnyWriteOfSealingFromMemoryLosesNothing(t *testing.T) {
	var crashes []*vfs.MemFS
	var running atomic.Bool
	var mu sync.Mutex
	fs := vfs.NewCrashableMem()
	r := openRig(t, errorfs.Wrap(lockedLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if running.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, crash(fs, len(crashes)%3*50))
		}
		return nil
	})), unhurried)
	running.Store(true)
	w := newWriter(job)
	for range 2 {
		r.record(w, 8, 2500)
		sealThrough(t, r.Shard, r.Count()-5, r.logged)
		require.NoError(t, r.Flush())
		require.Equal(t, r.Count()-5, r.Freed())
	}
	mu.Lock()
	running.Store(false)
	mu.Unlock()
	require.Greater(t, len(crashes), 50)
	for _, disk := range crashes {
		survivor := openRig(t, disk, unhurried)
		survivor.replay(r.log)
		survivor.requireSame(r)
	}
}

func TestACheckpointWaitsForASealButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := roomy
		b.recent = 4 << 20
		r, w := openRig(t, vfs.NewMem(), b), newWriter(job)
		r.store.config.SegmentBytes = 512 << 10
		due := r.store.AwaitSeals()
		r.record(w, 20, 60_000)
		synctest.Wait()
		require.Zero(t, r.Durable())
		require.True(t, r.WantsSeal())
		require.Len(t, due, 1)

		r.record(w, 6, 60_000)
		synctest.Wait()
		require.Positive(t, r.Durable())
		backlog, err := r.Backlog()
		require.NoError(t, err)
		require.Positive(t, backlog.Due)
		makeSegment(t, r.Shard, segment.Info{Through: backlog.Due}, nil)
	})
}
