package commitment

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// These functions say which change a holder makes of what it learns. They return nil if
// there is none to make, and take nil for a commitment that the holder does not have.

// Holder is what those choices need of the host that runs a commitment's subject.
type Holder interface {
	Self() *tesselv1.Host
	// MayHaveClosedKey reports whether any host may have checked a commitment in doubt.
	MayHaveClosedKey(c *tesselv1.Commitment) bool
	// Format is the newest that the site is known to accept.
	Format() uint32
}

// These keep the changes that every commitment has, each with its sort.
var spareOpens, spareGrants, spareReleases, spareSettlements sync.Pool

// changeOf takes a spare change, or allocates one together with its sort.
func changeOf[Sort any](spares *sync.Pool, id string, sort Sort) (*Change, *Sort) {
	if change, found := spares.Get().(*Change); found {
		spare := any(change.Change).(*Sort)
		*change, *spare = Change{Id: id}, sort
		return change, spare
	}
	both := &struct {
		change Change
		sort   Sort
	}{sort: sort}
	both.change.Id = id
	return &both.change, &both.sort
}

// Recycle takes back a change that nothing refers to any more. What it points to is left alone.
func Recycle(change *Change) {
	switch change.Change.(type) {
	case *tesselv1.CommitmentChange_Open:
		spareOpens.Put(change)
	case *tesselv1.CommitmentChange_KeyGranted:
		spareGrants.Put(change)
	case *tesselv1.CommitmentChange_Release:
		spareReleases.Put(change)
	case *tesselv1.CommitmentChange_Settle:
		spareSettlements.Put(change)
	}
}

// Promise opens a commitment.
func Promise(id string, promise *tesselv1.Promise) *Change {
	change, sort := changeOf(&spareOpens, id, tesselv1.CommitmentChange_Open{Open: promise})
	change.Change = sort
	return change
}

// GrantKey records that the site has granted a chosen key.
func GrantKey(id string) *Change {
	change, sort := changeOf(&spareGrants, id, tesselv1.CommitmentChange_KeyGranted{KeyGranted: true})
	change.Change = sort
	return change
}

// Doubt puts a commitment in doubt.
func Doubt(id, reason string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Doubt{Doubt: reason}}
}

// Setback notes why a call or a check has left a commitment in its phase. notBefore may be nil.
func Setback(id, failure string, notBefore *timestamppb.Timestamp) *Change {
	return &Change{Id: id, Failure: failure, NotBefore: notBefore, Change: &tesselv1.CommitmentChange_Setback{Setback: true}}
}

func settling(id string, s *tesselv1.Settlement) *Change {
	change, sort := changeOf(&spareSettlements, id, tesselv1.CommitmentChange_Settle{Settle: s})
	change.Change = sort
	return change
}

// contradicting keeps only the first evidence against a settlement.
func contradicting(c *tesselv1.Commitment, evidence *tesselv1.Settlement) *Change {
	if Disproves(c.Contradiction) {
		return nil
	}
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_Contradict{Contradict: evidence}}
}

func unstarted(by, reason string) *tesselv1.Settlement {
	return &tesselv1.Settlement{State: tesselv1.CommitmentState_CANCELLED, Basis: tesselv1.Basis_UNSTARTED, By: by, Reason: reason}
}

func freshKey(c *tesselv1.Commitment, basis tesselv1.Basis, reason string) *Change {
	keys := &tesselv1.FreshKey{OldKey: c.IdempotencyKey, NewKey: nextKey(c), Basis: basis, Reason: reason}
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_FreshKey{FreshKey: keys}}
}

// Due reports whether a holder has a move to make by itself: the commitment is not released, or is in doubt and may be repeated.
func Due(c *tesselv1.Commitment) bool { return Unreleased.Has(c) || InDoubt.Has(c) && MayRepeat(c) }

// Unwanted reports whether that move is to cancel it.
func Unwanted(c *tesselv1.Commitment) bool { return withdrawable(c) && c.CancelRequested }

