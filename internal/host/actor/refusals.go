package actor

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/shard"
)

// cancelsHoldFor bounds a release's wait for a lost step, whose input may never come again.
const cancelsHoldFor = time.Minute

// refusals is what the lost tries of one step have shown.
type refusals struct {
	// count is of the shard's refusals that do not say whose decision is at fault, and why is the last of them.
	count int
	why   *tesselv1.Refusal
	// These are for decide.Draft's Blame, Spare, Skip and BarRetirement.
	blamed, spared decide.Handler
	lost           []decide.Lost
	cannotRetire   *tesselv1.Refusal
	// lastRulings is for its EndWith.
	lastRulings []*tesselv1.OvertakenRuling
	// The last try cancelled these commitments, so none is released until the next is saved, or until heldUntil.
	cancels   []string
	heldUntil time.Duration
}

// final reports whether the shard would refuse the same step again.
func (r *refusals) final() bool { return r.why != nil && !r.why.Retryable() }

// note takes the shard's refusal of a step. If that names no fault, the step's first handler
// runs alone under the veto, and is blamed only if that is refused too.
func (r *refusals) note(subject string, f *InFlight, why *tesselv1.Refusal) {
	switch none := (decide.Handler{}); {
	case shard.IsCannotRetire(subject, why.Error()):
		r.cannotRetire = why
	case !f.vetoed:
		r.count, r.why, r.spared, r.blamed = r.count+1, why, f.worthSparing, none
	case r.spared != none:
		r.why, r.spared, r.blamed = why, none, r.spared
	default:
		r.count, r.why = r.count+1, why
	}
}

func (a *Subject) amendRefusals(cause any, amend func(*refusals)) {
	if a.refusals == nil {
		a.refusals = map[any]refusals{}
	}
	refused := a.refusals[cause]
	amend(&refused)
	a.refusals[cause] = refused
}

func (a *Subject) forgetRefusals(cause any) {
	if len(a.refusals[cause].cancels) > 0 {
		a.tasksDue = true
	}
	delete(a.refusals, cause)
}

// holdCancelled is for a step that is lost. Tasks may have their turn before its input has another.
func (a *Subject) holdCancelled(cause any, cancels []string) {
	if len(cancels) > 0 {
		a.amendRefusals(cause, func(r *refusals) { r.cancels, r.heldUntil = cancels, a.uptime()+cancelsHoldFor })
	}
}

// awaitsCancel reports whether a lost step holds back a commitment's release, and if so arranges to look again.
func (a *Subject) awaitsCancel(id string) bool {
	for _, r := range a.refusals {
		if a.before(r.heldUntil) && slices.Contains(r.cancels, id) {
			a.setAlarm(r.heldUntil)
			return true
		}
	}
	return false
}
