package shard

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// After a backup its site runs on, and does the work that is pending in the backup. The
// restored site does that work again, which is an echo, and so is all that follows from it:
// messages, timers and what handlers make of settlements. An echo starts only harmless actions.
// Each carries for how long the earlier site may have run on after it, so a chain of timers ends.

// Echo is the time in which an earlier site may have taken a step, and run on. The zero value is that of new work.
type Echo struct {
	MS uint64
	// UntilUnixMS is when that time ends, or 0 if it comes from a version that did not say.
	UntilUnixMS int64
}

type echoing interface {
	GetEchoMs() uint64
	GetEchoUntilUnixMs() int64
}

// EchoIn returns the echo of an entry, item, timer, commitment or parcel.
func EchoIn(e echoing) Echo { return Echo{e.GetEchoMs(), e.GetEchoUntilUnixMs()} }

// Join spans two echoes, since either site may have done the work.
func (e Echo) Join(other Echo) Echo {
	if e.MS == 0 || other.MS == 0 {
		return cmp.Or(e.after(0), other.after(0))
	}
	until := max(e.UntilUnixMS, other.UntilUnixMS)
	length := func(e Echo) uint64 { return e.MS + uint64(until-cmp.Or(e.UntilUnixMS, until)) }
	return Echo{max(length(e), length(other)), until}
}

// after is what is left of an echo after a wait.
func (e Echo) after(waitMS int64) Echo {
	if e.MS -= min(e.MS, uint64(max(waitMS, 0))); e.MS == 0 {
		return Echo{}
	}
	return e
}

// Fields returns the values for echo_ms and echo_until_unix_ms.
func (e Echo) Fields() (ms uint64, untilUnixMS int64) { return e.MS, e.UntilUnixMS }

// SetBy returns a timer as an entry sets it. The earlier site cannot have fired one that waits for longer than it ran on.
func SetBy(entry *tesselv1.Entry, timer *tesselv1.Timer) *tesselv1.SetTimer {
	set := &tesselv1.SetTimer{Timer: timer, SetAt: entry.Position}
	if entry.EchoMs > 0 && timer.Due != nil {
		wait := timer.Due.AsTime().UnixMilli() - entry.Time.AsTime().UnixMilli()
		if timer.EarlierWaitMs > 0 {
			wait = min(wait, int64(timer.EarlierWaitMs))
		}
		set.EchoMs, set.EchoUntilUnixMs = EchoIn(entry).after(wait).Fields()
	}
	return set
}

// RestoreSlack is for how long after a restore the earlier site is taken to have run on, since their clocks may differ.
const RestoreSlack = time.Minute

// EarliestTime is when the earlier site can first have taken the step of which an entry is the echo.
func EarliestTime(entry *tesselv1.Entry) time.Time {
	if entry.EchoUntilUnixMs != 0 {
		return time.UnixMilli(entry.EchoUntilUnixMs - int64(entry.EchoMs))
	}
	// A restored site's epochs count on from the time of its restore. In any other, the entry's own time has to stand for that.
	restored := entry.Time.AsTime()
	if entry.Epoch > mostPlainEpochs {
		restored = time.UnixMilli(int64(entry.Epoch))
	}
	return restored.Add(RestoreSlack - time.Duration(entry.EchoMs)*time.Millisecond)
}

// EchoOf is the echo of a step that tells a subject of a commitment as a change leaves it. An operator who rules that
// the work was not done vouches that nothing followed from it, but the ruling behind a handler's retry may be from before the backup.
func EchoOf(c *tesselv1.Commitment, change *tesselv1.CommitmentChange) Echo {
	if !change.GetHandlerRetried() && c.State == tesselv1.CommitmentState_CANCELLED && c.Settlement.GetBasis() == tesselv1.Basis_RULING {
		return Echo{}
	}
	return EchoIn(c)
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
			least = max(least, EchoOf(d.commitments.find(change.Id).after.Commitment, change).MS)
		}
	}
	if d.entry.EchoMs < least {
		return wrongState("the step may have been taken before a restore, and must have an echo of %d ms", least)
	}
	return nil
}
