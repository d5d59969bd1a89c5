package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const (
	benchShards = 24
	benchLanes  = 4096
	benchBatch  = 100
	// benchRound is how many batches are made at a time, off the clock.
	benchRound = 1000
)

// load makes steps with 200 random bytes each, for subjects spread evenly over shards.
type load struct {
	shards  []*Shard
	writers []*writer
	random  *rand.ChaCha8
	id      func(step uint64) *tesselv1.RequestID
	steps   uint64
}

// batch holds steps for subjects of one shard, which next picks by their place in it.
func (l *load) batch(shard int, next func(count int) int) []*pb.Batch {
	commands, data := make([]*pb.Command, benchBatch), make([]byte, 200)
	for i := range commands {
		l.steps++
		_, _ = l.random.Read(data)
		w := l.writers[next(len(l.writers)/benchShards)*benchShards+shard]
		commands[i] = w.step(data, &tesselv1.Handled{Id: l.id(l.steps), Digest: l.random.Uint64(), Command: "move"})
	}
	return []*pb.Batch{st.Batch(0, 0, commands...)}
}

func (l *load) apply(b *testing.B, shard int, batches []*pb.Batch) {
	applied, err := l.shards[shard].Apply(batches, Mark{Index: l.steps})
	if err != nil || len(applied.Appended) != benchBatch {
		b.Fatalf("%d steps were saved: %v", len(applied.Appended), err)
	}
}

// BenchmarkApply times one step, on one goroutine, with flushes and compactions behind it.
func BenchmarkApply(b *testing.B) {
	lane := func(step uint64) *tesselv1.RequestID {
		return &tesselv1.RequestID{Name: fmt.Sprintf("lane-%016x", step%benchLanes), Sequence: step}
	}
	chosen := func(step uint64) *tesselv1.RequestID {
		return &tesselv1.RequestID{Name: fmt.Sprintf("%016x", step*0x9e3779b97f4a7c15)}
	}
	b.Run("no ids", func(b *testing.B) { benchApply(b, 200_000, func(uint64) *tesselv1.RequestID { return nil }) })
	b.Run("lanes", func(b *testing.B) { benchApply(b, 200_000, lane) })
	b.Run("chosen ids", func(b *testing.B) { benchApply(b, 200_000, chosen) })
	b.Run("2M subjects", func(b *testing.B) { benchApply(b, 2_000_000, lane) })
}

func benchApply(b *testing.B, subjects int, id func(uint64) *tesselv1.RequestID) {
	l := newLoad(b, subjects, id)
	random := rand.New(l.random)
	b.ReportAllocs()
	b.ResetTimer()
	for left := (b.N + benchBatch - 1) / benchBatch; left > 0; left -= benchRound {
		b.StopTimer()
		round := make([][]*pb.Batch, min(left, benchRound))
		for i := range round {
			round[i] = l.batch(i%benchShards, random.IntN)
		}
		b.StartTimer()
		for i, batches := range round {
			l.apply(b, i%benchShards, batches)
		}
	}
	b.StopTimer()
	l.writers = nil
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "steps/s")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}

// newLoad opens a store on disk in which every subject exists.
func newLoad(b *testing.B, subjects int, id func(uint64) *tesselv1.RequestID) *load {
	store, err := Open(Config{FS: vfs.Default, Dir: b.TempDir(), Site: "site"})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	l := &load{random: rand.NewChaCha8([32]byte{}), id: id}
	for i := range subjects {
		l.writers = append(l.writers, newWriter(fmt.Sprint("site/container/K-", i)))
	}
	for i := range uint32(benchShards) {
		opened, err := store.Shard(i)
		require.NoError(b, err)
		l.shards = append(l.shards, opened)
	}
	for shard := range benchShards {
		for made := 0; made < subjects/benchShards; {
			l.apply(b, shard, l.batch(shard, func(count int) int { made++; return made % count }))
		}
	}
	return l
}
