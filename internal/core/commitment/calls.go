package commitment

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// A commitment leaves doubt unsettled in three ways. It is handed back if its run says that it never
// started. It gets a fresh key if nothing ran under its own, and that may be closed. Or it is repeated,
// if its action allows that. spec/again.pml is the model of these rules.

// MayHaveRun reports whether a release of a commitment would be a repeat.
func MayHaveRun(c *tesselv1.Commitment) bool { return InDoubt.Has(c) || c.EchoMs > 0 }

// NotesSpellings is the first format in which a release says how its key is written, and where its call goes.
const NotesSpellings = 6

// NamesSystems is the first in which it names its system and its time, for any performer.
const NamesSystems = 7

// MayRepeat reports whether a commitment may be released although its action may have run.
func MayRepeat(c *tesselv1.Commitment) bool {
	repeat := c.Promise.GetRepeat()
	return !c.CancelRequested && c.Acceptance == nil && (repeat == tesselv1.Repeat_HARMLESS || repeat == tesselv1.Repeat_DEDUPLICATED && c.EchoMs == 0)
}

// Under reports whether a commitment is open under a release.
func Under(c *tesselv1.Commitment, release *tesselv1.Release) bool {
	return Released.Has(c) && SameRelease(c.Release, release)
}

// SameRelease reports whether two releases are one.
func SameRelease(a, b *tesselv1.Release) bool {
	return a != nil && b != nil && a.Run == b.Run && a.Epoch == b.Epoch && a.Position == b.Position
}

func nextKey(c *tesselv1.Commitment) string { return subject.FreshKey(c.Subject, c.Id, c.FreshKeys+1) }

// cancels takes nil too.
func cancels(s *tesselv1.Settlement) bool { return s.GetState() == tesselv1.CommitmentState_CANCELLED }

// refusalSettles reports whether a call that was refused proves that no other call had an effect that matters.
// After a backup the earlier site may have repeated the call, or gone on under a fresh key.
func refusalSettles(c *tesselv1.Commitment) bool {
	switch c.Promise.GetRepeat() {
	case tesselv1.Repeat_HARMLESS:
		return true
	case tesselv1.Repeat_DEDUPLICATED:
		if c.Repeats > 0 || c.EchoMs > 0 {
			return false
		}
	}
	return c.EchoMs == 0 || c.Promise.GetKey() != ""
}

// Weigh returns a report on one call as it bears on the whole commitment, which may have had other calls.
func Weigh(c *tesselv1.Commitment, report *tesselv1.Report) *tesselv1.Report {
	var unknown string
	switch settled := report.GetSettled(); {
	case provesUnstarted(report) && c.Acceptance != nil:
		unknown = wasAccepted
	case provesUnstarted(report) && c.Repeats > 0:
		unknown = "its last repeat was not carried out, but an earlier call may have been"
	case settled.GetBasis() == tesselv1.Basis_REPORT && settled.State == tesselv1.CommitmentState_CANCELLED && (!refusalSettles(c) || c.Acceptance.GetCall() != nil):
		unknown = refusal.Clip("one call was refused, but another may have been carried out: " + settled.Reason)
	default:
		return report
	}
	return &tesselv1.Report{Commitment: report.Commitment, Release: report.Release, NotBefore: report.NotBefore, Outcome: &tesselv1.Report_Unknown{Unknown: unknown}}
}

// Concerns reports whether a report is on a commitment's present release, or says how an
// action ended whose release was made after a backup, or that one of its repeated calls succeeded. c may be nil.
func Concerns(report *tesselv1.Report, c *tesselv1.Commitment) bool {
	settled := report.GetSettled()
	return SameRelease(report.Release, c.GetRelease()) || report.Release != nil && settled.GetBasis() == tesselv1.Basis_REPORT &&
		(c.GetEchoMs() > 0 || c.GetRepeats() > 0 && settled.State == tesselv1.CommitmentState_FULFILLED)
}

// provesUnstarted holds for one release only. After a backup there may have been another.
func provesUnstarted(report *tesselv1.Report) bool {
	return report.GetUnstarted() || report.GetSettled().GetBasis() == tesselv1.Basis_UNSTARTED
}

// FreesKey reports whether a change, which has left c as it is, gives its chosen key up:
// it is cancelled without ever having started, or because its one call was refused.
func (s Step) FreesKey(c *tesselv1.Commitment, change *Change) bool {
	basis := change.GetSettle().GetBasis()
	refused := basis == tesselv1.Basis_REPORT && cancels(c.Settlement) && c.Repeats == 0 && c.EchoMs == 0 && c.Acceptance == nil
	return basis == tesselv1.Basis_UNSTARTED || refused && !s.FirstRules
}

// HasFreedKey tells that of a commitment that was settled earlier. Evidence against the settlement keeps the key.
func HasFreedKey(c *tesselv1.Commitment) bool {
	return !Disproves(c.Contradiction) && Step{}.FreesKey(c, &Change{Change: &tesselv1.CommitmentChange_Settle{Settle: c.Settlement}})
}

// AssumesNoLoss reports whether a change, which has left c as it is, is a settlement that steps which its writer never saw may make untrue.
func AssumesNoLoss(c *tesselv1.Commitment, change *Change) bool {
	settled, chosen := change.GetSettle(), c.Promise.GetKey() != ""
	if settled == nil || !chosen && (c.Promise.GetOnBoard() || c.Promise.GetStartsOffline()) { // No server carries those out.
		return false
	}
	echo, strict := Copy(c), Step{}
	echo.EchoMs = max(c.EchoMs, 1)
	byARival := settled.Basis == tesselv1.Basis_LOOKUP && !cancels(settled) && mayBeARivals(echo)
	return byARival || chosen && strict.FreesKey(c, change) || strict.forbidsOfEcho(echo, change) != ""
}
