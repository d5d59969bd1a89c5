package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) slips() int { return len(r.state.Load().slips) }

// fileSlips writes a checkpoint after each change, until one files the slips.
func (r *rig) fileSlips(change func()) {
	for require.NoError(r, r.Flush()); r.slips() > 0; {
		change()
		require.NoError(r, r.Flush())
	}
}

func TestSlipsAreFiledOnceTheyHaveGatheredAndLeaveNoFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r, w := open(t, fs), newWriter(job)
	for round := 1; round <= 2*(mostSlips+1); round++ {
		r.record(w, 2, 1)
		require.NoError(t, r.Flush())
		for _, r := range []*rig{r, open(t, crash(fs, 0))} {
			require.Equal(t, round%(mostSlips+1), r.slips())
			require.Len(t, r.files(), 1+min(1, r.slips()))
			require.Len(t, r.journal(job, 0, 0), 2*round)
		}
	}
}

// filingsAmong counts the filings in checkpoints that each amend 50 of some subjects.
func filingsAmong(t *testing.T, subjects int) (filings int) {
	r := openRig(t, vfs.NewMem(), bounds{recent: recentBytes, cache: cacheBytes, entryLogFile: 1 << 20, slipFile: 1 << 20})
	writers := make([]*writer, subjects)
	for i := range writers {
		writers[i] = newWriter(fmt.Sprint("site/job/", i))
		r.record(writers[i], 1, 1)
	}
	for round := range 60 {
		for i := range 50 {
			r.record(writers[(50*round+i)%subjects], 1, 1)
		}
		require.NoError(t, r.Flush())
		if r.slips() == 0 {
			filings++
		}
	}
	return filings
}

func TestMoreSubjectsAreFiledLessOften(t *testing.T) {
	few, many := filingsAmong(t, 50), filingsAmong(t, 500)
	require.Positive(t, many)
	require.Greater(t, few, 7*many)
}

func TestAFilingRewritesAllHeadsOnlyIfItsSlipsAreLarge(t *testing.T) {
	const subjects = 3000
	fs := vfs.NewCrashableMem()
	r, writers := open(t, fs), make([]*writer, subjects)
	for i := range writers {
		writers[i] = newWriter(fmt.Sprint("site/job/", i))
		r.record(writers[i], 1, 1)
	}
	r.fileSlips(func() { r.record(writers[0], 1, 1) })
	random := rand.New(rand.NewPCG(1, 2))
	ingested := func() uint64 { return r.store.db.Metrics().Total().TableBytesIngested }
	for _, amended := range []int{1, 30} {
		change := func() {
			for range amended {
				r.record(writers[random.IntN(subjects)], 1, 1)
			}
		}
		for range mostSlips {
			change()
			require.NoError(t, r.Flush())
		}
		before := ingested()
		r.fileSlips(change)
		require.Equal(t, amended > 1, ingested()-before > uint64(subjects*hashBytes))
		survivor := open(t, crash(fs, 0))
		for _, w := range writers {
			require.Equal(t, w.hash[:], survivor.Query(st.Load(w.subject)).GetImage().GetHash())
			require.Len(t, survivor.journal(w.subject, 0, 0), int(w.position))
		}
	}
}

func TestAReaderMayFindTheDatabaseAheadOfItsSlips(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	for range mostSlips {
		r.record(w, 2, 1)
		require.NoError(t, r.Flush())
	}
	r.record(w, 1, 1)
	want := r.Query(st.Load(job)).String()
	// This is a checkpoint up to the moment before the shard's state is replaced.
	last, _, _ := r.freeze()
	_, left, err := r.save(last)
	require.NoError(t, err)
	require.Empty(t, left)
	require.Equal(t, mostSlips, r.slips())
	require.Equal(t, want, r.Query(st.Load(job)).String())
}

func TestHeadsCanBeReadThroughoutAFiling(t *testing.T) {
	r, busy := openRig(t, vfs.NewMem(), bounds{recent: recentBytes, entryLogFile: 1 << 20, slipFile: 1 << 20}), make([]*writer, 30)
	for i := range busy {
		busy[i] = newWriter(fmt.Sprint(job, i))
	}
	r.record(newWriter(job), 1, 1)
	var readers sync.WaitGroup
	var stop atomic.Bool
	for range 2 {
		readers.Go(func() {
			for !stop.Load() && assert.EqualValues(t, 1, r.position()) {
				runtime.Gosched()
			}
		})
	}
	for range 100 {
		// These take so much of the slip that all heads are rewritten.
		for _, w := range busy {
			r.record(w, 1, 1)
		}
		require.NoError(t, r.Flush())
	}
	stop.Store(true)
	readers.Wait()
}

// The moment in which Pebble can show neither version of a key makes no call that a test could stop it in.
// So this looks just after it, when Pebble removes the draft.
func TestReadersKeepTheOldDatabaseUntilACheckpointIsIn(t *testing.T) {
	var r *rig
	looks := 0
	r = open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpRemove || !strings.Contains(op.Path, draftsDir) || r == nil {
			return nil
		}
		now, d, err := r.pin()
		require.NoError(t, err)
		value, found, err := d.find(markArea.of(nil, shardID))
		assert.NoError(t, err)
		assert.True(t, !found && r.Durable() == 0 || bytes.Equal(value, r.saved.encode()), "after %d checkpoints", r.Durable())
		looks++
		return r.unpin(now, d, nil)
	})))
	w := newWriter(job)
	for range mostSlips + 1 {
		r.record(w, 1, 1)
		require.NoError(t, r.Flush())
	}
	require.Greater(t, looks, mostSlips)
}

func TestADamagedSlipFailsTheStore(t *testing.T) {
	fatals := make(chan error, 1)
	store, err := Open(Config{Dir: dir, Site: "site", Fatal: func(err error) { fatals <- err }, FS: damaged(t, slipsDir, ".tape", func(fs vfs.FS, path string) {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 40_000)
		require.NoError(t, errors.Join(err, file.Close()))
	})})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Shard(shardID)
	require.ErrorIs(t, err, shard.ErrDamaged)
	require.True(t, Damaged(<-fatals))
}
