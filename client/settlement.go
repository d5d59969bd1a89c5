package client

import (
	"time"

	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/settle"
)

// wayBack is the most of a call's time that is kept for its receipt, so that a slow action does not hide a saved step.
const wayBack = 500 * time.Millisecond

// beginAwaiting fits the wait for settlements within the call's deadline.
func (k *call) beginAwaiting() {
	asked := settle.Bound(k.original)
	if asked == 0 || asked > limits.AwaitSettlement {
		k.first.AwaitSettlementMs = k.original.GetAwaitSettlementMs() // A server refuses one that is too long.
		return
	}
	now := time.Now()
	left := k.deadline.Sub(now)
	bound := min(asked, left-min(left/4, wayBack))
	k.awaitUntil, k.first.AwaitSettlementMs = now.Add(bound), uint32(max(bound.Milliseconds(), 1))
}

// awaitLeftMs is what a retry asks for. It is at least 1, so that the receipt still says how the commitments stand.
func (k *call) awaitLeftMs() uint32 {
	if k.awaitUntil.IsZero() {
		return k.req.AwaitSettlementMs
	}
	return uint32(max(time.Until(k.awaitUntil).Milliseconds(), 1))
}
