package outside

import (
	"errors"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// brake is how a long action hears of its stops.
type brake struct {
	tries   atomic.Uint32
	stopped atomic.Bool
}

// Stop leaves up to four of an action's unanswered. It forgets one that comes before its action, which must then be followed by another.
func (d *desk) Stop(request Request, found *Finding) error {
	order, ok := record.ParseOrder(request.Order)
	_, _, token, err := commitment.ParseToken(request.Token)
	if !ok || err != nil {
		return errors.New("this is not a long action")
	}
	*found = Ran
	if begun, has := d.brakes.Load(request.Key); has {
		if b := begun.(*brake); b.tries.Add(1) <= order.Step.Seq%7%5 {
			*found = Busy
		} else {
			b.stopped.Store(true)
		}
	}
	d.part.Write(&record.Stop{
		At: record.TimeOf(d.clock.Now()), Step: order.Step, Key: request.Key, Commitment: request.Commitment, Released: token.Release.Position, Answered: *found == Ran,
	})
	return nil
}
