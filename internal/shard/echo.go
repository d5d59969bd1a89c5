package shard

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// After a backup its site runs on, and does the work that is pending in the backup. The
// restored site does that work again, which is an echo, and so is all that follows from it:
// messages, timers and what handlers make of settlements. An echo starts only harmless actions.
// Each carries for how long the earlier site may have run on after it, so a chain of timers ends.

// SetBy returns a timer as an entry sets it. The earlier site cannot have fired one that waits for longer than it ran on.
func SetBy(entry *tesselv1.Entry, timer *tesselv1.Timer) *tesselv1.SetTimer {
	set := &tesselv1.SetTimer{Timer: timer, SetAt: entry.Position}
	if entry.EchoMs > 0 && timer.Due != nil {
		wait := timer.Due.AsTime().UnixMilli() - entry.Time.AsTime().UnixMilli()
		if timer.EarlierWaitMs > 0 {
			wait = min(wait, int64(timer.EarlierWaitMs))
		}
		set.EchoMs = echoAfter(entry.EchoMs, wait)
	}
	return set
}

// RestoreSlack is for how long after a restore the earlier site is taken to have run on, since their clocks may differ.
const RestoreSlack = time.Minute

// EarliestTime is when the earlier site can first have taken the step of which an entry is the echo. A restored site's epochs
// count on from the time of its restore. In a site that was never restored, the entry's own time has to stand for that.
func EarliestTime(entry *tesselv1.Entry) time.Time {
	const mostPlainEpochs = 1 << 32
	restored := entry.Time.AsTime()
	if entry.Epoch > mostPlainEpochs {
		restored = time.UnixMilli(int64(entry.Epoch))
	}
	return restored.Add(RestoreSlack - time.Duration(entry.EchoMs)*time.Millisecond)
}

func echoAfter(echoMS uint64, waitMS int64) uint64 {
	return echoMS - min(echoMS, uint64(max(waitMS, 0)))
}

// EchoOf is the echo of a step that tells a subject of a commitment as a change leaves it. An operator who rules that
// the work was not done vouches that nothing followed from it, but the ruling behind a handler's retry may be from before the backup.
func EchoOf(c *tesselv1.Commitment, change *tesselv1.CommitmentChange) uint64 {
	if !change.GetHandlerRetried() && c.State == tesselv1.CommitmentState_CANCELLED && c.Settlement.GetBasis() == tesselv1.Basis_RULING {
		return 0
	}
	return c.EchoMs
}

// Concerns reports whether a report is on a commitment's present release, or says how an
// action ended whose release was made after a backup, or that one of its repeated calls succeeded. c may be nil.
func Concerns(report *tesselv1.Report, c *tesselv1.Commitment) bool {
	settled := report.GetSettled()
	return SameRelease(report.Release, c.GetRelease()) || report.Release != nil && settled.GetBasis() == tesselv1.Basis_REPORT &&
		(c.GetEchoMs() > 0 || c.GetRepeats() > 0 && settled.State == tesselv1.CommitmentState_FULFILLED)
}

// provesUnstarted holds for one release only. After a backup there may have been another.
func provesUnstarted(report *tesselv1.Report) bool {
	return report.GetUnstarted() || report.GetSettled().GetBasis() == tesselv1.Basis_UNSTARTED
}

// KeyMayBeRivals reports whether a call under a commitment's chosen key may have been another's, made between a backup and its restore.
// It may have lost the key there, or have been cancelled and freed it.
func KeyMayBeRivals(c *tesselv1.Commitment) bool { return c.EchoMs > 0 && c.Promise.GetKey() != "" }

// forbidsOfEcho says why a step may not make a change to an unsettled commitment that may have run before a restore.
func (d *draft) forbidsOfEcho(c *tesselv1.Commitment, change *tesselv1.CommitmentChange) string {
	settled := change.GetSettle()
	basis, cancels := settled.GetBasis(), settled.GetState() == tesselv1.CommitmentState_CANCELLED
	asked := basis == tesselv1.Basis_LOOKUP || basis == tesselv1.Basis_KEY_CLOSED
	// The first release took one release and one key to be a commitment's last. A tractor may still run it.
	lenient := d.firstRules || d.byTractor
	neverStarted := lenient && c.Release != nil && c.State == tesselv1.CommitmentState_IN_DOUBT
	switch {
	case change.GetRelease() && !MayRepeat(c), change.GetFreshKey() != nil, basis == tesselv1.Basis_UNSTARTED && !neverStarted,
		cancels && basis == tesselv1.Basis_REPORT && !lenient && !refusalSettles(c):
		return "it may have run between a backup and its restore"
	case c.AwaitingKey && asked:
		return "its key is not granted"
	case cancels && asked && (c.Reopened || !lenient && c.Promise.GetKey() == ""):
		return "it may have run under another key"
	default:
		return ""
	}
}

// checkEcho refuses a step that follows from an echo, and does not say so.
func (d *draft) checkEcho() *tesselv1.Refusal {
	least := d.taken.GetEchoMs()
	if fired := d.taken.GetTimer(); fired != nil {
		if set := d.timers.find(fired.Name).before; set.GetSetAt() == fired.SetAt {
			least = max(least, set.GetEchoMs())
		}
	}
	for _, change := range d.entry.Commitments {
		if change.GetSettle() != nil || change.GetOverdue() || change.GetHandlerRetried() {
			least = max(least, EchoOf(d.commitments.find(change.Id).after.Commitment, change))
		}
	}
	if d.entry.EchoMs < least {
		return wrongState("the step may have been taken before a restore, and must have an echo of %d ms", least)
	}
	return nil
}
