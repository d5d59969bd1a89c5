package actor

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
)

// rests reports whether a call has killed too many processes to be made yet. If so it lists the subject, and arranges to look again.
func (a *Subject) rests(c *tesselv1.Commitment, sort crashguard.CallSort) bool {
	if !sort.MayHaveBeenCalled(c) {
		return false
	}
	deaths, left := a.shard.Guard.RestOfCall(a.ID, a.unended, c, sort)
	if left <= 0 {
		return false
	}
	why := fmt.Sprintf("its process died %d times in a row during a performer's call, so this build puts off the %s of %s", deaths, sort, c.Id)
	if r := a.retries[c.Id]; !r.rested {
		r.rested = true
		a.setRetry(c.Id, r)
		a.shard.Log.Error("a performer rests", "subject", a.ID, "reason", why, "left", left)
	}
	a.noteUnperformed(c, why)
	a.setAlarm(a.uptime() + left)
	// A subject that left memory would forget its probes.
	a.firstCheckAt = max(a.firstCheckAt, a.uptime()+left+time.Second)
	return true
}

// probeOfCall runs in the subject's turn.
func (a *Subject) probeOfCall(c *tesselv1.Commitment, sort crashguard.CallSort) *crashguard.CallProbe {
	if !sort.MayHaveBeenCalled(c) || a.shard.Policy.Marks == nil && (a.suspected == 0 || c.OpenedAt > a.inherited) {
		return nil
	}
	suspect := sort.Suspect(c)
	firstCheck := sort == crashguard.CheckCall && a.retries[c.Id].unasked && c.Repeats+c.FreshKeys == 0
	if firstCheck || a.clearedCalls[suspect] {
		return nil
	}
	return a.shard.Guard.NewCallProbe(a.ID, a.mailbox, a.unended, c, sort)
}

func (a *Subject) clearCall(suspect uint64) {
	// A subject that is never idle would keep them all. One that is forgotten costs only another probe.
	if a.clearedCalls == nil || len(a.clearedCalls) >= 2*limits.Unsettled {
		a.clearedCalls = map[uint64]bool{}
	}
	a.clearedCalls[suspect] = true
	a.unended = without(a.unended, crashguard.UnendedOf(a.unended, pb.TrialInput_PERFORMER_INPUT, suspect))
}
