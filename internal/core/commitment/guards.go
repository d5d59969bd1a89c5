package commitment

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Step is what a shard knows of a step whose changes it checks.
type Step struct {
	Entry *tesselv1.Entry
	// Taken is the inbox item that it takes, or nil.
	Taken *tesselv1.InboxItem
	// Granted is as in pb.Step.
	Granted string
	// Live has the runs that had not ended before it.
	Live map[uint64]*pb.RunRow
	// Rebooted is the run that it ends by beginning, or 0.
	Rebooted uint64
	// ByTractor says that its writer cannot know what reached the shard while it was away.
	ByTractor bool
	// FirstRules says that it must get the first release's verdict.
	FirstRules bool
	// KnowsTerms says that its format is that one, or later.
	KnowsTerms bool
	// GivesUpDoubts says the same of that one.
	GivesUpDoubts bool
	// Format is that of its batch.
	Format uint32
}

// Reasons that more than one rule gives.
const (
	notGranted         = "only the step that takes or brings the grant may record it"
	awaitsKey          = "its key is not granted"
	releasedAlready    = "it is released already"
	notReleased        = "it is not released"
	notOpenAndReleased = "it is not open and released"
	notClosable        = "only a commitment in doubt with a chosen key is cancelled by its closing"
	noRulingAgainst    = "it has no ruling that this disagrees with"
	calledBefore       = "an earlier call may have been carried out"
	notVouched         = "the run that has the release did not say so"
	notTaken           = "only the step that takes a report may record it"
	wasAccepted        = "the outside system has accepted its work"
)

func unless(allowed bool, reason string) string {
	if allowed {
		return ""
	}
	return reason
}

func (s Step) guardGrant(r *Record, _ *Change) string {
	c, verdict := r.Commitment, s.Taken.GetVerdict()
	granted := s.Granted == c.Id || verdict.GetGranted() && verdict.Commitment == c.Id
	return unless(c.AwaitingKey && granted, notGranted)
}

func (s Step) guardRelease(r *Record, _ *Change) string {
	switch c := r.Commitment; {
	case c.Release != nil && !MayRepeat(c):
		return releasedAlready
	case c.AwaitingKey && (s.Format < ReleasesEarly || s.ByTractor || !mayReleaseEarly(c, s.Entry)):
		return awaitsKey
	case s.releasesAhead(c):
		return "the commitment that it follows is not fulfilled"
	default:
		return unless(s.Entry.HandOver == nil, "a step that hands over may release nothing")
	}
}

func (s Step) guardHandBack(r *Record, _ *Change) string {
	switch c := r.Commitment; {
	case c.Release == nil:
		return notReleased
	case c.Repeats > 0:
		return calledBefore
	case c.Acceptance != nil:
		return wasAccepted
	case provesUnused(s.Taken.GetVerdict(), c):
		return ""
	case InDoubt.Has(c) && c.EchoMs == 0 && !s.FirstRules:
		return unless(s.reportOn(c).GetUnstarted(), "it is in doubt, and the run that has the release has not said that it never started")
	case InDoubt.Has(c) || s.orphaned(r):
		return "it is in doubt, and may never be sent again"
	default:
		return unless(s.owns(c) || s.reportOn(c).GetUnstarted(), "only the run that has the release can hand it back")
	}
}

func (s Step) guardDoubt(r *Record, _ *Change) string {
	c := r.Commitment
	if Accepted.Has(c) {
		return s.guardDoubtOfWork(c)
	}
	if verdict := s.Taken.GetVerdict(); InDoubt.Has(c) { // Only the loss of its key gives a doubt a new reason.
		return unless(ReleasedEarly(c) && c.EchoMs > 0 && verdict.GetCommitment() == c.Id && !verdict.Granted, notOpenAndReleased)
	}
	if c.EchoMs > 0 {
		return ""
	}
	if c.Release == nil {
		return notOpenAndReleased
	}
	if s.KnowsTerms && s.ByTractor && c.Promise.GetStartsOffline() {
		return "" // So that it can be repeated after a reboot, with no word from the site.
	}
	// Once the run has ended any step may record the doubt, since a tractor that
	// rebooted offline knows neither the notice nor the reports that wait for it.
	ended := s.orphaned(r) || s.Live[c.Release.Run] == nil || s.Taken.GetRunEnded().GetRun() == c.Release.Run
	return unless(ended || s.owns(c) || s.reportOn(c) != nil, "the run that has the release has neither ended nor reported")
}

func (s Step) guardFreshKey(r *Record, change *Change) string {
	c, fresh := r.Commitment, change.GetFreshKey()
	switch {
	case c.Promise.GetKey() != "":
		return "the application chose its key"
	case fresh.GetOldKey() != c.IdempotencyKey || fresh.NewKey != nextKey(c):
		return "those are not its present key and its next"
	case fresh.Basis == tesselv1.Basis_LOOKUP:
		return ""
	}
	report := s.reportOn(c)
	noEffect := report.GetUnstarted() || cancels(report.GetSettled())
	return unless(fresh.Basis == tesselv1.Basis_REPORT && noEffect && c.Repeats == 0 && c.Acceptance == nil, "nothing proves that its action never ran")
}