// withdrawable reports whether a commitment has surely never started.
func withdrawable(c *tesselv1.Commitment) bool { return Unreleased.Has(c) && c.EchoMs == 0 }

// Start releases a commitment if nothing in its record holds it back and its host admits it, which is asked last.
// One that may have run before a restore, and is not harmless, goes in doubt instead.
func Start(c *tesselv1.Commitment, admits func(*tesselv1.Commitment) bool) *Change {
	switch {
	case Waiting.Has(c) && c.EchoMs > 0 && !MayRepeat(c):
		return Doubt(c.Id, "it may have run in steps that a restore or an abandonment lost")
	case !Due(c) || c.AwaitingKey || c.CancelRequested || !admits(c):
		return nil
	default:
		return releasing(c.Id)
	}
}

func releasing(id string) *Change {
	change, sort := changeOf(&spareReleases, id, tesselv1.CommitmentChange_Release{Release: true})
	change.Change = sort
	return change
}

// HandBack takes back a release that its run has not started and never will. A repeat goes back in doubt. c must not be nil.
func HandBack(c *tesselv1.Commitment) *Change {
	if c.Repeats > 0 {
		return Doubt(c.Id, "its last repeat was not sent, but an earlier call may have been carried out")
	}
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_HandBack{HandBack: true}}
}

// Cancel settles a commitment that has surely never started, and otherwise is RequestCancel.
func Cancel(c *tesselv1.Commitment, by, reason string) *Change {
	if withdrawable(c) {
		return settling(c.Id, withdrawal(c, by, reason))
	}
	return RequestCancel(c, by)
}

// RequestCancel marks a commitment, so that it is not released again, its run gives it up if it can, and work that has begun is told to stop.
func RequestCancel(c *tesselv1.Commitment, by string) *Change {
	if c == nil || !AwaitsCancel(c) {
		return nil
	}
	return &Change{Id: c.Id, By: by, Change: &tesselv1.CommitmentChange_CancelRequested{CancelRequested: true}}
}

// OnDeadline marks a commitment as overdue, once.
func OnDeadline(c *tesselv1.Commitment) *Change {
	if c == nil || c.Overdue {
		return nil
	}
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_Overdue{Overdue: true}}
}

// OnRetry records that a handler which had failed runs again.
func OnRetry(c *tesselv1.Commitment, retry *tesselv1.HandlerRetry) *Change {
	if !RetryIsDue(c, retry) {
		return nil
	}
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_HandlerRetried{HandlerRetried: true}}
}

// RetryIsDue reports whether a commitment's handler has neither succeeded nor failed again since a retry was asked for. Either may be nil.
func RetryIsDue(c *tesselv1.Commitment, retry *tesselv1.HandlerRetry) bool {
	return c.GetHandlerFailures() > 0 && c.Id == retry.GetCommitment() && c.HandlerFailures == retry.Failures
}

// OnRuling applies an operator's ruling to an unsettled commitment.
func OnRuling(c *tesselv1.Commitment, ruling *tesselv1.Ruling) *Change {
	if !takesRuling(c) || startedSince(c, ruling) {
		return nil
	}
	return settling(c.Id, ruling.Settlement)
}

// OnVerdict records the site's word on a chosen key.
func OnVerdict(c *tesselv1.Commitment, verdict *tesselv1.KeyVerdict, h Holder) *Change {
	switch {
	case !c.GetAwaitingKey():
		return nil
	case verdict.Granted:
		return GrantKey(c.Id)
	}
	lost := fmt.Sprintf("key %q is held by commitment %s of %s", c.Promise.Key, verdict.HolderCommitment, verdict.HolderSubject)
	switch {
	case c.EchoMs == 0 && c.Release != nil:
		// A grant that the key's shard has lost may have let it start. Whoever rules on it must know of the rival.
		return &Change{Id: c.Id, By: h.Self().Name, Failure: brief(lost), Change: &tesselv1.CommitmentChange_CancelRequested{CancelRequested: true}}
	case c.EchoMs == 0:
		return settling(c.Id, unstarted(h.Self().Name, lost))
	case Claiming.Has(c), ReleasedEarly(c) && c.Acceptance == nil: // One that is in doubt already must name its rival too.
		return Doubt(c.Id, lost+", but this one may have won it in steps that a restore or an abandonment lost")
	default:
		return nil
	}
}

