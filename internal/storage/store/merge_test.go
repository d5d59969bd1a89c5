package store

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// ask saves a step that answers a chosen id.
func (r *rig) ask(w *writer, id int) pb.Verdict {
	before := *w
	verdict := r.Do(st.Batch(0, 0, w.step(nil, &tesselv1.Handled{Id: &tesselv1.RequestID{Name: fmt.Sprint("id-", id)}})), false).Verdict
	if verdict != pb.Verdict_ACCEPTED {
		*w = before
	}
	return verdict
}

// keysIn counts Pebble's keys in one of the shard's areas.
func (r *rig) keysIn(a area) (count int) {
	r.scanKeys(a.of(nil, r.id), (a+1).of(nil, r.id), func([]byte) { count++ })
	return count
}

func TestIDsAreRememberedThroughMergesAndPowerCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkpoints, each = 14, 40
		var crashes []*vfs.MemFS
		var cutting atomic.Bool
		var mu sync.Mutex
		fs, bounds := vfs.NewCrashableMem(), roomy
		bounds.filters = 1400
		r, w := openRig(t, errorfs.Wrap(lockedLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if cutting.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, crash(fs, len(crashes)%3*50))
			}
			return nil
		})), bounds), newWriter(job)
		var merged, handedOver bool
		for round := range checkpoints {
			for id := range each {
				require.Equal(t, pb.Verdict_ACCEPTED, r.ask(w, round*each+id))
			}
			before := r.keysIn(runArea)
			cutting.Store(round == 7 || round == 11)
			require.NoError(t, r.Flush())
			synctest.Wait()
			cutting.Store(false)
			merged = merged || round == 7 && r.keysIn(runArea) < before
			handedOver = handedOver || round == 11 && r.keysIn(runArea) <= before && r.keysIn(rowArea) > 8*each
		}
		require.True(t, merged && handedOver, "the cuts must meet a merge of each sort")
		for id := range checkpoints * each {
			require.Equal(t, pb.Verdict_DUPLICATE, r.ask(w, id))
		}
		want := r.content()
		for _, disk := range crashes {
			survivor := openRig(t, disk, bounds)
			survivor.replay(r.log)
			require.Equal(t, want, survivor.content())
		}
		mark, stream := r.export()
		copied := open(t, vfs.NewMem())
		require.NoError(t, copied.Import(mark, bytes.NewReader(stream)))
		for id := range checkpoints * each {
			require.Equal(t, pb.Verdict_DUPLICATE, copied.ask(w, id))
		}
	})
}

func TestTheRunsOfOldIDsFreeTheirDiskAtOnce(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	for id := range 100 {
		r.ask(w, id)
	}
	require.NoError(t, r.Flush())
	stored := func() uint64 {
		size, err := r.store.db.EstimateDiskUsage(runArea.of(nil, r.id), (runArea+1).of(nil, r.id))
		require.NoError(t, err)
		return size
	}
	require.NotZero(t, stored())
	r.Do(st.Batch(2*uint64(limits.RequestMemory.Milliseconds()), 0, w.step(nil, nil)), false)
	require.NoError(t, r.Flush())
	require.Zero(t, stored())
}

func TestANewIDIsRuledOutFromMemoryAndAKnownOneNever(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	outcome := func(id int) *pb.Query {
		return &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: fmt.Sprint("id-", id)}}}
	}
	r.ask(w, 0)
	require.NoError(t, r.Flush())
	r.ask(w, 1)
	for id := range 2 {
		require.Nil(t, r.outcomeFromMemory(outcome(id)))
		require.EqualValues(t, id+1, r.Query(outcome(id)).GetOutcome().GetReceipt().GetPosition())
	}
	fresh := r.outcomeFromMemory(outcome(2)).GetOutcome()
	require.NotNil(t, fresh)
	require.Nil(t, fresh.Receipt)
}
