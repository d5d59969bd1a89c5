package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// twins does everything on a second shard too, which often writes checkpoints and has next to no cache.
type twins struct {
	*rig
	twin   *rig
	random *rand.Rand
}

func (w twins) Do(batch *pb.Batch, repeat bool) *pb.Result {
	if w.random.IntN(15) == 0 {
		// The flush goes on during the next batches. The store's Close waits for it, and reports a failure.
		go func() { _ = w.twin.Flush() }()
	}
	result := w.rig.Do(batch, repeat)
	require.Equal(w, result.String(), w.twin.Do(batch, repeat).String())
	return result
}

func (w twins) Query(q *pb.Query) *pb.Answer {
	answer := w.rig.Query(q)
	require.Equal(w, answer.String(), w.twin.Query(q).String())
	return answer
}

func (w twins) Outgoing(after *pb.OutboxItems, limit int) ([]*pb.OutboxItems, error) {
	return same(w, func(r *rig) ([]*pb.OutboxItems, error) { return r.Outgoing(after, limit) })
}

func (w twins) Pending(after string, limit int) ([]string, error) {
	return same(w, func(r *rig) ([]string, error) { return r.Pending(after, limit) })
}

func same[T any](w twins, ask func(*rig) (T, error)) (T, error) {
	answer, err := ask(w.rig)
	require.Equal(w, fmt.Sprintln(answer, err), fmt.Sprintln(ask(w.twin)))
	return answer, err
}

func TestCheckpointsNeverChangeAnAnswer(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pair := twins{open(t, vfs.NewMem()), openRig(t, vfs.NewMem(), tight), rand.New(rand.NewPCG(seed, 0))}
			world := st.NewWorld(t, pair, seed)
			world.Run(400)
			world.Drain()
			pair.twin.requireSame(pair.rig)
		})
	}
}

func (r *rig) journal(subject string, after uint64, limit uint32) []*tesselv1.JournalEntry {
	return r.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: subject, After: after, Limit: limit})).GetJournal().GetEntries()
}

func TestAJournalReadsTheSameFromEveryPosition(t *testing.T) {
	r, random := open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	writers, hashes := []*writer{newWriter(job), newWriter(job + "0")}, map[string][]chain.Hash{}
	for round := range 4 * stretchChunks {
		require.NoError(t, r.Flush())
		for _, w := range writers {
			steps := random.IntN(4)
			if round%stretchChunks == stretchChunks-1 {
				steps = 300
			}
			for range steps {
				r.record(w, 1, random.IntN(500))
				hashes[w.subject] = append(hashes[w.subject], w.hash)
			}
		}
	}
	for subject, want := range hashes {
		require.Len(t, r.journal(subject, 0, 0), len(want))
		for after := range want {
			entries := r.journal(subject, uint64(after), 3)
			require.Len(t, entries, min(3, len(want)-after))
			for i, entry := range entries {
				require.Equal(t, want[after+i][:], entry.Hash)
			}
		}
	}
}

// passed is how many dead rows a search for outgoing queues steps over.
func (r *rig) passed() int {
	now, d, err := r.pin()
	require.NoError(r, err)
	tables := now.active.Over(now.frozen.Over(d))
	_, err = shard.Outgoing(tables, nil, 10)
	require.NoError(r, err)
	require.NoError(r, r.unpin(now, d, nil))
	return tables.Passed()
}

func TestScansDoNotSlowWithTraffic(t *testing.T) {
	const queues = 1000
	onDisk := roomy
	onDisk.smallTable = 0
	r, w := openRig(t, vfs.NewMem(), onDisk), newWriter(job)
	r.record(w, 1, 1)
	send := func(to int) {
		require.Same(t, pb.Accepted, r.Do(st.Batch(0, 0, w.write(&tesselv1.Entry{Messages: []*tesselv1.Message{{To: fmt.Sprint("site/job/", to)}}})), false))
	}
	deliver := func() {
		fronts, err := r.Outgoing(nil, 1)
		require.NoError(t, err)
		r.Do(st.Batch(0, 0, st.Delivered(r.Do(st.Batch(0, 0, st.Deliver(fronts[0])), false).Delivered)), false)
		require.Less(t, r.passed(), 50)
	}
	for i := range queues {
		send(i % 100)
		deliver()
	}
	require.NoError(t, r.Flush())
	require.Zero(t, r.passed(), "rows that came and went left a trace")
	for i := range queues {
		send(i)
	}
	require.NoError(t, r.Flush())
	for range queues {
		deliver()
	}
	require.NoError(t, r.Flush())
	r.passed()
	require.Zero(t, r.passed())
}

