package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

func TestACrowdOfReadersIsServedInTurnOrRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 16_384
		r := newReaders()
		var built, refused atomic.Int64
		page := func(subject string) *pb.Query {
			return &pb.Query{Reader: true, Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: subject}}}
		}
		read := func(q *pb.Query) {
			answer := r.ask(t.Context(), q, func(context.Context, *pb.Query) *pb.Answer {
				built.Add(1)
				time.Sleep(2 * turnWait)
				return new(pb.Answer)
			})
			if answer.GetRefusal().GetCode() == string(refusal.Overloaded) {
				refused.Add(1)
			}
		}
		waits := func(q *pb.Query) bool {
			began := time.Now()
			r.ask(t.Context(), q, func(context.Context, *pb.Query) *pb.Answer { return nil })
			return time.Since(began) > 0
		}
		for range crowd / 2 {
			go read(page("s/log/crowded"))
		}
		synctest.Wait()
		require.False(t, waits(page("s/log/other")), "another subject's reader")
		for i := range crowd / 2 {
			go read(page(fmt.Sprint("s/log/", i)))
		}
		synctest.Wait()
		tail := page("s/log/crowded")
		tail.Reader = false
		require.False(t, waits(tail), "the rest of a load")
		require.False(t, waits(&pb.Query{Reader: true, Query: &pb.Query_Outcome{Outcome: new(tesselv1.GetOutcomeRequest)}}), "a lookup")
		lookup := &pb.Query{Reader: true, Query: &pb.Query_Commitment{Commitment: new(tesselv1.GetCommitmentRequest)}}
		require.False(t, waits(lookup), "a commitment that is at hand")
		long := r.ask(t.Context(), lookup, func(context.Context, *pb.Query) *pb.Answer {
			return shard.Refused(refusal.New(refusal.Unavailable, "far"))
		})
		require.EqualValues(t, refusal.Overloaded, long.GetRefusal().GetCode(), "one that is not")

		synctest.Wait()
		require.EqualValues(t, cap(r.turns), built.Load())
		require.EqualValues(t, crowd-cap(r.turns), refused.Load())
		time.Sleep(turnWait)
		synctest.Wait()
		require.Empty(t, r.lines)
		require.False(t, waits(page("s/log/crowded")))
	})
}
