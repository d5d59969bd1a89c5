package commitment

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// The outside system may accept a long action's work, and report on it later with its call's token.
// No run has accepted work, so no run's end puts it in doubt. spec/long.pml is the model.

// KnowsLongActions is the first format that has them.
const KnowsLongActions = 5

// KeepsEvidence is the first that takes what rejected steps and late answers show, and dates a word of work that a tractor kept.
const KeepsEvidence = 6

// DoubtsFailedEchoes is the first in which accepted work falls in doubt when its failure can only be shown.
const DoubtsFailedEchoes = 7

// Bearing is what an outside report means for a commitment as it stands.
type Bearing uint8

// The bearings.
const (
	// Strays is for a report that matches no saved release.
	Strays Bearing = iota
	// Renews says that work goes on, and Outlasts that it does so after the settlement.
	Renews
	Outlasts
	Settles
	// Agrees and Disagrees are for an ending that comes after the settlement.
	Agrees
	Disagrees
)

// BearingOf does not take nil.
func BearingOf(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) Bearing {
	switch ends := report.State.Settled(); {
	case report.Stray || !speaksFor(c, report.Token, report.State, format):
		return Strays
	case !ends && Settled.Has(c):
		return Outlasts
	case !ends:
		return Renews
	case !Settled.Has(c):
		return Settles
	case c.State == report.State:
		return Agrees
	default:
		return Disagrees
	}
}

// speaksFor reports whether what became of one call holds for the whole commitment.
func speaksFor(c *tesselv1.Commitment, token *tesselv1.Token, state tesselv1.CommitmentState, format uint32) bool {
	return namesItsWork(c, token, state, format) && !failsInconclusively(c, state)
}

// failsInconclusively reports whether the lost steps may have done the work under a fresh key, though it failed under this one.
func failsInconclusively(c *tesselv1.Commitment, state tesselv1.CommitmentState) bool {
	return state == tesselv1.CommitmentState_CANCELLED && c.EchoMs > 0 && c.Promise.GetKey() == "" && c.Promise.GetRepeat() != tesselv1.Repeat_HARMLESS
}

// namesItsWork reports whether what became of one call holds for the work under the commitment's present key.
func namesItsWork(c *tesselv1.Commitment, token *tesselv1.Token, state tesselv1.CommitmentState, format uint32) bool {
	switch release := token.GetRelease(); {
	case token.GetStartedOffline():
		return doneByAnyCall(c, state)
	case c.ReportWithinMs == 0 || token.GetFreshKeys() != c.FreshKeys:
		return false
	case SameRelease(release, c.Release):
		return true
	default:
		return isEarlierCall(c, release) && earlierCallSpeaks(c, release, state, format)
	}
}

// doneByAnyCall reports whether an ending holds though its call's release is unknown. Only a harmless action starts with none saved.
func doneByAnyCall(c *tesselv1.Commitment, state tesselv1.CommitmentState) bool {
	return state == tesselv1.CommitmentState_FULFILLED && c.Promise.GetStartsOffline() && !mayBeARivals(c)
}

// VouchForOfflineCall lets a report settle c, if only its release is missing.
func VouchForOfflineCall(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) {
	if !report.Stray && BearingOf(c, report, format) == Strays && doneByAnyCall(c, report.State) {
		report.Token = &tesselv1.Token{Release: report.Token.Release, FreshKeys: report.Token.FreshKeys, StartedOffline: true}
	}
}

// Heard says whether a report has had its effect, or why it will have none. first is the commitment as it stood when the report came.
func Heard(first, c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) (bool, *tesselv1.Refusal) {
	switch BearingOf(c, report, format) {
	case Strays:
		return false, wrongState("the report settles nothing, since commitment %s is not known to rest on that token's call alone", c.Id)
	case Renews:
		return Accepted.Has(c) && ReportBy(c) != ReportBy(first), nil
	case Settles:
		return false, nil
	case Agrees:
		return true, nil
	default:
		return false, wrongState("commitment %s is %s, which is final", c.Id, c.State)
	}
}