// OnReport records what a run did with its release, what a check found, or what the outside system says. c may be settled.
func OnReport(c *tesselv1.Commitment, report *tesselv1.Report, h Holder) *Change {
	if outside := report.GetOutside(); outside != nil {
		return OnOutsideReport(c, outside, h.Format())
	}
	if checked := report.GetChecked(); checked != nil {
		return onChecked(c, checked)
	}
	if change := onAnswer(c, report, h); change != nil {
		return change
	}
	return OnLateAnswer(c, report, h.Format())
}

func onAnswer(c *tesselv1.Commitment, report *tesselv1.Report, h Holder) *Change {
	if !Concerns(report, c) {
		return nil
	}
	switch outcome := Weigh(c, report).Outcome.(type) {
	case *tesselv1.Report_Settled:
		// What refused a call that was in doubt may have been a closed key.
		if cancels(outcome.Settled) && needsFreshKey(c, h) {
			return freshKey(c, tesselv1.Basis_REPORT, outcome.Settled.Reason)
		}
		return OnEvidence(c, outcome.Settled)
	case *tesselv1.Report_Accepted:
		if takesAcceptance(c) {
			return accepting(c.Id, outcome.Accepted.By, outcome.Accepted.Reason)
		}
	case *tesselv1.Report_Unknown:
		if Released.Has(c) {
			return Doubt(c.Id, outcome.Unknown)
		}
	case *tesselv1.Report_Unstarted:
		// A report that came after its run ended is behind the notice, so it finds the commitment in doubt.
		const reason = "its run ended without starting it"
		switch {
		case needsFreshKey(c, h):
			return freshKey(c, tesselv1.Basis_REPORT, reason)
		case Released.Has(c), InDoubt.Has(c) && c.EchoMs == 0:
			return HandBack(c)
		case c.EchoMs == 0:
			return OnEvidence(c, withdrawal(c, h.Self().Name, reason))
		}
	}
	return nil
}

// needsFreshKey reports whether a commitment whose one call had no effect can go on, but not under its key.
func needsFreshKey(c *tesselv1.Commitment, h Holder) bool {
	return InDoubt.Has(c) && c.Promise.Key == "" && c.EchoMs == 0 && c.Repeats == 0 && c.Acceptance == nil && !c.CancelRequested && h.MayHaveClosedKey(c)
}

// OnEvidence settles a commitment, or has it go on if its key is closed and the runtime can
// make another. If an operator has ruled otherwise, it flags the commitment. c must not be nil.
func OnEvidence(c *tesselv1.Commitment, evidence *tesselv1.Settlement) *Change {
	lookedUp := evidence.Basis == tesselv1.Basis_LOOKUP
	closed := lookedUp && cancels(evidence)
	switch chosen := c.Promise.Key != ""; {
	case closed && mayHaveAnotherKey(c):
		return nil
	case lookedUp && !closed && mayBeARivals(c):
		return nil // The key was used, which does not say by whom.
	case contradicts(c, evidence.State):
		return contradicting(c, evidence)
	case Settled.Has(c):
		return nil
	case closed && chosen:
		evidence = evidence.CloneVT()
		evidence.Basis = tesselv1.Basis_KEY_CLOSED
	case closed && !c.CancelRequested:
		return freshKey(c, evidence.Basis, evidence.Reason)
	}
	return settling(c.Id, evidence)
}

// mayBeARivals reports whether, in steps that are lost, c may have lost its key, or have been cancelled and freed it.
func mayBeARivals(c *tesselv1.Commitment) bool { return c.EchoMs > 0 && c.Promise.GetKey() != "" }
