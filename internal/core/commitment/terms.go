package commitment

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A promise may have terms for its start. One that can no longer be met calls the commitment off, as a cancel does.
// So it is cancelled only with the same proof that it never started. spec/offline.pml is the model.

// KnowsTerms is the first format in which a promise may have terms, and a timer or a deadline fire on board.
const KnowsTerms = 5

// GivesUpDoubts is the first format in which a commitment that is Forlorn may be given up.
const GivesUpDoubts = 6

// HasTerms reports whether a promise needs that format.
func HasTerms(p *tesselv1.Promise) bool { return p.After != "" || Timed(p) || p.StartsOffline }

// Timed reports whether a promise has an earliest or a latest start.
func Timed(p *tesselv1.Promise) bool { return p.GetEarliestStart() != nil || p.GetLatestStart() != nil }

// CheckTerms says what is wrong with a promise's terms, or returns "". Times that leave no room for a start are not: it expires.
func CheckTerms(p *tesselv1.Promise) string {
	switch {
	case p.EarliestStart != nil && !p.EarliestStart.IsValid(), p.LatestStart != nil && !p.LatestStart.IsValid():
		return "an earliest or latest start must be a time from year 1 to 9999"
	case p.StartsOffline && p.Key != "":
		return "an action that starts offline takes no key, since only the site can grant one"
	default:
		return unless(!p.StartsOffline || p.OnBoard && p.Repeat == tesselv1.Repeat_HARMLESS, "an action that starts offline must be on board and harmless")
	}
}

// AwaitsPrior reports whether a commitment follows another that has not been fulfilled.
func AwaitsPrior(c *tesselv1.Commitment) bool { return c.Promise.GetAfter() != "" && !c.PriorFulfilled }

// TooEarly reports whether a time is before a promise's earliest start.
func TooEarly(p *tesselv1.Promise, at time.Time) bool {
	return p.EarliestStart != nil && at.Before(p.EarliestStart.AsTime())
}

// AwaitsTerms reports whether either holds a commitment back at a time.
func AwaitsTerms(c *tesselv1.Commitment, at time.Time) bool {
	return AwaitsPrior(c) || TooEarly(c.Promise, at)
}

// TooLate reports whether a promise's latest start has come by a time.
func TooLate(p *tesselv1.Promise, at time.Time) bool {
	return p.LatestStart != nil && !at.Before(p.LatestStart.AsTime())
}

// OnPrior records how the commitment that c awaits was settled.
func OnPrior(c *tesselv1.Commitment, prior tesselv1.CommitmentState) *Change {
	if prior == tesselv1.CommitmentState_FULFILLED {
		return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_PriorFulfilled{PriorFulfilled: true}}
	}
	return CallOff(c, tesselv1.Term_AFTER)
}

// CallOff is RequestCancel for a term that can no longer be met.
func CallOff(c *tesselv1.Commitment, unmet tesselv1.Term) *Change {
	if c == nil || c.CancelRequested {
		return nil
	}
	change := RequestCancel(c, "")
	change.Unmet = unmet
	return change
}

// WhyUnwanted is the reason for the settlement of a commitment that its holder cancels. c may be nil.
func WhyUnwanted(c *tesselv1.Commitment) string {
	switch c.GetUnmet() {
	case tesselv1.Term_AFTER:
		return "it was to follow commitment " + c.Promise.After + ", which was cancelled"
	case tesselv1.Term_LATEST_START:
		latest := c.Promise.LatestStart.AsTime().Format(time.RFC3339Nano)
		if c.Promise.StartsOffline {
			return "it was given up at its latest start, " + latest + ", before which a tractor may have started it"
		}
		return "it expired: its latest start was " + latest
	default:
		return "cancelled on request"
	}
}

// withdrawal cancels a commitment that has no saved release. That proves nothing of an action that starts offline.
func withdrawal(c *tesselv1.Commitment, by, reason string) *tesselv1.Settlement {
	s := unstarted(by, reason)
	if c.Promise.GetStartsOffline() {
		s.Basis = tesselv1.Basis_GIVEN_UP
	}
	return s
}

// Forlorn reports whether an action that starts offline is in doubt, and will not be repeated. Giving it up denies no start.
func Forlorn(c *tesselv1.Commitment) bool {
	return InDoubt.Has(c) && c.CancelRequested && c.Promise.GetStartsOffline() && c.Acceptance == nil
}

// GiveUp settles one that is.
func GiveUp(c *tesselv1.Commitment, by string) *Change {
	return settling(c.Id, withdrawal(c, by, WhyUnwanted(c)))
}

func isWithdrawal(s *tesselv1.Settlement) bool {
	return s.GetBasis() == tesselv1.Basis_UNSTARTED || s.GetBasis() == tesselv1.Basis_GIVEN_UP
}

func (s Step) guardPrior(r *Record, _ *Change) string {
	for _, change := range s.Entry.Commitments {
		if change.Id == r.Commitment.Promise.GetAfter() && change.GetSettle().GetState() == tesselv1.CommitmentState_FULFILLED {
			return ""
		}
	}
	return "only the step that fulfils the commitment which it follows may record that"
}

func (s Step) guardGivingUp(r *Record, change *Change) string {
	if c := r.Commitment; s.KnowsTerms {
		allowed := c.Promise.GetStartsOffline() && withdrawable(c) || s.GivesUpDoubts && Forlorn(c)
		return unless(allowed && cancels(change.GetSettle()), "only an action that starts offline, and is not released, is given up")
	}
	return s.guardReport(r, change)
}

// releasesAhead reports whether a step would release a commitment before its turn, which only a tractor needs to.
func (s Step) releasesAhead(c *tesselv1.Commitment) bool {
	return s.KnowsTerms && AwaitsPrior(c) && s.ashore()
}

// ashore reports whether the step's writer is a server or a worker.
func (s Step) ashore() bool {
	writer := s.Live[s.Entry.Run].GetHost()
	if s.Entry.Begin != nil {
		writer = s.Entry.Begin.Host
	}
	return writer.GetClass() == tesselv1.HostClass_SERVER || writer.GetClass() == tesselv1.HostClass_WORKER
}

func notePrior(c *tesselv1.Commitment, _ *Change) { c.PriorFulfilled = true }
