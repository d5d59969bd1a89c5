package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// A commitment leaves doubt unsettled in three ways. It is handed back if its run says that it never
// started. It gets a fresh key if nothing ran under its own, and that may be closed. Or it is repeated,
// if its action allows that. spec/again.pml is the model of these rules.

// MayRepeat reports whether a commitment may be released although its action may have run.
func MayRepeat(c *tesselv1.Commitment) bool {
	repeat := c.Promise.GetRepeat()
	return !c.CancelRequested && (repeat == tesselv1.Repeat_HARMLESS || repeat == tesselv1.Repeat_DEDUPLICATED && c.EchoMs == 0)
}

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
	case provesUnstarted(report) && c.Repeats > 0:
		unknown = "its last repeat was not carried out, but an earlier call may have been"
	case settled.GetBasis() == tesselv1.Basis_REPORT && settled.State == tesselv1.CommitmentState_CANCELLED && !refusalSettles(c):
		unknown = refusal.Clip("one call was refused, but another may have been carried out: " + settled.Reason)
	default:
		return report
	}
	return &tesselv1.Report{Commitment: report.Commitment, Release: report.Release, NotBefore: report.NotBefore, Outcome: &tesselv1.Report_Unknown{Unknown: unknown}}
}

// NextKey is the change of key that is due to a commitment whose key the runtime made.
func NextKey(c *tesselv1.Commitment, basis tesselv1.Basis, reason string) *tesselv1.FreshKey {
	return &tesselv1.FreshKey{OldKey: c.IdempotencyKey, NewKey: subject.FreshKey(c.Subject, c.Id, c.FreshKeys+1), Basis: basis, Reason: reason}
}

func (d *draft) forbidsFreshKey(c *tesselv1.Commitment, fresh *tesselv1.FreshKey) string {
	switch due := NextKey(c, 0, ""); {
	case c.State != tesselv1.CommitmentState_IN_DOUBT:
		return "it is not in doubt"
	case c.Promise.GetKey() != "":
		return "the application chose its key"
	case fresh.GetOldKey() != due.OldKey || fresh.NewKey != due.NewKey:
		return "those are not its present key and its next"
	case fresh.Basis == tesselv1.Basis_LOOKUP:
		return ""
	}
	report := d.reportOn(c)
	noEffect := report.GetUnstarted() || report.GetSettled().GetState() == tesselv1.CommitmentState_CANCELLED
	return unless(fresh.Basis == tesselv1.Basis_REPORT && noEffect && c.Repeats == 0, "nothing proves that its action never ran")
}

// confirmRelease is the last word before an action starts that has been in doubt. A holder
// may have left that doubt before it saw a ruling or a wish, and a tractor cannot be refused for it.
func (v *view) confirmRelease(c *pb.Confirm) *tesselv1.Refusal {
	if c.Commitment == "" {
		return nil
	}
	h, owed := v.head(c.Subject), v.commitment(c.Subject, c.Commitment).GetCommitment()
	switch {
	case owed.GetState() != tesselv1.CommitmentState_OPEN || owed.Release.GetPosition() != c.ReleasedAt:
		return wrongState("the commitment is no longer open under that release")
	case owed.CancelRequested, v.waiting(h, aboutRuling(owed.Id)) != nil, v.waiting(h, aboutCancel(owed.Id)) != nil:
		return wrongState("a ruling or a cancel comes first")
	}
	return nil
}
