package pb

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// tokensRemembered is how many bits Tokens.Used has.
const tokensRemembered = 64

// ValidFrom returns the validity that begins at a reading of a shard's clock.
func ValidFrom(term, ms uint64) *Validity {
	return &Validity{Term: term, FromMs: ms, UntilMs: ms + uint64(limits.CommandAge.Milliseconds())}
}

// Within returns a validity that lasts for a span at most.
func (v *Validity) Within(span time.Duration) *Validity {
	if v == nil {
		return nil
	}
	return &Validity{Term: v.Term, FromMs: v.FromMs, UntilMs: min(v.UntilMs, v.FromMs+uint64(span.Milliseconds()))}
}

// wasUsed reports whether a decision took effect under a token.
func (t *Tokens) wasUsed(token uint64) (bool, *tesselv1.Refusal) {
	if token == 0 || token > t.GetLatest() {
		return false, nil
	}
	age := t.Latest - token
	if age >= tokensRemembered {
		return false, refusal.New(refusal.Unknown, "%d decisions have begun since this one, and what became of it is forgotten", age)
	}
	return t.Used>>age&1 == 1, nil
}

// Begin issues the next token, unless a decision took effect under previous. next is nil if it issues none.
func (t *Tokens) Begin(previous uint64) (next *Tokens, _ *Result) {
	switch used, refused := t.wasUsed(previous); {
	case refused != nil:
		return nil, &Result{Verdict: Verdict_REFUSED, Refusal: refused}
	case used:
		return nil, &Result{Token: &tesselv1.DecisionToken{PreviousUsed: true}}
	}
	next = &Tokens{Latest: t.GetLatest() + 1, Used: t.GetUsed() << 1}
	return next, &Result{Token: &tesselv1.DecisionToken{Token: next.Latest}}
}

// Check says whether a decision has taken effect already, or why it may not. fresh says that the latest token is still in time.
func (t *Tokens) Check(token uint64, fresh bool) (repeat bool, _ *tesselv1.Refusal) {
	switch used, refused := t.wasUsed(token); {
	case used || refused != nil:
		return used, refused
	case token == 0 || token != t.GetLatest():
		return false, refusal.New(refusal.Unavailable, "another decision was begun meanwhile, so this attempt did nothing")
	case !fresh:
		return false, refusal.New(refusal.Unavailable, "the decision's token has lapsed, so this attempt did nothing")
	}
	return false, nil
}

// Use records that a decision took effect under the latest token.
func (t *Tokens) Use() { t.Used |= 1 }
