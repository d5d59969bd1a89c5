package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// A tractor's step that the shard rejects changes no commitment, but may prove something about one.

const stepRejected = "it was opened in a provisional step, which was rejected"

// Rejected returns a commitment that a rejected entry opens. No release of it was ever saved.
func Rejected(owner string, opening *Change, entry *tesselv1.Entry) *tesselv1.Commitment {
	c := Fold(nil, owner, opening, entry)
	settle(c, withdrawal(c, "", stepRejected))
	return c
}

// OfRejectedStep reports whether a commitment is listed although no journal has the step that opened it.
func OfRejectedStep(c *tesselv1.Commitment) bool {
	s := c.GetSettlement()
	return isWithdrawal(s) && s.By == "" && s.Reason == stepRejected
}

// SuspectKeysAfter is c's count once a rejected change is known. An action that starts offline is called and checked in unsaved steps alone.
func SuspectKeysAfter(c *tesselv1.Commitment, change *Change) uint32 {
	switch present := max(c.SuspectKeys, c.FreshKeys+1); {
	case !c.Promise.GetStartsOffline() || Settled.Has(c):
	case change.GetRelease():
		return present
	case change.GetFreshKey() != nil:
		return present + 1
	}
	return c.SuspectKeys
}

// NamesReleases is the first format in which a tractor's change says which release it is about.
const NamesReleases = 7

// NameRelease is for a tractor's change to c. If its step is rejected, nothing else tells the saved release from one in a step that is lost.
func NameRelease(c *tesselv1.Commitment, change *Change) {
	if change.GetHandBack() || change.GetAccept() != nil && change.Token == nil {
		change.ReleasedAt = c.Release.GetPosition()
	}
}

// mayFollow reports whether such a change may be about a later release than the one at a position. Earlier formats could only infer that.
func mayFollow(r *Record, change *Change, position uint64, format uint32) bool {
	if format >= NamesReleases {
		return position != 0 && change.ReleasedAt != position
	}
	return r.PassedRelease != 0 && r.PassedRelease == position
}

// AcceptanceIsStale reports whether a rejected word that work goes on says nothing of the saved release now:
// it is on a later call, or it only renews a wait, and that has run out.
func AcceptanceIsStale(r *Record, change *Change, nowUnixMS int64, format uint32) bool {
	c, accepted := r.Commitment, change.GetAccept()
	laterCall := change.Token == nil && mayFollow(r, change, c.Release.GetPosition(), format)
	return accepted != nil && (laterCall || c.Acceptance != nil && accepted.ReportBy.AsTime().UnixMilli() < nowUnixMS)
}

// Salvage returns the report that a change in a rejected step amounts to, or nil. If the change is a release that goes
// on from the saved one, it says that this is passed, for the formats in which a later hand-back does not name the new one.
func (s Step) Salvage(r *Record, change *Change) (report *tesselv1.Report, passed bool) {
	if change.Token != nil {
		report = OutsideReportIn(change)
		if accepted := change.GetAccept(); accepted != nil && s.Format >= KeepsEvidence {
			report.GetOutside().KeptUnixMs = accepted.ReportBy.AsTime().UnixMilli() - int64(r.Commitment.ReportWithinMs)
		}
		return report, false
	}
	entry, release := s.Entry, r.Commitment.Release
	if r.Commitment.EchoMs > 0 {
		// The backup may lack the release.
		release = &tesselv1.Release{Run: entry.Run, Epoch: entry.Epoch}
	}
	if release.GetRun() != entry.Run || release.Epoch != entry.Epoch {
		return nil, false
	}
	report, later := &tesselv1.Report{Commitment: change.Id, Release: release}, entry.Position > release.Position
	switch settled := change.GetSettle(); {
	case change.GetRelease():
		return nil, later && release.Position != 0 && s.Format < NamesReleases
	case change.GetHandBack() && (s.FirstRules || later) && !mayFollow(r, change, release.Position, s.Format):
		report.Outcome, report.NotBefore = &tesselv1.Report_Unstarted{Unstarted: true}, change.NotBefore
	case settled.GetBasis() == tesselv1.Basis_REPORT:
		report.Outcome = &tesselv1.Report_Settled{Settled: settled}
	case change.GetAccept() != nil:
		report.Outcome = &tesselv1.Report_Accepted{Accepted: &tesselv1.Acceptance{By: change.GetAccept().By, Reason: change.GetAccept().Reason}}
	default:
		return nil, false
	}
	return report, false
}

// SalvageFinding returns the check's finding that a change in a rejected step records, or nil.
func SalvageFinding(c *tesselv1.Commitment, change *Change) *tesselv1.Report {
	if fresh := change.GetFreshKey(); fresh.GetBasis() == tesselv1.Basis_LOOKUP {
		return FromCheck(c.Id, fresh.OldKey, &tesselv1.Settlement{State: tesselv1.CommitmentState_CANCELLED, Basis: fresh.Basis, Reason: fresh.Reason})
	}
	ending := endingIn(change)
	switch basis := ending.GetBasis(); {
	case basis != tesselv1.Basis_LOOKUP && basis != tesselv1.Basis_KEY_CLOSED:
		return nil
	case cancels(ending) && c.Promise.GetKey() == "" && (c.FreshKeys > 0 || Unsettled.Has(c)):
		return nil // The change does not say which key was closed.
	}
	ending = ending.CloneVT()
	ending.Basis = tesselv1.Basis_LOOKUP
	return FromCheck(c.Id, c.IdempotencyKey, ending)
}
