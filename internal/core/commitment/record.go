package commitment

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Record is a commitment as its journal has it, with what only its shard knows. A host has the commitment alone.
type Record = pb.CommitmentRow

// Shown returns a commitment as the public sees it: in doubt from the moment
// that its run ends or its report is late, before any holder has written that down.
func Shown(r *Record) *tesselv1.Commitment {
	if r.Orphaned == "" || !Open.Has(r.Commitment) {
		return r.Commitment
	}
	c := Copy(r.Commitment)
	c.State, c.Doubt = tesselv1.CommitmentState_IN_DOUBT, r.Orphaned
	return c
}

// Copy returns a copy that shares what c points to, and lacks what is worked out for each read.
func Copy(c *tesselv1.Commitment) *tesselv1.Commitment {
	to := new(tesselv1.Commitment)
	copyTo(to, c)
	return to
}

// WithoutData returns a copy that lacks the payload and the answers.
func WithoutData(c *tesselv1.Commitment) *tesselv1.Commitment {
	if c = c.CloneVT(); c.Promise != nil {
		c.Promise.Data = nil
	}
	for _, ending := range []*tesselv1.Settlement{c.Settlement, c.Contradiction} {
		if ending != nil {
			ending.Data = nil
		}
	}
	return c
}

// CopyRecord is Copy for a record that no other goroutine has, into memory that has room for a commitment.
func CopyRecord(to, r *Record) {
	c := to.Commitment
	overwrite(to, r)
	overwrite(c, r.Commitment)
	to.Commitment, c.Wait, c.PendingRuling, c.Abandonments = c, nil, nil, 0
}

// overwrite copies a message with its hidden fields, which only reflection sets.
func overwrite[M any](to, from *M) { *to = *from }

func copyTo(to, c *tesselv1.Commitment) {
	*to = tesselv1.Commitment{
		Subject:         c.Subject,
		Id:              c.Id,
		State:           c.State,
		Promise:         c.Promise,
		IdempotencyKey:  c.IdempotencyKey,
		OpenedAt:        c.OpenedAt,
		AwaitingKey:     c.AwaitingKey,
		Release:         c.Release,
		SuspectKeys:     c.SuspectKeys,
		Doubt:           c.Doubt,
		CancelRequested: c.CancelRequested,
		Overdue:         c.Overdue,
		Settlement:      c.Settlement,
		Contradiction:   c.Contradiction,
		CancelWithdrawn: c.CancelWithdrawn,
		HandlerFailure:  c.HandlerFailure,
		HandlerFailures: c.HandlerFailures,
		OverduePutOff:   c.OverduePutOff,
		FreshKeys:       c.FreshKeys,
		Repeats:         c.Repeats,
		HandedBack:      c.HandedBack,
		EchoMs:          c.EchoMs,
		EchoUntilUnixMs: c.EchoUntilUnixMs,
		Reopened:        c.Reopened,
		NotBefore:       c.NotBefore,
		LastFailure:     c.LastFailure,
		PriorFulfilled:  c.PriorFulfilled,
		Unmet:           c.Unmet,
		SentTo:          c.SentTo,
		System:          c.System,
		FirstCallUnixMs: c.FirstCallUnixMs,
		KeySpelling:     c.KeySpelling,
		ReportWithinMs:  c.ReportWithinMs,
		Acceptance:      c.Acceptance,
		StrayReport:     c.StrayReport,
		Stop:            c.Stop,
	}
}
