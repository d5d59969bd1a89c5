package executor_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// departed is a subject that has gone to another host since it joined the queue.
type departed struct {
	place   int
	permits executor.Permits
	offer   executor.Offer
	called  chan<- *departed
}

func (d *departed) Offer(offer executor.Offer) {
	d.offer = offer
	d.called <- d
}

func (*departed) MayWait(int) bool { return true }

// Each offer out of turn has cost a search of the whole queue.
func TestAQueueOfSubjectsThatHaveLeftIsSeldomSearchedForAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subjects = 2000
		h := newHost(t, newTarget(3, always(hangs)), kind.Limits{})
		h.owe(3, 1)
		h.owed.Wait()
		called := make(chan *departed, subjects)
		for place := range subjects {
			d := &departed{place: place, called: called}
			_, taken := d.permits.Take(h.pool, d, &tesselv1.Commitment{OpenedAt: 1, Promise: &tesselv1.Promise{Action: "lift"}}, 0)
			require.False(t, taken)
			time.Sleep(time.Microsecond)
		}
		first, outOfTurn := 0, 0
		for range subjects {
			d := <-called
			if d.place == first {
				first++
			} else {
				outOfTurn++
			}
			d.permits.Accept(d.offer)
			d.permits.EndTurn()
		}
		require.Positive(t, outOfTurn)
		require.Less(t, outOfTurn, 20)
	})
}
