//go:build linux

package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// BenchmarkAge gives one replica -subjects new subjects with random names. It prints the CPU for one in each
// tenth of the run, and after the first and last tenths the CPU to restore one. Run it with -benchtime 1x.
func BenchmarkAge(b *testing.B) {
	go gctune.Tune(b.Context())
	store, random := openBench(b, b.TempDir()), rand.New(rand.NewPCG(1, 2))
	shards, commands, made := shardsOf(b, store), make([]*pb.Command, *benchBatch), 0
	report := func(what string, in *Store, count int, work func()) {
		before := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		work()
		each := int(cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-before) / count
		fmt.Fprintf(b.Output(), "%d subjects, %d MiB: %s takes %d ns\n", made, in.db.Metrics().Total().TablesSize>>20, what, each)
	}
	for tenth := 1; tenth <= 10; tenth++ {
		report("making one", store, *benchSubjects/10, func() {
			for ; made < *benchSubjects/10*tenth; made += len(commands) {
				for i := range commands {
					commands[i] = newWriter(fmt.Sprintf("site/job/%x%x", random.Uint64(), random.Uint32())).step(nil, nil)
				}
				_, err := shards[made/len(commands)%benchShards].Apply([]*pb.Batch{st.Batch(0, 0, commands...)}, markAt(made+1))
				require.NoError(b, err)
			}
		})
		if tenth == 1 || tenth == 10 {
			target := openBench(b, b.TempDir())
			copies := shardsOf(b, target)
			for _, s := range shards {
				require.NoError(b, s.Flush())
			}
			report("copying one", target, made, func() {
				for i, s := range shards {
					mark, stream, err := s.Export()
					require.NoError(b, err)
					require.NoError(b, copies[i].Import(mark, stream))
					require.NoError(b, stream.Close())
				}
			})
			report("checking one", target, made, func() {
				for _, s := range copies {
					require.NoError(b, s.Inspect(func(r shard.Reader) error { return shard.Census(r, &pb.BackupSummary{Verified: true}, b.Context().Err) }))
				}
			})
		}
	}
}
