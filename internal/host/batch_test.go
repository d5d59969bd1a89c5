package host_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// offered records the replies to one batch, and how long each took.
type offered struct {
	t     testing.TB
	began time.Time

	mu       sync.Mutex
	receipts map[int]*tesselv1.Receipt
	waits    map[int]time.Duration
}

func (n *node) offerBatch(requests ...*tesselv1.SendRequest) *offered {
	o := &offered{t: n.site.t, began: time.Now(), receipts: map[int]*tesselv1.Receipt{}, waits: map[int]time.Duration{}}
	n.Offer(0, requests, o)
	return o
}

func (o *offered) Receive(replies []reply.Reply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range replies {
		assert.NotContains(o.t, o.receipts, r.Index, "a request was answered twice")
		o.receipts[r.Index], o.waits[r.Index] = r.Receipt, time.Since(o.began)
	}
}

func (o *offered) requireSaved(index int, within time.Duration) {
	o.t.Helper()
	o.mu.Lock()
	defer o.mu.Unlock()
	require.Equal(o.t, tesselv1.Status_SAVED, o.receipts[index].GetStatus(), "request %d", index)
	require.LessOrEqual(o.t, o.waits[index], within, "request %d", index)
}

func TestEachRequestOfABatchGetsItsOwnReply(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const held, count = 5, 1000
		a := s.start("a")
		heads := make([]uint64, held)
		for i := range held {
			heads[i] = a.save(fmt.Sprint(box, i), script{}).Position
		}
		var requests []*tesselv1.SendRequest
		for i := range count {
			requests = append(requests, script{Note: "x"}.to(fmt.Sprint(box, i%(held+2))))
		}
		batch := a.offerBatch(requests...)
		synctest.Wait()
		require.Len(t, batch.receipts, count)
		for i, receipt := range batch.receipts {
			if subject := i % (held + 2); subject < held {
				require.Equal(t, heads[subject]+uint64(i/(held+2))+1, receipt.GetPosition(), "request %d", i)
			} else {
				require.Nil(t, receipt, "request %d is for a subject that is not held", i)
			}
		}
	})
}

func TestASlowHandlerHoldsBackNoneOfItsBatch(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const soon = 3 * time.Millisecond
		a := s.start("a")
		for i := range 4 {
			a.save(fmt.Sprint(box, i), script{})
		}
		synctest.Wait()
		to := func(subject int, sleep time.Duration) *tesselv1.SendRequest {
			return script{Sleep: sleep}.to(fmt.Sprint(box, subject))
		}
		first := a.offerBatch(to(0, 0), to(1, time.Second), to(2, 0))
		pass(100 * time.Millisecond)
		first.requireSaved(0, soon)
		first.requireSaved(2, soon)

		// Now nothing waits but the slow handler, and a later batch must still get past it.
		second := a.offerBatch(to(3, 0), script{}.to(other))
		pass(2 * time.Second)
		second.requireSaved(0, soon)
		require.Contains(t, second.waits, 1)
		require.LessOrEqual(t, second.waits[1], soon)
		first.requireSaved(1, time.Second+soon)

		// The slow handler is the last in line, with a step decided before it.
		third := a.offerBatch(to(0, 0), to(1, time.Second))
		pass(2 * time.Second)
		third.requireSaved(0, soon)
	})
}

func TestNoStepWaitsForAKindThatHasBeenSlow(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		slow := script{Sleep: 500 * time.Microsecond}
		var lesson []*tesselv1.SendRequest
		for range 16 {
			lesson = append(lesson, slow.to(other))
		}
		a.save(other, script{})
		a.offerBatch(lesson...)
		pass(time.Second)

		batch := a.offerBatch(script{}.to(box), slow.to(other))
		pass(time.Second)
		batch.requireSaved(0, 0)
	})
}

func TestAClosingHostAnswersEveryOffer(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.answers.shut()
		before := a.offerBatch(script{}.to(box), script{}.to(box))
		synctest.Wait()
		racing := a.offerBatch(script{}.to(box))
		a.Close()
		after := a.offerBatch(script{}.to(box))
		synctest.Wait()
		require.Equal(t, tesselv1.Status_UNKNOWN, before.receipts[0].GetStatus())
		require.Equal(t, tesselv1.Status_UNKNOWN, before.receipts[1].GetStatus())
		require.Len(t, racing.receipts, 1)
		require.Equal(t, map[int]*tesselv1.Receipt{0: nil}, after.receipts)
	})
}

func TestAnActionStartsBeforeTheSlowHandlerBehindIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.answers.shut()
		a.offerBatch(lift.to(box), script{Sleep: 10 * time.Millisecond}.to(box))
		pass(5 * time.Millisecond)
		// The release's result and the next request now wait for the same turn.
		a.answers.open()
		a.offerBatch(script{Sleep: time.Second}.to(box))
		pass(10 * time.Millisecond)
		require.EqualValues(t, 1, s.crane.tries.Load())
		pass(time.Second)
	})
}

func TestTheLeasesOfABatchCountFromBeforeItsProposal(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.save(other, script{})
		a.answers.shut()
		a.offerBatch(script{}.to(box), lift.to(box), lift.to(other))
		pass(lease)
		s.fence(a, false)
		a.answers.open()
		pass(time.Millisecond)
		require.Zero(t, s.crane.tries.Load())
	})
}
