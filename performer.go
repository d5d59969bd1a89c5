package tessel

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// Performer carries out an action. Its functions run concurrently, and should
// return when ctx ends. An answer is saved with the settlement.
type Performer[A any] struct {
	// Do starts the action. A nil error fulfils the commitment, [Failed]
	// cancels it, and [NotSent] has it tried again. Any other error leaves it
	// in doubt, and Do is never called for it again.
	Do func(ctx context.Context, call Call[A]) (answer []byte, err error)
	// Check asks the outside system about a commitment in doubt. A nil error
	// fulfils it. [Failed] cancels it, and is right only if the outside system
	// will refuse the key from now on, since a frozen host may yet send. Any
	// other error decides nothing. Check may be nil.
	Check func(ctx context.Context, call Call[A]) (answer []byte, err error)
}

// Call is what a performer is given.
type Call[A any] struct {
	Owed[A]
	Subject string
	// IdempotencyKey names the action to the outside system, in every site.
	IdempotencyKey string
	// Epoch is that of the incarnation which the action was released to. An
	// outside system can refuse a call below the subject's highest epoch so far.
	Epoch uint64
}

// Failed marks an error as proof that the action had no effect, and never will.
func Failed(err error) error { return &classified{kind.Failed, err} }

// NotSent marks an error as proof that nothing left this host, such as a
// refused connection. A timeout is no such proof.
func NotSent(err error) error { return &classified{kind.NotSent, err} }

type classified struct {
	ending kind.Ending
	cause  error
}

func (c *classified) Error() string { return fmt.Sprint(c.cause) }
func (c *classified) Unwrap() error { return c.cause }

// classify does not look inside joined errors, as errors.As would: that one
// part was not sent says nothing of the others.
func classify(answer []byte, err error) kind.Result {
	if err == nil {
		return kind.Result{Ending: kind.Done, Data: answer}
	}
	result := kind.Result{Reason: refusal.Clip(err.Error()), Data: answer}
	for ; err != nil; err = errors.Unwrap(err) {
		if marked, ok := err.(*classified); ok { //nolint:errorlint // see above
			result.Ending = marked.ending
			break
		}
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
	return Call[A]{Owed: owed, Subject: c.Subject, IdempotencyKey: c.IdempotencyKey, Epoch: c.Release.GetEpoch()}, err
}

func (b boundPerformer[A]) Do(ctx context.Context, c *Commitment) kind.Result {
	call, err := b.call(c)
	if err != nil {
		return classify(nil, NotSent(err))
	}
	return classify(b.performer.Do(ctx, call))
}

func (b boundPerformer[A]) Check(ctx context.Context, c *Commitment) kind.Result {
	if b.performer.Check == nil {
		return kind.Result{Reason: "the action has no check"}
	}
	call, err := b.call(c)
	if err != nil {
		return classify(nil, err)
	}
	result := classify(b.performer.Check(ctx, call))
	if result.Ending == kind.NotSent {
		// It is the question that was not sent, not the action.
		result.Ending = kind.Unknown
	}
	return result
}
