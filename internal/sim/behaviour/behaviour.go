// Package behaviour is the kind that every simulated subject has. Its state is
// a count and a running hash of its events, and its latest payloads. It owes
// actions, sends messages and sets timers. Package record says what its entries must hold.
package behaviour

import (
	"context"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const stepCommand = "step"

// Hosted returns the kind, with the state sizes of a plan. Its commitments are carried out on system.
func Hosted(plan *scenario.Plan, system *outside.Client, liftTime LiftTime) (tessel.Hosted, error) {
	return hosted(plan, system, liftTime, func() bool { return true })
}

func hosted(plan *scenario.Plan, system *outside.Client, liftTime LiftTime, linked func() bool) (tessel.Hosted, error) {
	kind := tessel.Define[state](scenario.Kind)
	noted := tessel.Event(kind, "noted", func(s *state, payload blob) {
		id, _ := record.Tag(payload)
		s.add(payload, plan.Setup(id.Subject).State)
	})
	work := tessel.Action[state, blob](kind, "work", nil)
	post, sequel, haul := definePost(kind, noted, plan), defineSequel(kind), defineHaul(kind, plan.Stops)
	tessel.CommandWithReply(kind, stepCommand, func(d *tessel.Decision, s state, c command) (blob, error) {
		tally := s.tally
		for _, payload := range c.payloads {
			noted.Record(d, payload)
			tally.Add(payload)
		}
		var owed string
		switch order := c.order.Marshal; c.owes &^ (withTerms | withHaul) {
		case owesNothing:
		case owesUnderOwnKey:
			owed = work.Owe(d, order(), tessel.Key(c.order.Step.String()))
		default:
			owed = work.Owe(d, order())
		}
		if c.owes&withTerms != 0 {
			sequel.owe(d, liftTime.of(d, linked), c.order, owed)
		}
		if c.owes&withHaul != 0 {
			haul.owe(d, liftTime.of(d, linked), c.order)
		}
		if c.mail != nil {
			post.send(d, c.order.Step, c.mail)
		}
		if plan.Labels {
			relabel(d, c.order.Step)
		}
		return tally.Reply(), nil
	})
	crane := tessel.Performer[blob]{System: "outside", KeyHome: tessel.EachSite, Do: performer(system.Do)}
	lift, halt := tessel.Performer[blob]{System: "outside", KeyHome: tessel.EachSite, Do: performer(timed(system))}, tessel.Performer[blob]{System: "outside", KeyHome: tessel.EachSite, Do: performer(asHalt(system.Do))}
	if plan.CanAsk {
		crane.Check, lift.Check, halt.Check = performer(system.Check), performer(system.Check), performer(asHalt(system.Check))
	}
	hauler := crane
	if plan.Stops {
		hauler.Stop = func(ctx context.Context, call tessel.Call[blob]) error {
			_, err := performer(system.Stop)(ctx, call)
			return err
		}
	}
	bound, err := kind.Bind(work.With(crane), haul.With(hauler), sequel.lift.With(lift), sequel.halt.With(halt))
	if err != nil {
		return tessel.Hosted{}, err
	}
	return bound.Hosted(), nil
}

func performer(ask func(context.Context, outside.Request) error) func(context.Context, tessel.Call[blob]) ([]byte, error) {
	return func(ctx context.Context, call tessel.Call[blob]) ([]byte, error) {
		return nil, ask(ctx, outside.Request{Key: call.IdempotencyKey, Commitment: call.ID, Epoch: call.Epoch, Order: call.Payload, Token: call.Token})
	}
}

// blob is stored as it is.
type blob []byte

func (b blob) MarshalBinary() ([]byte, error) { return b, nil }

// UnmarshalBinary keeps data, which is part of an entry and so never changes.
func (b *blob) UnmarshalBinary(data []byte) error {
	*b = data
	return nil
}
