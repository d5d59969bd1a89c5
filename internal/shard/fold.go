package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Fold returns a commitment as it stands after a valid change, which entry holds.
// c is nil for a change that opens it, and is never modified.
func Fold(c *tesselv1.Commitment, owner string, change *tesselv1.CommitmentChange, entry *tesselv1.Entry) *tesselv1.Commitment {
	after := new(tesselv1.Commitment)
	if c != nil {
		copyCommitment(after, c)
	}
	var release *tesselv1.Release
	if change.GetRelease() {
		release = new(tesselv1.Release)
	}
	fold(after, release, owner, change, entry)
	return after
}

// fold is Fold in place, but leaves alone what c points to. It uses release's memory for a new one.
func fold(c *tesselv1.Commitment, release *tesselv1.Release, owner string, change *tesselv1.CommitmentChange, entry *tesselv1.Entry) {
	if promise := change.GetOpen(); promise != nil {
		*c = tesselv1.Commitment{
			Subject:         owner,
			Id:              change.Id,
			State:           tesselv1.CommitmentState_OPEN,
			Promise:         promise,
			IdempotencyKey:  subject.IdempotencyKey(owner, change.Id, promise.Key),
			OpenedAt:        entry.Position,
			AwaitingKey:     promise.Key != "",
			EchoMs:          entry.EchoMs,
			EchoUntilUnixMs: entry.EchoUntilUnixMs,
			Reopened:        entry.EchoMs > 0,
		}
		return
	}
	if change.HandlerFailure != "" {
		c.HandlerFailure, c.HandlerFailures = change.HandlerFailure, c.HandlerFailures+1
		c.OverduePutOff = change.OverduePutOff
	} else if change.GetSettle() != nil || change.GetHandlerRetried() {
		// A subject that has heard how it ended need not hear that it was late.
		c.HandlerFailure, c.HandlerFailures, c.OverduePutOff = "", 0, false
	}
	if change.NotBefore != nil || change.GetRelease() || change.GetSettle() != nil {
		c.NotBefore = change.NotBefore
	}
	switch change := change.Change.(type) {
	case *tesselv1.CommitmentChange_KeyGranted:
		c.AwaitingKey = false
	case *tesselv1.CommitmentChange_Release:
		if c.State == tesselv1.CommitmentState_IN_DOUBT || c.EchoMs > 0 {
			c.State, c.Repeats = tesselv1.CommitmentState_OPEN, c.Repeats+1
		}
		release.Run, release.Epoch, release.Position, c.Release = entry.Run, entry.Epoch, entry.Position, release
	case *tesselv1.CommitmentChange_HandBack:
		c.HandedBack = c.HandedBack || c.State == tesselv1.CommitmentState_IN_DOUBT
		c.State, c.Release = tesselv1.CommitmentState_OPEN, nil
	case *tesselv1.CommitmentChange_FreshKey:
		c.State, c.Release, c.Repeats, c.HandedBack = tesselv1.CommitmentState_OPEN, nil, 0, false
		c.IdempotencyKey, c.FreshKeys = change.FreshKey.GetNewKey(), c.FreshKeys+1
	case *tesselv1.CommitmentChange_Doubt:
		c.State, c.Doubt = tesselv1.CommitmentState_IN_DOUBT, change.Doubt
	case *tesselv1.CommitmentChange_Settle:
		c.State, c.Settlement, c.AwaitingKey = change.Settle.GetState(), change.Settle, false
	case *tesselv1.CommitmentChange_CancelRequested:
		c.CancelRequested = true
	case *tesselv1.CommitmentChange_Overdue:
		c.Overdue = true
	case *tesselv1.CommitmentChange_Contradict:
		c.Contradiction = change.Contradict
	}
}

func shallowCopy(c *tesselv1.Commitment) *tesselv1.Commitment {
	to := new(tesselv1.Commitment)
	copyCommitment(to, c)
	return to
}

func copyCommitment(to, c *tesselv1.Commitment) {
	*to = tesselv1.Commitment{
		Subject:         c.Subject,
		Id:              c.Id,
		State:           c.State,
		Promise:         c.Promise,
		IdempotencyKey:  c.IdempotencyKey,
		OpenedAt:        c.OpenedAt,
		AwaitingKey:     c.AwaitingKey,
		Release:         c.Release,
		Doubt:           c.Doubt,
		CancelRequested: c.CancelRequested,
		Overdue:         c.Overdue,
		Settlement:      c.Settlement,
		Contradiction:   c.Contradiction,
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
	}
}
