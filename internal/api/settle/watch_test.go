package settle_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// leader counts its reads of commitments, which are open until it is told otherwise.
type leader struct {
	reads atomic.Int64

	mu      sync.Mutex
	term    uint64
	settled map[string]bool
	hashes  []uint64
}

func (l *leader) settle(id string, inNewTerm bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settled[id], l.hashes = true, append(l.hashes, uint64(subject.HashOf(id)))
	if inNewTerm {
		l.term, l.hashes = l.term+1, nil
	}
}

func (l *leader) read(id string) *tesselv1.Commitment {
	l.reads.Add(1)
	if l.settled[id] {
		return &tesselv1.Commitment{Id: id, State: tesselv1.CommitmentState_FULFILLED, Settlement: &tesselv1.Settlement{State: tesselv1.CommitmentState_FULFILLED}}
	}
	return &tesselv1.Commitment{Id: id, State: tesselv1.CommitmentState_OPEN}
}

func (l *leader) Query(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	syncx.Sleep(ctx, time.Duration(q.WaitMs+1)*time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	return &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: l.read(q.GetCommitment().Id)}}, nil
}

func (l *leader) Settlements(ctx context.Context, _ uint32, ask *pb.WatchSettlements, _ time.Duration) (*pb.Settlements, error) {
	syncx.Sleep(ctx, time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	news := &pb.Settlements{Term: l.term, Through: uint64(len(l.hashes)), Gap: ask.Term != l.term}
	if !news.Gap {
		news.Hashes = l.hashes[ask.After:]
	}
	for _, one := range ask.Look {
		news.Found = append(news.Found, l.read(one.Id))
	}
	return news, nil
}

func TestAsManyRequestsAsMayWaitAreReadOnceUntilTheyAreSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const all = limits.AwaitingRequests
		tasks, site := syncx.NewGroup(), &leader{term: 1, settled: map[string]bool{}}
		defer tasks.Stop()
		waits, answers := settle.NewWaits(tasks), make(chan *tesselv1.Receipt, all)
		hold := func(id string) *tesselv1.Refusal {
			request := &tesselv1.SendRequest{Subject: "a/log/1", AwaitSettlementMs: 10_000}
			answered, refused := waits.Hold(context.Background(), site, 1, request, func(r *tesselv1.Receipt) { answers <- r })
			if refused == nil {
				answered(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Commitments: []string{id}})
			}
			return refused
		}
		for i := range all {
			require.Nil(t, hold(strconv.Itoa(i)))
		}
		require.EqualValues(t, refusal.Overloaded, hold("one more").GetCode())
		time.Sleep(5 * time.Second)
		require.EqualValues(t, all, site.reads.Load())

		for id, inNewTerm := range map[string]bool{"7": false, "8": true} {
			site.settle(id, inNewTerm)
			time.Sleep(time.Second)
			require.Len(t, answers, 1)
			got := <-answers
			require.Equal(t, []string{id}, got.Commitments)
			require.Equal(t, tesselv1.CommitmentState_FULFILLED, got.Settlements[0].State)
		}

		time.Sleep(3*time.Second + 10*time.Millisecond)
		require.Len(t, answers, all-2)
		for range all - 2 {
			require.Equal(t, tesselv1.CommitmentState_OPEN, (<-answers).Settlements[0].State)
		}
		require.Less(t, site.reads.Load(), int64(2*all+1000), "one read each under each leader, and a few at the end")

		require.Nil(t, hold("last"))
		tasks.Stop()
		require.Len(t, answers, 1, "a stop ends the wait")
	})
}

// archivedLeader must fetch each settled commitment from an archive, which is away until back.
type archivedLeader struct {
	*leader
	back time.Time
}

func (l archivedLeader) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	if syncx.Sleep(ctx, time.Until(l.back)); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return l.leader.Query(ctx, shard, q)
}

func (l archivedLeader) Settlements(ctx context.Context, shard uint32, ask *pb.WatchSettlements, wait time.Duration) (*pb.Settlements, error) {
	news, err := l.leader.Settlements(ctx, shard, ask, wait)
	for i, c := range news.Found {
		if c.State.Settled() {
			news.Found[i] = &tesselv1.Commitment{Id: c.Id}
		}
	}
	return news, err
}

func TestWaitsForTheArchiveLastTheirTimeAndNeverSayOpen(t *testing.T) {
	for away, want := range map[time.Duration]*tesselv1.Settlement{
		5 * time.Second: {State: tesselv1.CommitmentState_FULFILLED},
		time.Hour:       settle.Standing(nil),
	} {
		t.Run(away.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const all = 600
				tasks, site := syncx.NewGroup(), archivedLeader{&leader{term: 1, settled: map[string]bool{}}, time.Now().Add(away)}
				defer tasks.Stop()
				waits, answers := settle.NewWaits(tasks), make(chan *tesselv1.Receipt, all)
				for i := range all {
					request := &tesselv1.SendRequest{Subject: "a/log/1", AwaitSettlementMs: 10_000}
					answered, refused := waits.Hold(context.Background(), site, 1, request, func(r *tesselv1.Receipt) { answers <- r })
					require.Nil(t, refused)
					answered(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Commitments: []string{strconv.Itoa(i)}})
				}
				time.Sleep(time.Second)
				for i := range all {
					site.settle(strconv.Itoa(i), false)
				}
				time.Sleep(3 * time.Second)
				require.Equal(t, all, waits.Open(), "waits that have time left")
				time.Sleep(7 * time.Second)
				require.Len(t, answers, all)
				for range all {
					got := (<-answers).Settlements[0]
					require.Equal(t, want.State, got.State)
					require.Equal(t, want.Reason, got.Reason)
				}
			})
		})
	}
}
