package child

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A commitment whose calls were under way at sharedDeaths in a row gets a child of its own, so that it puts no other in doubt.
const sharedDeaths = 2

// commitmentKey names a commitment on a host.
type commitmentKey struct{ subject, id string }

// endings leaves any other word as kind.Unknown.
var endings = map[string]kind.Ending{"done": kind.Done, "accepted": kind.Accepted, "failed": kind.Failed, "notSent": kind.NotSent}

// performer implements kind.Performer. It gives no call to a second child.
type performer struct {
	kind     *childKind
	canCheck bool
}

func (p performer) CanCheck() bool { return p.canCheck }

func (p performer) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	return p.call(ctx, opDo, c)
}

func (p performer) Check(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if !p.canCheck {
		return kind.Result{Reason: "the action has no check"}
	}
	result := p.call(ctx, opCheck, c)
	if result.Ending == kind.NotSent { // It is the question that was not sent.
		result.Ending = kind.Unknown
	}
	return result
}

func (p performer) call(ctx context.Context, op operation, c *tesselv1.Commitment) kind.Result {
	app, key := p.kind.app, commitmentKey{c.Subject, c.Id}
	deaths, _ := app.deaths.get(key)
	child, done := app.actor(ctx, deaths >= sharedDeaths)
	defer done()
	if child == nil {
		return kind.Result{Ending: kind.NotSent, Reason: "the process of the kind's actions is being started again"}
	}
	result := p.callIn(ctx, child, op, c)
	if child.isDead() {
		app.deaths.put(key, deaths+1)
	} else if deaths > 0 && result.Ending != kind.NotSent {
		app.deaths.forget(key)
	}
	return result
}

// actor returns a child for one action or check, or nil if none comes in time.
func (a *App) actor(ctx context.Context, alone bool) (_ *process, done func()) {
	if !alone {
		return a.actions.await(ctx, time.Now().Add(childWait)), func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, childWait)
	defer cancel()
	select {
	case a.actingAlone <- struct{}{}:
	case <-ctx.Done():
		return nil, func() {}
	}
	child, err := a.spawn(a.actions.role, longPatience)
	return child, func() {
		if err == nil {
			if child.isDead() && a.tasks.Context().Err() == nil {
				a.noteDeath(a.actions.role, child)
			}
			child.close()
		}
		<-a.actingAlone
	}
}

// callIn relies on a child asking for the lease before it starts an action. Until that is granted, its death proves that nothing was sent.
func (p performer) callIn(ctx context.Context, child *process, op operation, c *tesselv1.Commitment) kind.Result {
	r := &request{Op: op, Kind: p.kind.Name(), Commitment: owedOf(c)}
	answers, cancelled, ifDead := child.begin(r), ctx.Done(), kind.NotSent
	for {
		select {
		case got := <-answers:
			if !got.WantsLease {
				return got.result()
			}
			lease := &request{ID: r.ID, Op: opLease}
			if err := cmp.Or(kind.CheckLease(ctx), ctx.Err()); err != nil {
				lease.Denied = err.Error()
			} else {
				ifDead = kind.Unknown
			}
			child.tell(lease)
		case <-cancelled:
			cancelled = nil
			// An action counts as under way for as long as the child may be at it.
			if child.tell(&request{ID: r.ID, Op: opAbort}); op == opCheck {
				return kind.Result{Reason: ctx.Err().Error()}
			}
		case <-child.dead:
			if got := lastWords(answers); got != nil {
				return got.result()
			}
			return kind.Result{Ending: ifDead, Reason: refusal.Clip("the process of the kind's actions " + child.cause.Error())}
		}
	}
}

func (a *answer) result() kind.Result {
	r := cmp.Or(a.Result, &result{Reason: "the app gave no result"})
	return kind.Result{
		Ending: endings[r.Ending], Reason: refusal.Clip(r.Reason), Data: []byte(r.Answer),
		RetryAfter: time.Duration(r.RetryAfterMS) * time.Millisecond, Unreadable: r.Unreadable,
	}
}
