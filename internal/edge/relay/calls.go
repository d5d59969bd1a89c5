package relay

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/shard"
)

// queryTime outlasts an election, and a follower's wait for an entry.
const queryTime = 5 * time.Second

// caller is the tractor that a call came from.
type caller struct {
	name, subject string
	shard         uint32
	onCredit      bool
}

// serve starts a call. An error ends the link.
func (l *link) serve(call *pb.Call, from caller, answer func(*pb.Down)) error {
	if id, proved := pki.Caller(l.ctx); proved {
		if refused := confine(call, id); refused != nil {
			answer(refuse(call, refused))
			return nil
		}
	}
	age := limits.RequestAge(0, len(call.GetSend().GetData()))
	if call.GetSend() != nil && limits.OlderThan(age, call.HeardMs, limits.Reading(l.Clock.Uptime())) {
		answer(refuse(call, refusal.New(refusal.Unavailable, "the request may have been on its way for over %v", age)))
		return nil
	}
	switch call := call.Call.(type) {
	case *pb.Call_Command:
		return l.command(call.Command, from, answer)
	case *pb.Call_Query:
		l.tasks.Go(func(context.Context) { l.query(call.Query, answer) })
	case *pb.Call_Send:
		done := func(receipt *tesselv1.Receipt) { answer(&pb.Down{Receipt: receipt}) }
		if _, refused := l.shardOf(call.Send.Subject); refused != nil {
			done(refusal.Receipt(refused))
		} else if refused := gateway.CheckSend(call.Send); refused != nil {
			done(refusal.Receipt(refused))
		} else if call.Send.RequestId == "" {
			done(refusal.Receipt(refusal.New(refusal.Invalid, "a forwarded request needs an id")))
		} else {
			call.Send.Caller = gateway.TractorCaller(from.subject)
			l.Site.Send([]*tesselv1.SendRequest{call.Send}, reply.Func(done))
		}
	default:
		return refusal.New(refusal.Invalid, "the call is empty or of an unknown kind")
	}
	return nil
}

func (l *link) command(c *pb.Command, from caller, answer func(*pb.Down)) error {
	var refused *tesselv1.Refusal
	switch inner := c.GetCommand().(type) {
	case *pb.Command_Upload:
		if inner.Upload.GetSubject() != from.subject {
			return refusal.New(refusal.Forbidden, "a tractor uploads only to its own subject")
		}
		refused, inner.Upload.AnchorsTruly = checkSizes(inner.Upload), true
		answer = l.watchUpload(l.showStrays(inner.Upload, from, answer))
	case *pb.Command_Post:
		l.tasks.Go(func(context.Context) { answer(&pb.Down{Result: l.post(c)}) })
		return nil
	case *pb.Command_Confirm, *pb.Command_Fence:
	default:
		// The on-board API forwards what its callers ask for, so this is no fault of the link.
		refused = refusal.New(refusal.Forbidden, "a tractor may not send that command; ask a server")
	}
	l.uploads.pass(c.GetUpload(), func(answered func(*pb.Result)) {
		respond := func(down *pb.Down) {
			answered(down.Result)
			answer(down)
		}
		if refused == nil {
			l.submit(from.shard, c, from.onCredit, respond)
		} else {
			respond(&pb.Down{Result: &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused}})
		}
	})
	return nil
}

// refusedFor is how long refusals must go on to be shown, and how soon each must follow the last. A tractor tries each second.
const refusedFor = 5 * time.Second

// refusals is an unbroken run of them.
type refusals struct {
	reason      string
	first, last time.Duration
}

func (r *refusals) lasting(now time.Duration) (reason string) {
	if r.last-r.first < refusedFor || now-r.last > refusedFor {
		return ""
	}
	return r.reason
}

func (r *refusals) add(reason string, now time.Duration) {
	if r.reason == "" || now-r.last > refusedFor {
		r.first = now
	}
	r.reason, r.last = reason, now
}

func (l *link) watchUpload(answer func(*pb.Down)) func(*pb.Down) {
	return func(down *pb.Down) {
		result, now := down.Result, l.Clock.Uptime()
		l.mu.Lock()
		if result.GetVerdict() == pb.Verdict_ACCEPTED || result.GetListed() || result.GetHeldBack() {
			l.refused = refusals{}
		} else {
			l.refused.add(result.GetRefusal().GetReason(), now)
		}
		l.mu.Unlock()
		answer(down)
	}
}

// post passes on a decision of someone on board, for as long as that caller may be waiting.
func (l *link) post(c *pb.Command) *pb.Result {
	to, refused := l.shardOf(c.GetPost().GetSubject())
	if refused != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused}
	}
	ctx, cancel := context.WithTimeout(l.ctx, queryTime)
	defer cancel()
	result, err := l.Site.Command(ctx, to, c)
	if err != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.From(err)}
	}
	return result
}

func (l *link) submit(to uint32, c *pb.Command, onCredit bool, answer func(*pb.Down)) {
	charged := onCredit && l.budget.spend(&l.account)
	began := time.Now()
	l.Site.Submit(to, c, func(result *pb.Result) {
		l.budget.measure(time.Since(began))
		answer(&pb.Down{Result: result})
		if charged {
			l.budget.repay(&l.account)
		}
	})
}

func (l *link) query(q *pb.Query, answer func(*pb.Down)) {
	ctx, cancel := context.WithTimeout(l.ctx, queryTime)
	defer cancel()
	done, err := l.quota.Load().awaitTurn(ctx, q)
	if err != nil {
		answer(&pb.Down{Answer: shard.Refused(refusal.From(err))})
		return
	}
	defer done()
	answer(&pb.Down{Answer: l.ask(ctx, q)})
}

func (l *link) ask(ctx context.Context, q *pb.Query) *pb.Answer {
	to, refused := l.shardOf(q.Subject())
	if refused != nil {
		return shard.Refused(refused)
	}
	answer, err := l.Site.Query(ctx, to, q)
	if err != nil {
		return shard.Refused(refusal.From(err))
	}
	return l.addKeyRules(l.addFormat(answer))
}
