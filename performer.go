package tessel

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Performer carries out an action. Its functions run concurrently, and should
// return when ctx ends. An answer is saved with the settlement.
type Performer[A any] struct {
	// System or Address says which outside system it calls. A release records that, and no other system may close its key or is sent a repeat.
	// With neither, only the process that made a call can do those, so a doubt after a crash ends only if the work is found done.
	//
	// System is the id that the outside system states itself, as a label: see [Call.System]. It holds wherever that is reached.
	// If it states none, set Address to the URL or other text from which Do and Check take where they go. Only its hash is saved.
	System, Address string
	// KeyHome says whose each [Key] is: that of the one site which it names, or [EachSite]'s own. A cluster of several sites takes no Key without it.
	KeyHome string
	// Do starts the action. A nil error fulfils the commitment, [Failed]
	// cancels it, [NotSent] or [TryLater] has it tried again, and [Accepted] awaits a report. Any other error
	// leaves it in doubt. Do is then called for it again only after proof that
	// it never ran, or if the action is declared Deduplicated or Harmless.
	// Its ctx ends when it returns. Call an HTTP service with [Post], or through [Transport].
	Do func(ctx context.Context, call Call[A]) (answer []byte, err error)
	// Check asks the outside system about a commitment in doubt. A nil error
	// fulfils it. [Failed] says that it never ran, and is right only if the outside
	// system will refuse the key from now on, since a frozen host may yet send. The
	// commitment then goes on under a fresh key, or is cancelled if it has a [Key].
	// [Accepted] says that the work is under way. Any other error decides nothing. Check may be nil.
	Check func(ctx context.Context, call Call[A]) (answer []byte, err error)
	// Stop tells the outside system to give up the work of an action that is declared [ActionType.ReportsWithin], once that is cancelled
	// and is accepted or in doubt. It must stop only the work that has the call's Token or IdempotencyKey, since it may come late, or twice.
	// A nil error says that it was heard, and [Failed] that the work cannot be stopped. After any other error it is called again.
	// It settles nothing: the outside system reports how the work has ended. It waits for no other call, and its ctx ends after 10 s. Stop may be nil.
	Stop func(ctx context.Context, call Call[A]) error
	// A host makes 16 calls at once to each [Destination], or MinCalls if that is more. It doubles that while they take
	// under 1.5 s on average, and adds 16 whenever none has ended for a second. MaxCalls caps them, and its checks likewise. Either may be 0.
	MinCalls, MaxCalls int
	// LongestCall is how long a sound Do can take. The status names one that takes longer, and nothing ends it. 0 means 2 minutes.
	LongestCall time.Duration
}

// EachSite is the KeyHome of an action whose keys mean different work in each site, as each terminal's move numbers do.
const EachSite = kind.EachSite

func (p Performer[A]) system() kind.System {
	return kind.System{Name: p.System, KeyHome: p.KeyHome, Call: kind.PerformerAddress(p.Address)}
}

// Call is what a performer is given.
type Call[A any] struct {
	Owed[A]
	Subject string
	// IdempotencyKey names the action to the outside system, in every site. Give it
	// this and not the ID, since a commitment whose key was closed goes on under a fresh one.
	IdempotencyKey string
	// Epoch is that of the incarnation which the action was released to. An
	// outside system can refuse a call below the subject's highest epoch so far.
	Epoch uint64
	// System is the performer's. Name it in each request, so that any other system refuses that, and believe no check's answer that does not state it.
	System string
	// Token is what the outside system reports with. It is empty unless the action was declared [ActionType.ReportsWithin] when it started.
	Token string
	// Trace is that of the request which led to the commitment, or nil. [Post] and [Transport] pass it on, unless they are given a header traceparent.
	Trace *Trace
}

// Accepted is returned for an action that is declared [ActionType.ReportsWithin], once the outside system has taken the work on, and has the call's Token.
// The commitment stays open, through any failover, until the report comes. Wrap it to say more.
var Accepted error = &classified{ending: kind.Accepted, cause: errors.New("the outside system has accepted the work")}

// Failed marks an error as proof that the action had no effect, and never will.
func Failed(err error) error { return &classified{ending: kind.Failed, cause: err} }

// NotSent marks an error as proof that nothing left this host, such as a
// refused connection. A timeout is no such proof.
func NotSent(err error) error { return &classified{ending: kind.NotSent, cause: err} }

