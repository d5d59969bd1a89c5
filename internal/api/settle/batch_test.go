package settle_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// tellingSite settles each commitment once the time that its id gives has passed. Its shard never shows that.
type tellingSite struct{ stuckSite }

func (tellingSite) OnSettled(_, id string, tell reply.Listener) bool {
	after, _ := time.ParseDuration(id)
	time.AfterFunc(after, func() {
		var replies reply.Buffer
		tell.Settled(&tesselv1.Settlement{State: tesselv1.CommitmentState_FULFILLED}, &replies)
		replies.Flush()
	})
	return true
}

type ending struct {
	after time.Duration
	state tesselv1.CommitmentState
}

type endings struct {
	began time.Time
	mu    sync.Mutex
	of    map[int][]ending
}

func (e *endings) Receive(replies []reply.Reply) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range replies {
		e.of[r.Index] = append(e.of[r.Index], ending{time.Since(e.began), r.Receipt.Settlements[0].State})
	}
}

func TestEachWaitOfABatchEndsOnceAtItsOwnTime(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			tasks, random := syncx.NewGroup(), rand.New(rand.NewPCG(seed, 0))
			defer tasks.Stop()
			cut, cutAfter := context.Background(), time.Hour
			if seed%2 == 1 {
				var cancel func()
				cutAfter = 1505 * time.Millisecond
				cut, cancel = context.WithTimeout(cut, cutAfter)
				defer cancel()
			}
			waits := settle.NewWaits(tasks)
			batch, got, want := waits.Batch(cut), &endings{began: time.Now(), of: map[int][]ending{}}, map[int][]ending{}
			for i := range 40 {
				bound := time.Duration(1+i/10%2) * time.Second
				answered, took := time.Duration(random.IntN(150))*10*time.Millisecond, time.Duration(random.IntN(150)*10+1)*time.Millisecond
				held, refused := batch.Hold(tellingSite{}, 1, &tesselv1.SendRequest{Subject: "a/log/1", AwaitSettlementMs: settle.Milliseconds(bound)})
				require.Nil(t, refused)
				time.AfterFunc(answered, func() { held.Answered(&tesselv1.Receipt{Commitments: []string{fmt.Sprint(took)}}, got, i) })
				if want[i] = []ending{{answered + took, tesselv1.CommitmentState_FULFILLED}}; answered+took > min(bound, cutAfter) {
					want[i] = []ending{{max(answered, min(bound, cutAfter)), tesselv1.CommitmentState_OPEN}}
				}
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Equal(t, want, got.of, "seed %d", seed)
			require.Zero(t, waits.Open())
		})
	}
}
