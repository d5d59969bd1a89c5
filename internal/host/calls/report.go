package calls

import (
	"cmp"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Settlement is what a result proves, or nil.
func (s *Shard) Settlement(result kind.Result, basis tesselv1.Basis) *tesselv1.Settlement {
	into := prefetch.New[tesselv1.Settlement]()
	into.Basis, into.By, into.Reason, into.Data = basis, s.Self.Name, result.Reason, result.Data
	switch result.Ending {
	case kind.Done:
		into.State = tesselv1.CommitmentState_FULFILLED
	case kind.Failed:
		into.State = tesselv1.CommitmentState_CANCELLED
	default:
		return nil
	}
	if len(into.Data) > limits.RequestBytes {
		into.Reason, into.Data = fmt.Sprintf("the answer of %d bytes is too large to keep. %s", len(into.Data), into.Reason), nil
	}
	into.Reason = refusal.Clip(into.Reason)
	return into
}

// Report has room for its usual outcome.
type Report struct {
	tesselv1.Report
	settled tesselv1.Report_Settled
}

// FillReport says what became of a release.
func (s *Shard) FillReport(report *Report, c *tesselv1.Commitment, result kind.Result) {
	report.Commitment, report.Release = c.Id, c.Release
	switch report.settled.Settled = s.Settlement(result, tesselv1.Basis_REPORT); {
	case report.settled.Settled != nil:
		report.Outcome = &report.settled
	case result.Ending == kind.NotSent:
		report.Outcome = &tesselv1.Report_Unstarted{Unstarted: true}
	case Accepts(c, result):
		report.Outcome = &tesselv1.Report_Accepted{Accepted: &tesselv1.Acceptance{By: s.Self.Name, Reason: refusal.Clip(result.Reason)}}
	case result.Ending == kind.Accepted:
		report.Outcome = &tesselv1.Report_Unknown{Unknown: refusal.Clip(TakenOn + result.Reason)}
	default:
		report.Outcome = &tesselv1.Report_Unknown{Unknown: refusal.Clip(cmp.Or(result.Reason, "the action's outcome is unknown"))}
	}
}

// Accepts reports whether a call or a check has found the outside system at work. That needs a release whose token it was given.
func Accepts(c *tesselv1.Commitment, result kind.Result) bool {
	return result.Ending == kind.Accepted && c.ReportWithinMs > 0
}

// TakenOn begins the doubt of an action that was accepted though it is not long. Journals have these words, so they must not change.
const TakenOn = "the outside system has taken the work on, and has no way to report its end: "
