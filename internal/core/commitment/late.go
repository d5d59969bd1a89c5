package commitment

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// KeepsLateAnswers is the first format in which OnLateAnswer makes changes.
const KeepsLateAnswers = 6

// OnLateAnswer keeps what a call's answer says when it can no longer move its commitment: a wait, or a contradiction. c may be nil.
func OnLateAnswer(c *tesselv1.Commitment, report *tesselv1.Report, format uint32) *Change {
	switch answer := report.GetSettled(); {
	case format < KeepsLateAnswers:
		return nil
	case Unsettled.Has(c) && report.NotBefore != nil && report.NotBefore.AsTime().After(c.NotBefore.AsTime()):
		return Setback(c.Id, "", report.NotBefore)
	case answerDisproves(c, answer) && Concerns(report, c):
		return contradicting(c, answer)
	default:
		return nil
	}
}

// FromWait wraps a target's wait for the commitment's inbox. It names no release, and so puts none in doubt.
func FromWait(id string, notBefore *timestamppb.Timestamp) *tesselv1.Report {
	return &tesselv1.Report{Commitment: id, NotBefore: notBefore, Outcome: &tesselv1.Report_Unknown{Unknown: "its target asked for a wait"}}
}

// answerDisproves is false for the refusal of one call of several, which says nothing against another's success. Either may be nil.
func answerDisproves(c *tesselv1.Commitment, answer *tesselv1.Settlement) bool {
	if !Settled.Has(c) || answer.GetBasis() != tesselv1.Basis_REPORT || answer.State == c.State {
		return false
	}
	return !cancels(answer) || c.Repeats == 0 && c.EchoMs == 0 && !c.Promise.GetStartsOffline() && c.Settlement.GetBasis() != tesselv1.Basis_REPORT
}

// FarthestWait is twice as long as a target can ask for. A wait that ends later was dated by a clock that was wrong.
const FarthestWait = 20 * time.Minute

// WithoutMisdatedWait returns c, or a copy that lacks such a wait, which would hide each later one. c may be nil.
func WithoutMisdatedWait(c *tesselv1.Commitment, now time.Time) *tesselv1.Commitment {
	if c.GetNotBefore() == nil || c.NotBefore.AsTime().Sub(now) <= FarthestWait {
		return c
	}
	without := new(tesselv1.Commitment)
	copyTo(without, c)
	without.NotBefore = nil
	return without
}