func (s Step) guardWithdrawal(r *Record, change *Change) string {
	if s.KnowsTerms && r.Commitment.Promise.GetStartsOffline() {
		return "a tractor may have started it in steps that were never saved"
	}
	if r.Commitment.Release == nil {
		return ""
	}
	return s.guardReport(r, change)
}

func (s Step) guardReport(r *Record, change *Change) string {
	c, settled := r.Commitment, change.GetSettle()
	if cancels(settled) && c.Repeats > 0 && (settled.Basis == tesselv1.Basis_UNSTARTED || !refusalSettles(c)) {
		return calledBefore
	}
	if settled.Basis == tesselv1.Basis_UNSTARTED && c.Acceptance != nil {
		return wasAccepted
	}
	return unless(s.vouches(c, settled), notVouched)
}

func (s Step) guardLookup(r *Record, change *Change) string {
	c := r.Commitment
	return unless(InDoubt.Has(c) || s.takesFinding(c, change.GetSettle().State), "only a commitment in doubt is settled by a lookup")
}

func (s Step) guardClosing(r *Record, change *Change) string {
	return unless(s.guardLookup(r, change) == "" && r.Commitment.Promise.GetKey() != "" && cancels(change.GetSettle()), notClosable)
}

func (s Step) guardRuling(r *Record, change *Change) string {
	c, ruling := r.Commitment, s.Taken.GetRuling()
	follows := ruling.GetCommitment() == c.Id && sameRuling(change.GetSettle(), ruling.Settlement)
	return unless(takesRuling(c) && follows, "only the step that takes a ruling on a commitment in doubt may apply it, as it was given")
}

func (Step) guardOverdue(r *Record, _ *Change) string {
	return unless(r.Commitment.Promise.GetDeadline() != nil && !r.Commitment.Overdue, "it has no deadline left to miss")
}

func (s Step) guardContradiction(r *Record, change *Change) string {
	c, evidence := r.Commitment, change.GetContradict()
	if change.Token != nil && evidence.State != c.State {
		return s.guardToken(r, change)
	}
	if s.takesFinding(c, evidence.State) && findingDisproves(c, evidence) {
		return ""
	}
	if contestable := ruled(c) || s.Format >= KeepsLateAnswers && answerDisproves(c, evidence); !contestable || evidence.State == c.State {
		return noRulingAgainst
	}
	return unless(evidence.Basis == tesselv1.Basis_LOOKUP || s.vouches(c, evidence), "only evidence can contradict a ruling")
}

func (s Step) guardRetry(r *Record, _ *Change) string {
	onBoard := s.Format >= RetriesOnBoard && !s.ashore() && r.Commitment.HandlerFailures > 0
	return unless(onBoard || RetryIsDue(r.Commitment, s.Taken.GetHandlerRetry()), "only the step that takes the call to run its handler again may record that")
}

// forbidsOfEcho says why a step may not make a change to an unsettled commitment that may have run before a restore.
func (s Step) forbidsOfEcho(c *tesselv1.Commitment, change *Change) string {
	settled := change.GetSettle()
	basis := settled.GetBasis()
	asked := basis == tesselv1.Basis_LOOKUP || basis == tesselv1.Basis_KEY_CLOSED
	// The first release took one release and one key to be a commitment's last. A tractor may still run it.
	lenient := s.FirstRules || s.ByTractor
	neverStarted := lenient && c.Release != nil && InDoubt.Has(c)
	switch {
	case change.GetRelease() && !MayRepeat(c), change.GetFreshKey() != nil, basis == tesselv1.Basis_UNSTARTED && !neverStarted,
		cancels(settled) && basis == tesselv1.Basis_REPORT && !lenient && !refusalSettles(c):
		return "it may have run between a backup and its restore"
	case c.AwaitingKey && asked:
		return awaitsKey
	case cancels(settled) && asked && (c.Reopened || !lenient && c.Promise.GetKey() == ""):
		return "it may have run under another key"
	default:
		return ""
	}
}

// vouches reports whether a settlement is the word of the run that has the release.
func (s Step) vouches(c *tesselv1.Commitment, settled *tesselv1.Settlement) bool {
	switch settled.Basis {
	case tesselv1.Basis_REPORT:
		return s.owns(c) || s.reportOn(c).GetSettled().GetState() == settled.State
	case tesselv1.Basis_UNSTARTED:
		return s.owns(c) || provesUnstarted(s.reportOn(c))
	default:
		return false
	}
}

// owns reports whether the step's writer has a commitment's release.
func (s Step) owns(c *tesselv1.Commitment) bool { return c.Release.GetRun() == s.Entry.Run }

// orphaned reports whether a commitment's run has lost it, before this step or by it.
func (s Step) orphaned(r *Record) bool {
	c := r.Commitment
	return r.Orphaned != "" || c.Release.Run == s.Rebooted && !s.reportOn(c).GetUnstarted()
}

// reportOn returns the report that the step takes, if it is on the commitment's present release.
func (s Step) reportOn(c *tesselv1.Commitment) *tesselv1.Report {
	if report := s.Taken.GetReport(); report.GetCommitment() == c.Id && Concerns(report, c) {
		return report
	}
	return nil
}