// TryLater marks an error as the outside system's word that it did nothing, and
// may do it later. This host makes no call to the action's [Destination] for wait, which may be 0.
func TryLater(err error, wait time.Duration) error {
	return &classified{ending: kind.NotSent, cause: err, wait: wait}
}

// CheckLease returns nil if this host may still start the action whose Do was given ctx. The
// host checks that before it calls Do, and so do [Post] and [Transport] once they have connected. A Do that sends by other
// means should check just before it sends, and return any error as it is. That has the action tried again, or cancelled if
// someone has asked for that. If Do has passed a check or made an HTTP request before, the error leaves it in doubt instead.
func CheckLease(ctx context.Context) error {
	if err := kind.CheckLease(ctx); err != nil {
		return &classified{ending: kind.NotSent, cause: err, partial: true}
	}
	noteSend(ctx)
	return nil
}

type classified struct {
	ending kind.Ending
	cause  error
	wait   time.Duration
	// refused is as in kind.Result.
	refused bool
	// A partial one speaks only for one request or look at the lease, which counts for so many of its call's sends.
	partial bool
	sends   int32
	// uncounted means that its request lacked the call's context, as others then may have.
	uncounted bool
}

func (c *classified) Error() string { return fmt.Sprint(c.cause) }
func (c *classified) Unwrap() error { return c.cause }

// markOf does not look inside joined errors, as errors.As would: that one
// part was not sent says nothing of the others.
func markOf(err error) *classified {
	for ; err != nil; err = errors.Unwrap(err) {
		if marked, ok := err.(*classified); ok { //nolint:errorlint // see above
			return marked
		}
	}
	return nil
}

func classify(answer []byte, err error) kind.Result {
	if err == nil {
		return kind.Result{Ending: kind.Done, Data: answer}
	}
	result := kind.Result{Reason: refusal.Clip(err.Error()), Data: answer}
	if marked := markOf(err); marked != nil {
		result.Ending, result.RetryAfter, result.Refused = marked.ending, marked.wait, marked.refused
	}
	return result
}

// boundPerformer is a Performer as hosts call it.
type boundPerformer[A any] struct {
	performer Performer[A]
	decode    func(*Commitment) (Owed[A], error)
}

func (b boundPerformer[A]) call(c *Commitment) (Call[A], error) {
	owed, err := b.decode(c)
	return Call[A]{
		Owed: owed, Subject: c.Subject, IdempotencyKey: c.IdempotencyKey, Epoch: c.Release.GetEpoch(), Token: commitment.TokenOf(c),
		System: b.performer.System, Trace: c.Promise.GetTrace().CloneVT(),
	}, err
}

func (b boundPerformer[A]) Do(ctx context.Context, c *Commitment) kind.Result {
	call, err := b.call(c)
	if err != nil {
		return kind.Result{Ending: kind.NotSent, Reason: refusal.Clip(err.Error()), Unreadable: true}
	}
	doing := &callContext{Context: withTrace(ctx, c), once: c.Promise.GetRepeat() == tesselv1.Repeat_NEVER}
	defer doing.end(context.Canceled)
	answer, err := b.performer.Do(doing, call)
	doing.end(context.Canceled) // Only then is it known what was sent.
	result := classify(answer, err)
	if result.Ending == kind.Accepted && call.Token == "" {
		result.Reason = "its performer returned Accepted, but the action is not declared ReportsWithin"
	}
	if result.Ending == kind.Done || result.Ending == kind.Accepted {
		return result
	}
	if why := doing.doubts(markOf(err)); why != nil {
		return kind.Result{Reason: refusal.Clip(why.Error() + ": " + result.Reason), RetryAfter: result.RetryAfter}
	}
	return result
}

func (b boundPerformer[A]) CanCheck() bool { return b.performer.Check != nil }

func (b boundPerformer[A]) Check(ctx context.Context, c *Commitment) kind.Result {
	if b.performer.Check == nil {
		return kind.Result{Reason: "the action has no check"}
	}
	call, err := b.call(c)
	if err != nil {
		return classify(nil, err)
	}
	result := classify(b.performer.Check(withTrace(ctx, c), call))
	if result.Ending == kind.NotSent {
		// It is the question that was not sent, not the action.
		result.Ending = kind.Unknown
	}
	return result
}

func (b boundPerformer[A]) CanStop() bool { return b.performer.Stop != nil }

func (b boundPerformer[A]) Stop(ctx context.Context, c *Commitment) kind.Result {
	call, err := b.call(c)
	if err == nil {
		err = b.performer.Stop(withTrace(ctx, c), call)
	}
	return classify(nil, err)
}
