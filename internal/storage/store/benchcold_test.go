//go:build linux

package store

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// BenchmarkColdLoad loads each subject of a shard, as a successor without standbys does. Each tail has about
// 40 entries, scattered over 100 segments. Run it with -benchtime 1x.
func BenchmarkColdLoad(b *testing.B) {
	const subjects, segments, entries, loaders = 8000, 100, 3200, 8
	l := newLoad(b, subjects)
	s := l.shards[0]
	for range segments {
		for range entries / *benchBatch {
			l.apply(0, l.batch(0, "steps", func() int { return l.random.IntN(subjects) }))
		}
		require.NoError(b, s.Flush())
		sealThrough(b, s, s.Count(), func(batch *pb.Batch) { l.apply(0, batch) })
	}
	require.NoError(b, s.Flush())
	require.NoError(b, s.Free())
	require.NoError(b, l.store.Close())
	l.evict()
	s = shardsOf(b, openBench(b, l.dir))[0]
	order := rand.New(rand.NewPCG(1, 2)).Perm(subjects)
	for _, caches := range []string{"uncached", "cached"} {
		start, cpu := time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		var all sync.WaitGroup
		for first := range loaders {
			all.Go(func() {
				for i := first; i < subjects; i += loaders {
					q := st.Load(benchSubject(0, order[i]))
					q.GetLoad().EventsOnly = true
					if got := len(s.Query(q).GetImage().GetTail()); got != int(l.tip(0, order[i]).position) {
						b.Errorf("subject %d has a tail of %d", order[i], got)
					}
				}
			})
		}
		all.Wait()
		b.ReportMetric(float64(time.Since(start).Milliseconds()), caches+"-ms")
		b.ReportMetric(float64((cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpu).Microseconds())/subjects, caches+"-cpu-µs/load")
	}
}
