package commitment

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Only its holder changes a commitment. All others leave a note in its inbox, which the shard passes on only if it is news.

func wrongState(format string, args ...any) *tesselv1.Refusal {
	return refusal.New(refusal.WrongState, format, args...)
}

// JudgeReport says whether a report tells the holder anything new.
func JudgeReport(c *tesselv1.Commitment, report *tesselv1.Report) (bool, *tesselv1.Refusal) {
	if !Concerns(report, c) || c.EchoMs > 0 && provesUnstarted(report) {
		return false, wrongState("commitment %s is not under the release that the report names", c.Id)
	}
	if report.GetAccepted() != nil {
		return takesAcceptance(c), nil
	}
	ending := report.GetSettled().GetState()
	if report.GetUnstarted() {
		ending = tesselv1.CommitmentState_CANCELLED
	}
	if !ending.Settled() {
		return (Open &^ Accepted).Has(c), nil
	}
	return Unsettled.Has(c) || contradicts(c, ending), nil
}

// JudgeWish says whether a wish to cancel is new.
func JudgeWish(c *tesselv1.Commitment, format uint32) (bool, *tesselv1.Refusal) {
	switch {
	case Unsettled.Has(c):
		return !c.CancelRequested || format >= RecordsStops && AwaitsCancel(c), nil
	case cancels(c.Settlement) && (c.CancelRequested || isWithdrawal(c.Settlement)):
		return false, nil
	default:
		return false, wrongState("commitment %s is %s, which is final", c.Id, c.State)
	}
}

// JudgeRuling says whether a ruling is new. c is as it is shown, with any ruling that is pending. firstRules is as in Step.
func JudgeRuling(c *tesselv1.Commitment, posted *tesselv1.Ruling, firstRules bool) (bool, *tesselv1.Refusal) {
	ruling := posted.Settlement
	second := CheckFirstRuling(c, ruling)
	switch {
	case !firstRules && (second != nil || c.PendingRuling != nil):
		return false, second
	case ruled(c) && c.State == ruling.State:
		return false, nil
	case !InDoubt.Has(c):
		return false, wrongState("commitment %s is %s, and only one in doubt can be ruled on", c.Id, c.State)
	case posted.IdempotencyKey != "" && posted.IdempotencyKey != c.IdempotencyKey:
		return false, wrongState("commitment %s is in doubt under the key %q, and the ruling is on another", c.Id, c.IdempotencyKey)
	case c.PendingRuling != nil && c.PendingRuling.State != ruling.State:
		return false, second
	case posted.ReleasedAt == 0: // An earlier release posted it.
		return true, nil
	default:
		later := CheckRuledRelease(c, ruling.GetState(), posted.ReleasedAt)
		return later == nil, later
	}
}

// CheckHeeded refuses a step that takes a note which will not come again, and leaves undone what it calls for.
// r is the record that the note is on, or any that is released to a run that has ended, as the step leaves it.
func (s Step) CheckHeeded(r *Record) *tesselv1.Refusal {
	switch c, report := r.Commitment, s.Taken.GetReport(); {
	case s.Taken.GetRunEnded() != nil && r.Orphaned != "" && Open.Has(c):
		return wrongState("commitment %s must be put in doubt, since its run ended", c.Id)
	case RetryIsDue(c, s.Taken.GetHandlerRetry()):
		return wrongState("the handler of commitment %s must run again", c.Id)
	case report.GetUnstarted() && Under(c, report.Release):
		return wrongState("commitment %s must be handed back or cancelled, since its run gave it up", c.Id)
	default:
		return nil
	}
}