// OnOutsideReport records one. c may be settled.
func OnOutsideReport(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) (change *Change) {
	if c == nil {
		return nil
	}
	ending := &tesselv1.Settlement{State: report.State, Basis: tesselv1.Basis_OUTSIDE_REPORT, By: report.By, Reason: report.Reason, Data: report.Data}
	switch bearing := BearingOf(c, report, format); {
	case bearing == Strays && !showsStray(c, report):
		stray := &tesselv1.OutsideReport{Token: report.Token, State: report.State, By: report.By, Reason: brief(report.Reason)}
		return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_StrayReport{StrayReport: stray}}
	case bearing == Strays: // It may have been accepted since that was shown.
		return OnShownFailure(c, report, format)
	case bearing == Renews:
		change = acceptingCall(c, report.Token.Release, report.By, report.Reason, format)
		if report.KeptUnixMs != 0 {
			change.GetAccept().ReportBy = timestamppb.New(time.UnixMilli(max(report.KeptUnixMs+int64(c.ReportWithinMs), ReportBy(c))))
		}
	case bearing == Settles:
		change = settling(c.Id, ending)
	case bearing == Disagrees && !Disproves(c.Contradiction):
		change = contradicting(c, ending)
	default:
		return nil
	}
	change.Token = report.Token
	return change
}

// OnShownFailure puts accepted work in doubt if it has failed and that settles nothing, since no other report will come. report may be nil.
func OnShownFailure(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) *Change {
	if format < DoubtsFailedEchoes || !Accepted.Has(c) || !failsInconclusively(c, report.GetState()) || !namesItsWork(c, report.Token, report.State, format) {
		return nil
	}
	return Doubt(c.Id, "the work was reported as failed, but steps that a restore or an abandonment lost may have done it under another key")
}

// showsStray reports whether a commitment shows as much already. A late word that work goes on does not hide its ending.
func showsStray(c *tesselv1.Commitment, report *tesselv1.OutsideReport) bool {
	shown := c.StrayReport
	sameCall := SameRelease(shown.GetToken().GetRelease(), report.Token.GetRelease()) && shown.Token.FreshKeys == report.Token.FreshKeys
	return sameCall && (shown.State == report.State || !report.State.Settled())
}

func brief(reason string) string { return refusal.Shorten(reason, limits.FailureBytes) }

// accepting says that the outside system is at work. The change is whole once AwaitReport has had it.
func accepting(id, by, reason string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Accept{Accept: &tesselv1.Acceptance{By: by, Reason: brief(reason)}}}
}

// AwaitReport sets when a new acceptance of c runs out, unless it has an earlier time. That differs from the last one's time, by which a notice of silence names it.
func AwaitReport(c *tesselv1.Commitment, acceptance *tesselv1.Acceptance, now time.Time) {
	by := now.Add(time.Millisecond-1).UnixMilli() + int64(c.ReportWithinMs)
	if acceptance.ReportBy != nil {
		by = min(by, acceptance.ReportBy.AsTime().UnixMilli())
	}
	if by == ReportBy(c) {
		by++
	}
	acceptance.ReportBy = timestamppb.New(time.UnixMilli(by))
}

// ReportBy is that time in Unix milliseconds, or 0. c may be nil.
func ReportBy(c *tesselv1.Commitment) int64 {
	return c.GetAcceptance().GetReportBy().AsTime().UnixMilli()
}

// LongestSilence is how long a monotonic clock lets accepted work go without word, whatever its date says.
// It allows for drift, and lets a date that is right come first.
func LongestSilence(c *tesselv1.Commitment) time.Duration {
	span := time.Duration(c.ReportWithinMs) * time.Millisecond
	return span + span/50 + 2*time.Second
}

// OnAtWork takes a commitment out of doubt, since a check has found its work under way.
func OnAtWork(c *tesselv1.Commitment, found *tesselv1.Acceptance, format uint32) *Change {
	if !InDoubt.Has(c) || c.ReportWithinMs == 0 || checkProvesNoWork(c) {
		return nil
	}
	return acceptingCall(c, new(tesselv1.Release), found.By, found.Reason, format)
}

// checkProvesNoWork reports whether work that a check finds under way may be another's. An acceptance keeps the key for good.
func checkProvesNoWork(c *tesselv1.Commitment) bool {
	return InDoubt.Has(c) && mayBeARivals(c) && c.Acceptance == nil
}

