package host_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host"
)

// leading is replicas on a server that leads the shard.
type leading struct {
	replicas
	memory  valve
	batches atomic.Int64
}

func (l *leading) AnswersAtHand(ctx context.Context, _ uint32, queries []*pb.Query) []*pb.Answer {
	l.batches.Add(1)
	l.memory.pass(ctx)
	return l.site.shard.AnswersAtHand(queries)
}

type receipts []pending

func (r *receipts) Receive(replies []reply.Reply) {
	for _, one := range replies {
		(*r)[one.Index] <- one.Receipt
	}
}

func TestAShardsResentRequestsAreTakenUpInAFewBatches(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const subjects, behind, repeated, unknown = 200, 0, 1, 200
		id := func(n int) string { return fmt.Sprint("s/k/", n) }
		request := func(n int, sequence uint64) *tesselv1.SendRequest {
			req := script{Note: "n"}.named(id(n), fmt.Sprint("caller-", n))
			req.Sequence = sequence
			return req
		}
		own := &leading{replicas: replicas{site: s}}
		b := s.start("b", func(c *host.Config) { c.Replicas = own })
		a := s.start("a")
		s.setFollowing(b)
		pass(time.Minute) // A young host that has no disk tries each state's encoder first.
		for n := range subjects {
			require.Equal(t, tesselv1.Status_SAVED, a.send(request(n, 1)).Status)
		}
		a.note(id(behind), 0)
		s.setFollowing()
		a.note(id(behind), 1)
		a.send(request(repeated, 2))
		s.fence(a, true)

		var alone atomic.Int64
		b.setRewrite(func(_ *pb.Query, answer *pb.Answer) *pb.Answer {
			alone.Add(1)
			return answer
		})
		var resent []*tesselv1.SendRequest
		var answers receipts
		for sequence := range uint64(2) {
			for n := range subjects + 1 {
				resent, answers = append(resent, request(n, sequence+2)), append(answers, make(pending, 1))
				resent[len(resent)-1].Retry = sequence == 0
			}
		}
		own.memory.shut()
		b.Place(0, resent, &answers)
		synctest.Wait()
		own.memory.open()

		for n := range subjects + 1 {
			first, second := answers[n].wait(t), answers[subjects+1+n].wait(t)
			events := map[int]int{behind: 1, unknown: -1}[n] + 2
			require.Equal(t, first.Position+1, second.Position)
			require.Equal(t, strconv.Itoa(events), string(second.Data), id(n))
		}
		require.Len(t, s.notes(id(repeated)), 3)
		require.EqualValues(t, subjects, b.Stats().WarmLoads)
		require.LessOrEqual(t, own.batches.Load(), int64(8))
		require.Less(t, alone.Load(), int64(subjects/4), "few of the 402 loads and lookups need queries of their own")
	})
}
