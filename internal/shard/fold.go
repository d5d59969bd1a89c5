package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/subject"
)

// Fold returns a commitment as it stands after a valid change, which entry holds.
// c is nil for a change that opens it, and is never modified.
func Fold(c *tesselv1.Commitment, owner string, change *tesselv1.CommitmentChange, entry *tesselv1.Entry) *tesselv1.Commitment {
	if promise := change.GetOpen(); promise != nil {
		return &tesselv1.Commitment{
			Subject:        owner,
			Id:             change.Id,
			State:          tesselv1.CommitmentState_OPEN,
			Promise:        promise,
			IdempotencyKey: subject.IdempotencyKey(owner, change.Id, promise.Key),
			OpenedAt:       entry.Position,
			AwaitingKey:    promise.Key != "",
			EchoMs:         entry.EchoMs,
			Reopened:       entry.EchoMs > 0,
		}
	}
	next := shallowCopy(c)
	if change.HandlerFailure != "" {
		next.HandlerFailure, next.HandlerFailures = change.HandlerFailure, c.HandlerFailures+1
	} else if change.GetSettle() != nil || change.GetHandlerRetried() {
		// A subject that has heard how it ended need not hear that it was late.
		next.HandlerFailure, next.HandlerFailures = "", 0
	}
	switch change := change.Change.(type) {
	case *tesselv1.CommitmentChange_KeyGranted:
		next.AwaitingKey = false
	case *tesselv1.CommitmentChange_Release:
		if c.State == tesselv1.CommitmentState_IN_DOUBT || c.EchoMs > 0 {
			next.State, next.Repeats = tesselv1.CommitmentState_OPEN, c.Repeats+1
		}
		next.Release = &tesselv1.Release{Run: entry.Run, Epoch: entry.Epoch, Position: entry.Position}
	case *tesselv1.CommitmentChange_HandBack:
		next.State, next.Release = tesselv1.CommitmentState_OPEN, nil
	case *tesselv1.CommitmentChange_FreshKey:
		next.State, next.Release, next.Repeats = tesselv1.CommitmentState_OPEN, nil, 0
		next.IdempotencyKey, next.FreshKeys = change.FreshKey.GetNewKey(), c.FreshKeys+1
	case *tesselv1.CommitmentChange_Doubt:
		next.State, next.Doubt = tesselv1.CommitmentState_IN_DOUBT, change.Doubt
	case *tesselv1.CommitmentChange_Settle:
		next.State, next.Settlement, next.AwaitingKey = change.Settle.GetState(), change.Settle, false
	case *tesselv1.CommitmentChange_CancelRequested:
		next.CancelRequested = true
	case *tesselv1.CommitmentChange_Overdue:
		next.Overdue = true
	case *tesselv1.CommitmentChange_Contradict:
		next.Contradiction = change.Contradict
	}
	return next
}

func shallowCopy(c *tesselv1.Commitment) *tesselv1.Commitment {
	return &tesselv1.Commitment{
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
		FreshKeys:       c.FreshKeys,
		Repeats:         c.Repeats,
		EchoMs:          c.EchoMs,
		Reopened:        c.Reopened,
	}
}
