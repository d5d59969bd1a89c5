package tessel

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// LookupType is the handle of a lookup of the kind with state S. It asks about an action whose payload is an A.
type LookupType[S, A any] struct{ action *ActionType[S, A] }

// Finding is how a lookup ended. If it was cancelled or ruled on, the key is neither Used nor Closed.
type Finding[A any] struct {
	// ID, Key and Payload are those of [LookupType.Ask].
	ID, Key string
	Payload A
	// Used says that the action was carried out. Answer is what Check returned.
	Used   bool
	Answer []byte
	// Closed says that it was not, and now cannot be under that key.
	Closed bool
	Reason string
}

// Lookup defines a question to the outside system about a key that another
// subject's commitment has, or may get. It needs nothing of that subject, so a job
// can have the overdue commitment of a silent tractor checked. found runs once for each question.
//
// A lookup is itself a commitment, and shares its names with the kind's actions.
func Lookup[S, A any](k *Kind[S], name string, found func(d *Decision, state S, finding Finding[A]), options ...Option) *LookupType[S, A] {
	if found == nil {
		k.must(fmt.Errorf("lookup %q has no handler", name))
	}
	return &LookupType[S, A]{Action(k, name, func(d *Decision, state S, outcome Outcome[A]) {
		finding := Finding[A]{ID: outcome.ID, Key: d.in.Settled.Promise.LooksUp, Payload: outcome.Payload, Reason: outcome.Reason}
		if outcome.Basis != ByRuling {
			finding.Answer, finding.Used, finding.Closed = kind.Found(outcome.Answer)
		}
		found(d, state, finding)
	}, options...)}
}

// Ask adds a question about a [Key] to a decision, and returns its id. If the key is
// unused, asking closes it: a tractor that is still on its way will be turned away. Give it the action's [Destination], if that has one.
//
// On a cluster of several sites the decision is refused: use [LookupType.AskAbout].
func (l *LookupType[S, A]) Ask(d *Decision, key string, payload A, options ...OweOption) string {
	return l.action.Owe(d, payload, append(slices.Clip(options), func(p *tesselv1.Promise) error {
		p.LooksUp = key
		return subject.CheckName("a key", key)
	})...)
}

// AskAbout is [LookupType.Ask] with the id of the subject that has the key, or was offered it. The decision
// is refused if that is in another site, whose keys this one cannot ask about.
func (l *LookupType[S, A]) AskAbout(d *Decision, owner, key string, payload A, options ...OweOption) string {
	_, err := subject.Parse(owner)
	d.check(err)
	id := l.Ask(d, key, payload, options...)
	d.out.Opens[len(d.out.Opens)-1].Owner = owner
	return id
}

// At pairs the lookup with the performer of the action that it asks about, for [Kind.Bind]. It uses its Check, and its System or Address.
func (l *LookupType[S, A]) At(performer Performer[A]) Binding[S] {
	if performer.Check == nil {
		return Binding[S]{action: l.action}
	}
	return Binding[S]{action: l.action, performer: lookupPerformer[A]{performer, l.action.Decode}, system: performer.system()}
}

// With is [LookupType.At] for a Check of an unknown system.
//
// Deprecated: such a lookup finds a key closed only if no commitment has chosen it.
func (l *LookupType[S, A]) With(check func(ctx context.Context, call Call[A]) (answer []byte, err error)) Binding[S] {
	return l.At(Performer[A]{Check: check})
}

// A lookup that gets no decision, as while a crane is still lifting, is asked
// again for a while before it is put in doubt. Then checks go on with it.
const lookupTries = 12

var lookupBackoff = syncx.Backoff{First: 250 * time.Millisecond, Last: 2 * time.Second}

type lookupPerformer[A any] struct {
	of     Performer[A]
	decode func(*Commitment) (Owed[A], error)
}

func (p lookupPerformer[A]) Do(ctx context.Context, c *Commitment) kind.Result {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	result := p.ask(ctx, c)
	for tries := 1; result.Ending == kind.Unknown && tries < lookupTries && syncx.Sleep(ctx, lookupBackoff.After(tries)); tries++ {
		result = p.Check(ctx, c)
	}
	return result
}

func (p lookupPerformer[A]) Check(ctx context.Context, c *Commitment) kind.Result {
	result := p.ask(ctx, c)
	if result.Ending == kind.NotSent {
		result.Ending = kind.Unknown
	}
	return result
}

func (p lookupPerformer[A]) ask(ctx context.Context, c *Commitment) kind.Result {
	owed, err := p.decode(c)
	if err != nil {
		return classify(nil, NotSent(err))
	}
	owed.Key = c.Promise.LooksUp
	call := Call[A]{Owed: owed, Subject: c.Subject, IdempotencyKey: subject.IdempotencyKey(c.Subject, c.Id, owed.Key), Epoch: c.Release.GetEpoch(), System: p.of.System}
	switch result := classify(p.of.Check(ctx, call)); {
	case result.Ending == kind.Done && len(kind.KeyUsed(result.Data).Data) > limits.RequestBytes:
		// The host would drop all of so large an answer, and the finding with it.
		return kind.KeyUsed(nil)
	case result.Ending == kind.Done:
		return kind.KeyUsed(result.Data)
	case result.Ending == kind.Failed:
		return kind.KeyClosed(result.Reason)
	case result.Ending == kind.Accepted:
		return kind.Result{Reason: "the work is still under way"}
	default:
		return result
	}
}
