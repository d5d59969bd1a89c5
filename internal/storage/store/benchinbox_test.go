package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// BenchmarkATimerIsSetFiredReadAndTaken is what a leader's store does for one timer.
func BenchmarkATimerIsSetFiredReadAndTaken(b *testing.B) {
	r, writers := open(b, vfs.NewMem()), make([]*writer, 2000)
	for i := range writers {
		writers[i] = newWriter(fmt.Sprint("site/job/", i))
		r.record(writers[i], 1, 10)
	}
	require.NoError(b, r.Flush())
	for n := int64(1); b.Loop(); n++ {
		w := writers[n*7%int64(len(writers))]
		set := &tesselv1.Timer{Name: "due", Command: "do", Due: &timestamppb.Timestamp{Seconds: n}}
		r.Do(st.Batch(0, n*1000-1, w.write(&tesselv1.Entry{Timers: []*tesselv1.Timer{set}})), false)
		r.Do(st.Batch(0, n*1000, st.Fence(2, true)), false)
		items := r.Query(&pb.Query{Query: &pb.Query_Inbox{Inbox: &pb.ReadInbox{Subject: w.subject}}}).GetInbox().GetItems()
		require.Len(b, items, 1)
		require.Same(b, pb.Accepted, r.Do(st.Batch(0, n*1000, w.write(&tesselv1.Entry{Takes: items[0].Sequence})), false))
	}
}
