package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// A check's finding that no step of its own host saves goes to the inbox, as a call's late answer does. Nobody may ask again.

// KeepsFindings is the first format in which it can.
const KeepsFindings = 6

// FromCheck wraps what a check of a key has found for the commitment's inbox.
func FromCheck(id, key string, ending *tesselv1.Settlement) *tesselv1.Report {
	return &tesselv1.Report{Commitment: id, Outcome: &tesselv1.Report_Checked{Checked: &tesselv1.Checked{IdempotencyKey: key, Ending: ending}}}
}

// onChecked holds outside a doubt too, since a key that was used or closed stays so. c may be nil.
func onChecked(c *tesselv1.Commitment, checked *tesselv1.Checked) *Change {
	switch ending := checked.Ending; {
	case !isAbout(checked, c):
		return nil
	case findingDisproves(c, ending):
		return contradicting(c, ending)
	case cancels(ending) && c.Promise.Key == "" && (Open.Has(c) || c.Acceptance != nil):
		return nil // A later call or word of work may have overtaken it, and a fresh key would repeat the work.
	default:
		return OnEvidence(c, ending)
	}
}

// isAbout takes nil for either. Work that was done under any of the keys that were made for c is its own.
func isAbout(checked *tesselv1.Checked, c *tesselv1.Commitment) bool {
	if checked == nil || c.GetPromise() == nil || c.AwaitingKey {
		return false
	}
	return checked.IdempotencyKey == c.IdempotencyKey || c.Promise.Key == "" && !cancels(checked.Ending)
}

// findingDisproves is false if the work may have been done under another key, or by a rival under this one.
func findingDisproves(c *tesselv1.Commitment, ending *tesselv1.Settlement) bool {
	switch chosen := c.Promise.GetKey() != ""; {
	case !Settled.Has(c) || ending.State == c.State:
		return false
	case cancels(ending):
		return !mayHaveAnotherKey(c) && !c.Promise.GetStartsOffline()
	default:
		return !mayBeARivals(c) && (!chosen || !HasFreedKey(c))
	}
}

// mayHaveAnotherKey reports whether steps that are lost may have run c under one.
func mayHaveAnotherKey(c *tesselv1.Commitment) bool {
	return c.Reopened || c.EchoMs > 0 && c.Promise.GetKey() == ""
}

// takesFinding reports whether the step takes a check's word that c has ended in a state.
func (s Step) takesFinding(c *tesselv1.Commitment, state tesselv1.CommitmentState) bool {
	report := s.Taken.GetReport()
	return report.GetCommitment() == c.Id && isAbout(report.GetChecked(), c) && report.GetChecked().Ending.State == state
}
