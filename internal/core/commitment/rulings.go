package commitment

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// ruled reports whether an operator has settled a commitment.
func ruled(c *tesselv1.Commitment) bool { return c.Settlement.GetBasis() == tesselv1.Basis_RULING }

// takesRuling holds for one that has left doubt too. The ruling was accepted while it was in doubt, and comes before any new release.
// The doubt of accepted work may have been known to its shard alone.
func takesRuling(c *tesselv1.Commitment) bool {
	return InDoubt.Has(c) || c.GetDoubt() != "" || c.GetAcceptance() != nil
}

func sameRuling(a, b *tesselv1.Settlement) bool {
	return a.State == b.State && a.By == b.By && a.Reason == b.Reason && a.KeepsEcho == b.KeepsEcho && a.NotStarted == b.NotStarted
}

// contradicts reports whether evidence of an ending is the first against a ruling.
func contradicts(c *tesselv1.Commitment, ending tesselv1.CommitmentState) bool {
	return ruled(c) && !Disproves(c.Contradiction) && ending != c.State
}

// Disproves reports whether a contradiction, or nil, is evidence of another ending. One that is not gives way to such evidence.
func Disproves(contradiction *tesselv1.Settlement) bool {
	return contradiction.GetState().Settled() && contradiction.Basis != tesselv1.Basis_RULING
}

// ShowsCrossedRulings is the first format in which a contradiction may be no evidence.
const ShowsCrossedRulings = 6

// CrossedRuling returns the contradiction of a record that has just been settled, if a ruling crossed what its holder knew, or else nil.
// pending is the ruling that still waits, or nil. Only the shard knows both sides, so this is in no journal.
func CrossedRuling(r *Record, pending *tesselv1.Settlement) *tesselv1.Settlement {
	switch c := r.Commitment; {
	case pending != nil && pending.State != c.State:
		return pending
	case r.OutranRuling && c.Acceptance != nil:
		return CrossedWork(c, c.Acceptance.By)
	default:
		return nil
	}
}

// CrossedWork returns the contradiction in word of work that its site had not heard, if a ruling has cancelled c, or else nil.
func CrossedWork(c *tesselv1.Commitment, by string) *tesselv1.Settlement {
	if !ruled(c) || !cancels(c.Settlement) {
		return nil
	}
	return &tesselv1.Settlement{
		State: tesselv1.CommitmentState_OPEN, Basis: tesselv1.Basis_OUTSIDE_REPORT, By: by,
		Reason: "the work was reported under way, which the site did not know when it took the ruling",
	}
}

// BearsOutCancel reports whether a report says that work has failed which a ruling has cancelled. c may be nil.
func BearsOutCancel(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) bool {
	return format >= ShowsCrossedRulings && Settled.Has(c) && ruled(c) && cancels(c.Settlement) && !c.Settlement.NotStarted && BearingOf(c, report, format) == Agrees
}

// CheckFirstRuling refuses a ruling on a commitment that has another, applied or pending. A repeat passes.
func CheckFirstRuling(c *tesselv1.Commitment, ruling *tesselv1.Settlement) *tesselv1.Refusal {
	first := c.PendingRuling
	if ruled(c) {
		first = c.Settlement
	}
	if first == nil || sameRuling(first, ruling) {
		return nil
	}
	return wrongState("%s has ruled commitment %s %s already: %s", first.By, c.Id, first.State, first.Reason)
}

// CheckRuledKey refuses a ruling that was made on another key than the commitment has now. No key stands for its first.
// A commitment that has a ruling passes: a tractor may have taken a fresh key while that ruling waited for it.
func CheckRuledKey(c *tesselv1.Commitment, key string) *tesselv1.Refusal {
	site, _, _ := strings.Cut(c.Subject, "/")
	switch {
	case c.PendingRuling != nil, ruled(c):
		return nil
	case key == "" && c.FreshKeys > 0:
		return wrongState("commitment %s has gone on under the fresh key %q; find out what became of that one, and name it in the ruling", c.Id, c.IdempotencyKey)
	case key != "" && subject.FullKey(site, key) != c.IdempotencyKey:
		return wrongState("commitment %s is %s under the key %q, and the ruling is on another", c.Id, c.State, c.IdempotencyKey)
	}
	return nil
}

