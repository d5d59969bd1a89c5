package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestANewSubjectIsLoadedFromMemoryOnceItIsPlaced(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.record(newWriter("site/job/other"), 1, 10)
	fromDisk := r.Query(st.Load(job))
	require.Nil(t, r.loadAbsent(st.Load(job)))

	_, err := r.Authority(job)
	require.NoError(t, err)
	require.True(t, proto.Equal(fromDisk, r.loadAbsent(st.Load(job))))

	r.record(newWriter(job), 2, 10)
	require.Nil(t, r.loadAbsent(st.Load(job)))
	require.Len(t, r.Query(st.Load(job)).GetImage().GetTail(), 2)
}

func TestASubjectThatBeginsDuringItsLookupIsNotKeptAsAbsent(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		for checkpoints := range 3 {
			t.Run(fmt.Sprintf("evicted %v, %d checkpoints", evicted, checkpoints), func(t *testing.T) {
				r, w := open(t, vfs.NewMem()), newWriter(job)
				var seen pinned
				require.NoError(t, r.readWritten(shard.Scope{Subject: job}, func(p pinned) error {
					_, err := shard.Authority(p.tables(), job)
					seen = p
					return err
				}, r.unpin))

				r.record(w, 1, 10)
				if evicted {
					now := r.state.Load()
					d := r.store.diskOf(now)
					require.NoError(t, r.machine.Warm(now.writable(d), job, 0))
					require.NoError(t, d.close())
					r.showWritten(now)
					require.Nil(t, r.CachedAuthority(job))
				}
				for range checkpoints {
					require.NoError(t, r.Flush())
				}
				r.keepAbsence(job, seen)

				require.EqualValues(t, 1, r.position())
				r.record(w, 1, 10)
			})
		}
	}
}
