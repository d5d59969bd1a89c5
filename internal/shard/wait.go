package shard

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// explained adds to a commitment what is in no journal: a ruling or an ending that waits, and why it has not
// started as far as the shard knows. Its host knows the rest.
func (v *view) explained(h *head, c *tesselv1.Commitment) *tesselv1.Commitment {
	c = v.withRuling(h, c)
	var ending *tesselv1.OutsideReport
	if h.InboxItems > 0 && c.ReportWithinMs > 0 {
		ending = v.waitingEnding(h, c, v.storedRules())
	}
	if ending == nil && !commitment.Unreleased.Has(c) {
		return c
	}
	holder := v.authority(h).Holder.GetHost()
	wait := &tesselv1.Wait{Host: holder.GetName()}
	switch quiet := time.Duration(v.quiet(h)) * time.Millisecond; {
	case ending.GetState() == tesselv1.CommitmentState_FULFILLED:
		wait.Cause, wait.Reason = tesselv1.Wait_REPORTED, ending.By+" has reported it done, which its subject's host has yet to record"
	case ending != nil:
		wait.Cause, wait.Reason = tesselv1.Wait_REPORTED, ending.By+" has reported it failed, which its subject's host has yet to record"
	case holder == nil:
		wait.Cause, wait.Reason = tesselv1.Wait_HOST, "no host runs its subject"
	case c.Promise.GetOnBoard() && !holder.IsTractor():
		wait.Cause, wait.Reason = tesselv1.Wait_ON_BOARD, "only a tractor may start it, and "+holder.Name+" runs its subject"
	case c.AwaitingKey:
		wait.Cause, wait.Reason = tesselv1.Wait_KEY, "its key is not granted yet"
	case commitment.AwaitsPrior(c):
		wait.Cause, wait.Reason = tesselv1.Wait_PRIOR, "it follows commitment "+c.Promise.After+", which is not fulfilled"
	case quiet > 0:
		wait.Cause, wait.Reason = tesselv1.Wait_LEASE, fmt.Sprintf("an earlier host of its subject may start an action for up to %v more", quiet)
	case holder.IsTractor():
		wait.Cause, wait.Reason = tesselv1.Wait_TRACTOR, holder.Name+" has not released it, and can only while it is linked and synced"
	default:
		wait.Cause, wait.Reason = tesselv1.Wait_TURN, "it waits on "+holder.Name+" behind other calls, or for its next try"
	}
	told := commitment.Copy(c)
	told.Wait, told.PendingRuling = wait, c.PendingRuling
	return told
}

// withRuling adds to a commitment, as it is shown, the ruling on it that waits in the inbox.
func (v *view) withRuling(h *head, c *tesselv1.Commitment) *tesselv1.Commitment {
	if c.State.Settled() {
		return c
	}
	if ruling := v.waiting(h, aboutRuling(c.Id)).GetRuling(); ruling != nil {
		c = commitment.Copy(c)
		c.PendingRuling = ruling.Settlement
	}
	return c
}
