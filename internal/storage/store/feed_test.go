package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
)

// fed is an entry as a feed gives it.
type fed struct {
	subject  string
	position uint64
	hash     chain.Hash
	checksum uint32
}

func (r *rig) feed(after uint64, limit int) (entries []fed, count uint64) {
	count, err := r.Feed(after, func(subject []byte, link shard.Link) bool {
		entries = append(entries, fed{string(subject), link.Position, link.Hash, chain.Checksum(link.Entry)})
		return len(entries) < limit
	})
	require.NoError(r, err)
	return entries, count
}

// feedModel writes a log, and knows what its feed must be.
type feedModel struct {
	random  *rand.Rand
	writers []*writer
	log     []*pb.Batch
	entries []fed
	// counts has the number of entries after each batch.
	counts []int
}

// grow adds a batch. Some of its steps are sent twice, and must come once.
func (m *feedModel) grow() {
	var commands []*pb.Command
	steps := m.random.IntN(30)
	if m.random.IntN(25) == 0 {
		steps = entrylog.OrderEntries + m.random.IntN(3) - 1
	}
	for range steps {
		w, size := m.writers[m.random.IntN(1+m.random.IntN(len(m.writers)))], m.random.IntN(200)
		if m.random.IntN(500) == 0 {
			size = 100_000
		}
		step := w.step(make([]byte, size), nil)
		m.entries = append(m.entries, fed{w.subject, w.position, w.hash, chain.Checksum(step.GetStep().Entry)})
		if commands = append(commands, step); m.random.IntN(10) == 0 {
			commands = append(commands, step)
		}
	}
	m.log, m.counts = append(m.log, st.Batch(0, 0, commands...)), append(m.counts, len(m.entries))
}

func (m *feedModel) check(r *rig, after, limit int) {
	want := m.entries[:m.counts[r.Mark().Index]]
	got, count := r.feed(uint64(after), limit)
	require.EqualValues(r, len(want), count)
	require.Equal(r, count, r.Count())
	want = want[min(after, len(want)):]
	require.Equal(r, append([]fed(nil), want[:min(limit, len(want))]...), got, "after %d", after)
}

func TestEveryReplicaFeedsTheSameEntriesFromEveryNumber(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &feedModel{random: rand.New(rand.NewPCG(seed, 7)), counts: []int{0}}
			for i := range 40 {
				m.writers = append(m.writers, newWriter(fmt.Sprint("site/job/", i)))
			}
			disks, sizes := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}, []bounds{roomy, tight}
			replicas := []*rig{openRig(t, disks[0], sizes[0]), openRig(t, disks[1], sizes[1])}
			for range 150 {
				m.grow()
				i := m.random.IntN(2)
				r := replicas[i]
				switch m.random.IntN(16) {
				case 0:
					require.NoError(t, r.Flush())
				case 1, 2:
					// The checkpoint is written during the next reads. The store's Close waits for it, and reports a failure.
					go func() { _ = r.Flush() }()
				case 3:
					disks[i] = fault.CrashClone(disks[i], vfs.CrashCloneCfg{})
					replicas[i] = openRig(t, disks[i], sizes[i])
				case 4:
					mark, content := replicas[1-i].export()
					require.NoError(t, r.Import(mark, bytes.NewReader(content)))
				default:
					r.replay(m.log)
				}
				m.check(replicas[i], m.random.IntN(len(m.entries)+2), 1+m.random.IntN(300))
				m.check(replicas[i], max(0, int(replicas[i].Count())-m.random.IntN(100)), 200)
			}
			for _, r := range replicas {
				r.replay(m.log)
				m.check(r, 0, math.MaxInt)
				m.check(r, math.MaxInt, 1)
			}
		})
	}
}

func TestAFeedNeverSkipsAMissingRowOfItsIndex(t *testing.T) {
	for lost := range uint64(3) {
		r, w := open(t, vfs.NewMem()), newWriter(job)
		for range 3 {
			r.record(w, 5, 10)
			require.NoError(t, r.Flush())
		}
		d := r.store.newDraft()
		d.delete(orderKey(shardID, 5*(lost+1)))
		require.NoError(t, d.ingest(pebble.KeyRange{}))
		_, err := r.Feed(5*lost, func([]byte, shard.Link) bool { return true })
		require.ErrorIs(t, err, shard.ErrDamaged)
		require.ErrorIs(t, <-r.fatals, shard.ErrDamaged)
	}
}