func TestAQueueIsReadFromMemoryWhileItIsShort(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 1, 1)
	// fronts counts the queues that are not empty, and says whether that read the database.
	fronts := func() (int, bool) {
		require.NoError(t, r.Flush())
		d := r.store.diskOf(r.state.Load())
		found, err := shard.Outgoing(d, nil, 10_000)
		require.NoError(t, errors.Join(err, d.close()))
		return len(found), d.points != nil
	}
	for _, queues := range []int{3, 2000, 1000, 3} {
		for count, _ := fronts(); count < queues; count++ {
			r.Do(st.Batch(0, 0, w.write(&tesselv1.Entry{Messages: []*tesselv1.Message{{To: fmt.Sprint("site/job/", count)}}})), false)
		}
		all, err := r.Outgoing(nil, 10_000)
		require.NoError(t, err)
		for _, front := range all[queues:] {
			r.Do(st.Batch(0, 0, st.Delivered(r.Do(st.Batch(0, 0, st.Deliver(front)), false).Delivered)), false)
		}
		count, read := fronts()
		require.Equal(t, queues, count)
		require.Equal(t, queues > 3, read, queues)
	}
}

func TestACommitmentThatIsOpenAtACheckpointIsStillReadFromMemory(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	state := func(id string) (tesselv1.CommitmentState, bool) {
		require.NoError(t, r.Flush())
		q := &pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: job, Id: id}}}
		return r.Query(q).GetCommitment().GetState(), recall(r.Shard, func(m *shard.Machine) *pb.Answer { return m.CachedQuery(q) }).GetCommitment() != nil
	}
	for _, id := range []string{"b", "c", "a"} {
		r.Do(st.Batch(0, 0, w.write(&tesselv1.Entry{Commitments: []*st.Change{st.Open(id, new(tesselv1.Promise)), st.Release(id)}})), false)
	}
	for _, id := range []string{"a", "b", "c"} {
		got, fromMemory := state(id)
		require.Equal(t, tesselv1.CommitmentState_OPEN, got)
		require.True(t, fromMemory)
	}
	r.Do(st.Batch(0, 0, w.write(&tesselv1.Entry{Commitments: []*st.Change{st.Settle("a", tesselv1.CommitmentState_FULFILLED, tesselv1.Basis_REPORT)}})), false)
	got, _ := state("a")
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, got)
}

func TestOldRequestIDsLeaveTheDisk(t *testing.T) {
	r, w, day := open(t, vfs.NewMem()), newWriter(job), uint64(limits.RequestMemory.Milliseconds())
	for clock := uint64(0); clock <= 6*day; clock += day {
		r.Do(st.Batch(clock, 0, w.step(nil, &tesselv1.Handled{Id: &tesselv1.RequestID{Name: fmt.Sprint(clock)}})), false)
		if clock == day {
			require.NoError(t, r.Flush())
		}
	}
	var requests []string
	for _, key := range r.rowKeys() {
		if key[0] == 'r' {
			requests = append(requests, key)
		}
	}
	require.Len(t, requests, 2)
	require.True(t, strings.HasSuffix(requests[0], fmt.Sprint(5*day)))
}

func TestASlowDiskHoldsUpApplyOnlyOnceMemoryIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A table takes its memory in blocks.
		const entries, size, block = 300, 10_000, 64 << 10
		stalled := make(chan struct{})
		resume := sync.OnceFunc(func() { close(stalled) })
		defer resume()
		r := openRig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".tape") {
				<-stalled
			}
			return nil
		})), tight)
		var done atomic.Bool
		go func() {
			r.record(newWriter(job), entries, size)
			done.Store(true)
		}()
		synctest.Wait()
		full, held, applied := tight.recent*3/2, r.store.memory.held.Load(), int64(r.position())
		require.Greater(t, held, full)
		require.LessOrEqual(t, held, full+block+size)
		require.LessOrEqual(t, applied*size, held)
		require.GreaterOrEqual(t, applied, (held/block-2)*(block/size)+2, "only the last blocks of the frozen and the active table have room")
		require.Len(t, r.journal(job, 0, 0), int(r.position()))
		require.Zero(t, r.Durable())
		resume()
		synctest.Wait()
		require.True(t, done.Load())
		require.LessOrEqual(t, r.store.memory.held.Load(), tight.recent)
		require.Greater(t, r.Durable(), uint64(entries*3/4))
	})
}
