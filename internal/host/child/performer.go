package child

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// endings leaves any other word as kind.Unknown.
var endings = map[string]kind.Ending{"done": kind.Done, "accepted": kind.Accepted, "failed": kind.Failed, "notSent": kind.NotSent}

const noActionsChild = "the process of the kind's actions is being started again"

// performer implements kind.Performer. It gives no call to a second child.
type performer struct {
	kind              *childKind
	canCheck, canStop bool
}

func (p performer) CanCheck() bool { return p.canCheck }

func (p performer) CanStop() bool { return p.canStop }

func (p performer) Stop(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	return p.call(ctx, opStop, c)
}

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
	app, key := p.kind.app, callKey{op, p.kind.Name(), c.Promise.GetAction(), c.Subject + " " + c.Id}
	count, suspected := app.deadlyCalls.begin(key)
	if time.Now().Before(count.restsUntil) {
		why := fmt.Sprintf("a child of the app died %d times in a row during this call, so it rests until %s", count.deaths, count.restsUntil.UTC().Format(time.RFC3339))
		return kind.Result{Ending: kind.NotSent, Unreadable: true, Reason: why}
	}
	keeper := app.actions
	if suspected || op != opDo && keeper.hasLostChild() {
		keeper = app.suspects()
	}
	child := keeper.await(ctx, time.Now().Add(childWait))
	if child == nil {
		return kind.Result{Ending: kind.NotSent, Reason: noActionsChild}
	}
	return p.callIn(ctx, child, key, c)
}

// callIn relies on a child asking for the lease before it starts an action. Until that is granted, its death proves that nothing was sent.
func (p performer) callIn(ctx context.Context, child *process, key callKey, c *tesselv1.Commitment) kind.Result {
	op, deadly := key.op, &p.kind.app.deadlyCalls
	r := &request{Op: op, Kind: p.kind.Name(), Commitment: owedOf(c)}
	answers, cancelled, ifDead := child.begin(r), ctx.Done(), kind.NotSent
	for {
		select {
		case got := <-answers:
			if !got.WantsLease {
				return deadly.returned(key, child, got.result())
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
			if child.tell(&request{ID: r.ID, Op: opAbort}); op != opDo {
				return kind.Result{Reason: ctx.Err().Error()}
			}
		case <-child.dead:
			if got := lastWords(answers); got != nil {
				return deadly.returned(key, child, got.result())
			}
			deadly.died(key, child)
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
