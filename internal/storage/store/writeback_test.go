package store

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// Each step opens a commitment and moves a lane on, so a journal's length says what the deferred rows must hold.
func TestReadersFindDeferredRowsWhileStepsAndCheckpointsGoOn(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	var saved atomic.Uint64
	step := func() {
		n := w.position + 1
		assert.Same(t, pb.Accepted, r.Do(st.Batch(0, 0, w.write(&tesselv1.Entry{
			Request:     &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: n}},
			Commitments: []*st.Change{st.Open(fmt.Sprint("c", n), &tesselv1.Promise{Action: "act", Key: fmt.Sprint("k", n)})},
		})), false))
		saved.Store(n)
	}
	step()
	var readers sync.WaitGroup
	var stop atomic.Bool
	for _, sound := range []func(least uint64) bool{
		func(least uint64) bool {
			d := r.Query(&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: job}}}).GetDescription()
			return assert.GreaterOrEqual(t, d.GetPosition(), least) && assert.Len(t, d.Owes, int(d.Position)) && assert.Len(t, d.Undelivered, int(d.Position))
		},
		func(least uint64) bool {
			o := r.Query(&pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: "lane", Sequence: least}}}).GetOutcome()
			return assert.True(t, o.GetSuperseded() || o.GetReceipt().GetPosition() == least, "%d: %v", least, o)
		},
		func(least uint64) bool {
			listed := r.Query(st.Commitments(new(tesselv1.ListCommitmentsRequest))).GetCommitments().GetCommitments()
			return assert.GreaterOrEqual(t, uint64(len(listed)), least)
		},
		func(uint64) bool { return assert.NoError(t, r.Flush()) },
	} {
		readers.Go(func() {
			for sound(saved.Load()) && !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	for range 89 {
		step()
		runtime.Gosched()
	}
	stop.Store(true)
	readers.Wait()
}
