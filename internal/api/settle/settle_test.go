package settle_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// stuckSite has settled the commitment "settled" with a large answer, and never settles another.
type stuckSite struct{ large []byte }

func (s stuckSite) Query(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	c := &tesselv1.Commitment{State: tesselv1.CommitmentState_OPEN}
	if q.GetCommitment().Id == "settled" {
		c.State = tesselv1.CommitmentState_FULFILLED
		c.Settlement = &tesselv1.Settlement{State: c.State, Data: s.large}
	} else {
		syncx.Sleep(ctx, time.Duration(q.WaitMs)*time.Millisecond)
	}
	return &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: c}}, nil
}

func TestLargeReceiptsThatWaitTakeBoundedMemory(t *testing.T) {
	site := stuckSite{make([]byte, limits.RequestBytes)}
	for name, large := range map[string]*tesselv1.Receipt{
		"replies":     {Status: tesselv1.Status_SAVED, Data: site.large, Commitments: []string{"open"}},
		"settlements": {Status: tesselv1.Status_SAVED, Commitments: []string{"settled", "open"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const sent, room = 1000, 256
				tasks := syncx.NewGroup()
				defer tasks.Stop()
				waits := settle.NewWaits(tasks)
				hold := func(receipt *tesselv1.Receipt, answers chan *tesselv1.Receipt) {
					request := &tesselv1.SendRequest{Subject: "a/log/1", AwaitSettlementMs: 10_000}
					answered, refused := waits.Hold(context.Background(), site, 1, request, func(r *tesselv1.Receipt) { answers <- r })
					require.Nil(t, refused)
					answered(receipt)
					synctest.Wait()
				}
				for range 2 { // The second round finds the room free again.
					answers, small := make(chan *tesselv1.Receipt, sent), make(chan *tesselv1.Receipt, 1)
					for range sent {
						hold(large, answers)
					}
					hold(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Commitments: []string{"open"}}, small)
					time.Sleep(time.Second)
					require.InDelta(t, room-1, sent-len(answers), 1, "receipts that still wait")
					require.Empty(t, small, "a small receipt waits as long as it asked to")
					time.Sleep(10 * time.Second)
					require.Len(t, small, 1)
					for range sent {
						got := <-answers
						require.Len(t, got.Data, len(large.Data))
						require.Len(t, got.Settlements, len(large.Commitments))
						require.Equal(t, tesselv1.CommitmentState_OPEN, got.Settlements[len(got.Settlements)-1].State)
					}
				}
			})
		})
	}
}