// RuledRelease is what a ruling names, so that it lands only on the doubt that c is in now.
func RuledRelease(c *tesselv1.Commitment) uint64 { return max(c.Release.GetPosition(), c.OpenedAt) }

// MayFollowADoubt reports whether there is room for a doubt between c's opening and its release.
func MayFollowADoubt(c *tesselv1.Commitment) bool { return c.Release.GetPosition() > c.OpenedAt+1 }

// CheckRuledRelease refuses a ruling that was made before the action's latest release. No position stands for the key's first doubt.
// A repeat cannot undo work that was found done. A commitment that has a ruling passes, as in CheckRuledKey.
func CheckRuledRelease(c *tesselv1.Commitment, state tesselv1.CommitmentState, releasedAt uint64) *tesselv1.Refusal {
	laterDoubt := InDoubt.Has(c) && (c.HandedBack || c.Repeats > 0) && c.Promise.GetRepeat() != tesselv1.Repeat_HARMLESS
	switch {
	case releasedAt == 0 && !laterDoubt, c.Release.GetPosition() <= releasedAt, state == tesselv1.CommitmentState_FULFILLED && c.Repeats > 0:
		return nil
	case c.PendingRuling != nil, ruled(c):
		return nil
	}
	return wrongState("commitment %s was released again at position %d; find out what became of that call, and name that position in the ruling", c.Id, c.Release.Position)
}

// CheckRuledEcho refuses to cancel on a finding from before c's latest restore, since the earlier site may have released it again.
// That goes for a harmless action too, since what follows from the cancel is no echo.
// Positions cannot tell, as a restore uses them again. Work that was found done stays so. A commitment that has a ruling passes, as in CheckRuledKey.
func CheckRuledEcho(c *tesselv1.Commitment, state tesselv1.CommitmentState, echoMS uint64) *tesselv1.Refusal {
	switch {
	case c.EchoMs == 0, c.EchoMs == echoMS, state == tesselv1.CommitmentState_FULFILLED:
		return nil
	case c.PendingRuling != nil, !InDoubt.Has(c):
		return nil
	}
	return wrongState("commitment %s is in doubt after a restore or an abandonment; find out whether the lost steps carried it out, and name its echo_ms, %d, in the ruling", c.Id, c.EchoMs)
}

// CheckRuledHistory refuses to cancel on a finding from before an abandonment. The steps that it gave up may have released c
// again, and a later release may have the position of the one that was looked into. The rest is as in CheckRuledEcho.
func CheckRuledHistory(c *tesselv1.Commitment, state tesselv1.CommitmentState, abandonments *uint64) *tesselv1.Refusal {
	switch {
	case abandonments == nil, c.Abandonments <= *abandonments, c.PendingRuling != nil:
		return nil
	case state == tesselv1.CommitmentState_FULFILLED, c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS:
		return nil
	}
	return wrongState("servers were abandoned after commitment %s was looked into; find out whether it was carried out since, and name its abandonments, %d, in the ruling", c.Id, c.Abandonments)
}

// CheckFinding refuses a ruling that rests on a look at c which no longer holds.
func CheckFinding(c *tesselv1.Commitment, req *tesselv1.ResolveCommitmentRequest) *tesselv1.Refusal {
	outdated := cmp.Or(CheckRuledKey(c, req.IdempotencyKey), CheckRuledRelease(c, req.State, req.ReleasedAt), CheckRuledEcho(c, req.State, req.EchoMs), CheckRuledHistory(c, req.State, req.Abandonments))
	if outdated == nil && req.ReportBy != nil {
		return CheckRuledReport(c, req.State, req.ReportBy)
	}
	return outdated
}

// CheckRuledReport refuses to cancel on a finding from before the last word that c's work goes on. A commitment that has a ruling passes, as in CheckRuledKey.
func CheckRuledReport(c *tesselv1.Commitment, state tesselv1.CommitmentState, reportBy *timestamppb.Timestamp) *tesselv1.Refusal {
	if state == tesselv1.CommitmentState_FULFILLED || !InDoubt.Has(c) || c.PendingRuling != nil || c.Acceptance == nil || reportBy.AsTime().UnixMilli() == ReportBy(c) {
		return nil
	}
	return wrongState("the work of commitment %s was reported under way by %s; find out what became of it, and name its report_by, %s, in the ruling",
		c.Id, c.Acceptance.By, c.Acceptance.ReportBy.AsTime().Format(time.RFC3339Nano))
}