// OnSilence puts accepted work in doubt, unless there has been word of it since a report was due at that time.
func OnSilence(c *tesselv1.Commitment, reportBy int64) *Change {
	if !Accepted.Has(c) || ReportBy(c) != reportBy {
		return nil
	}
	return Doubt(c.Id, WhySilent(c))
}

// WhySilent is the reason for that doubt.
func WhySilent(c *tesselv1.Commitment) string {
	return "the work was accepted, but no report came within " + (time.Duration(c.ReportWithinMs) * time.Millisecond).String()
}

// takesAcceptance reports whether a run's word that its call was accepted is news.
func takesAcceptance(c *tesselv1.Commitment) bool {
	return Unsettled.Has(c) && c.ReportWithinMs > 0 && (c.Acceptance == nil || c.Acceptance.Call != nil)
}

// OutsideReportIn returns the one that a change with a token records.
func OutsideReportIn(change *Change) *tesselv1.Report {
	accepted := change.GetAccept()
	report := &tesselv1.OutsideReport{Token: change.Token, State: tesselv1.CommitmentState_OPEN, By: accepted.GetBy(), Reason: accepted.GetReason()}
	if ending := endingIn(change); ending != nil {
		report.State, report.By, report.Reason, report.Data = ending.State, ending.By, ending.Reason, ending.Data
	}
	return FromOutside(change.Id, report)
}

// FromOutside wraps a report on a commitment for its inbox.
func FromOutside(id string, report *tesselv1.OutsideReport) *tesselv1.Report {
	return &tesselv1.Report{Commitment: id, Outcome: &tesselv1.Report_Outside{Outside: report}}
}

func endingIn(change *Change) *tesselv1.Settlement {
	if ending := change.GetSettle(); ending != nil {
		return ending
	}
	return change.GetContradict()
}

// guardToken is for each change that an outside report makes. A tractor may have been given the report on board.
func (s Step) guardToken(r *Record, change *Change) string {
	made, taken := OutsideReportIn(change).GetOutside(), s.Taken.GetReport()
	if !speaksFor(r.Commitment, made.Token, made.State, s.Format) {
		return "the report matches no saved release of a long action"
	}
	given := taken.GetCommitment() == change.Id && taken.GetOutside().GetState() == made.State && BearingOf(r.Commitment, taken.GetOutside(), s.Format) != Strays
	return unless(given || !s.ashore(), notTaken)
}

func (s Step) guardOutsideEnding(r *Record, change *Change) string {
	if change.Token == nil { // As in earlier formats, which know neither that nor the basis.
		return s.guardReport(r, change)
	}
	return s.guardToken(r, change)
}

func (s Step) guardAcceptance(r *Record, change *Change) string {
	switch c := r.Commitment; {
	case change.Token != nil:
		return s.guardToken(r, change)
	case c.ReportWithinMs == 0:
		return "its release is not of a long action"
	default: // In doubt, a check may have found it.
		return unless(InDoubt.Has(c) || s.owns(c) || s.reportOn(c).GetAccepted() != nil, notVouched)
	}
}

func (s Step) guardStray(_ *Record, change *Change) string {
	taken := s.Taken.GetReport()
	return unless(taken.GetCommitment() == change.Id && taken.GetOutside() != nil, notTaken)
}

// guardDoubtOfWork trusts a tractor with the time, as for its timers.
func (s Step) guardDoubtOfWork(c *tesselv1.Commitment) string {
	if report := s.Taken.GetReport(); report.GetCommitment() == c.Id && OnShownFailure(c, report.GetOutside(), s.Format) != nil {
		return ""
	}
	notice := s.Taken.GetSilence()
	late := notice.GetCommitment() == c.Id && notice.ReportByUnixMs == ReportBy(c)
	return unless(late || c.Promise.GetOnBoard() && !s.ashore(), "its work is accepted, and its report is not late")
}

func noteAcceptance(c *tesselv1.Commitment, change *Change) {
	c.Acceptance, c.LastFailure, c.NotBefore = change.GetAccept(), "", nil
}

func noteStray(c *tesselv1.Commitment, change *Change) { c.StrayReport = change.GetStrayReport() }
