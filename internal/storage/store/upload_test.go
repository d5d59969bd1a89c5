package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// Its receipt may be in another subject's journal, which only some replicas can read.
func TestAnUploadOfAKnownRequestIsJudgedWithoutItsReceipt(t *testing.T) {
	for _, first := range []string{job, "site/job/other"} {
		t.Run(first, func(t *testing.T) {
			l, whole := &leader{rig: open(t, vfs.NewMem())}, open(t, vfs.NewMem())
			writers := map[string]*writer{job: newWriter(job), first: newWriter(first)}
			handled := &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: 1}, Digest: 7}
			l.record(writers[job], 1, 10)
			l.record(writers[first], 3, 10)
			require.Same(t, pb.Accepted, l.Do(st.Batch(0, 0, writers[first].step(nil, handled)), false))
			l.sealAll()

			w := writers[job]
			previous := w.hash
			batch := upload(previous, []*pb.Command{w.step(nil, handled), w.step(nil, nil)}, nil)
			result := l.rig.Do(batch, false)
			whole.replay(l.log)
			whole.requireSame(l.rig)
			require.Empty(t, result.Lacks)
			require.Equal(t, pb.Verdict_DUPLICATE, result.Verdict)
		})
	}
}
