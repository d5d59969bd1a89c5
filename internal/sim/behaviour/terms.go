package behaviour

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// sequel has the actions that a step with terms owes beside its work.
type sequel struct {
	lift, halt *tessel.ActionType[state, blob]
}

func defineSequel(kind *tessel.Kind[state]) sequel {
	return sequel{tessel.Action[state, blob](kind, "lift", nil), tessel.Action[state, blob](kind, "halt", nil).StartsOffline()}
}

// owe gives each lift a latest start, so that none waits for good behind a doubt. Half have little time.
func (s sequel) owe(d *tessel.Decision, now time.Time, order record.Order, work string) {
	random := rand.New(rand.NewPCG(uint64(order.Step.Subject), uint64(order.Step.Seq)))
	upTo := func(most ...time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(most[random.IntN(len(most))])))
	}
	earliest := now.Add(upTo(time.Millisecond, 3*time.Second))
	s.lift.Owe(d, order.Marshal(), tessel.After(work), tessel.NotBefore(earliest), tessel.NotAfter(earliest.Add(upTo(300*time.Millisecond, 10*time.Second))))
	if d.OnBoard() {
		s.halt.Owe(d, order.Marshal())
	}
}

// A LiftTime gives the time that a lift goes by, from the handler's and from whether its host has a link.
// It is for faults that rightly put the handler's so far ahead that the lift would outlast the run. Nil keeps the handler's.
type LiftTime func(now time.Time, linked bool) time.Time

func (t LiftTime) of(d *tessel.Decision, linked func() bool) time.Time {
	if t == nil {
		return d.Now()
	}
	return t(d.Now(), linked())
}

// timed has the outside system record when a call began, since the network may hold it up for any time.
func timed(system *outside.Client) func(context.Context, outside.Request) error {
	return func(ctx context.Context, request outside.Request) error {
		system.AwaitThaw()
		request.Began = record.TimeOf(time.Now())
		if err := tessel.CheckLease(ctx); err != nil {
			return err
		}
		return system.Do(ctx, request)
	}
}

func asHalt(ask func(context.Context, outside.Request) error) func(context.Context, outside.Request) error {
	return func(ctx context.Context, request outside.Request) error {
		request.Key = record.HaltPrefix + request.Key
		return ask(ctx, request)
	}
}
