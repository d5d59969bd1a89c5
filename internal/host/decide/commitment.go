package decide

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// maxCancels bounds the settlements of one step, since each handler may cancel more.
const maxCancels = 1000

// releasedAlong bounds the work that ReleaseWaiting adds to a step.
const releasedAlong = 64

// Waiting reports whether a commitment is open and released to no run.
func Waiting(c *tesselv1.Commitment) bool {
	return c.GetState() == tesselv1.CommitmentState_OPEN && c.Release == nil
}

// Released reports whether a commitment is open and released to some run.
func Released(c *tesselv1.Commitment) bool {
	return c.GetState() == tesselv1.CommitmentState_OPEN && c.Release != nil
}

// InDoubt reports whether a commitment is in doubt.
func InDoubt(c *tesselv1.Commitment) bool { return c.GetState() == tesselv1.CommitmentState_IN_DOUBT }

// releasable reports whether a commitment waits, or is in doubt and may be repeated.
func releasable(c *tesselv1.Commitment) bool { return Waiting(c) || InDoubt(c) && shard.MayRepeat(c) }

// Unwanted reports whether Tidy cancels a commitment.
func Unwanted(c *tesselv1.Commitment) bool { return Waiting(c) && c.CancelRequested && c.EchoMs == 0 }

// Tidy releases the commitments that can start, and cancels the waiting ones that are no longer wanted.
func (d *Draft) Tidy() {
	for _, c := range d.view.Owed(releasable) {
		if !c.CancelRequested || c.EchoMs > 0 {
			d.release(c)
		} else if len(d.cancels) < maxCancels {
			d.cancels = append(d.cancels, c.Id)
		}
	}
}

// ReleaseWaiting has the step also release an action's oldest waiting commitments, if they can start.
func (d *Draft) ReleaseWaiting(action string) {
	waiting := d.view.oldest(releasedAlong, func(c *tesselv1.Commitment) bool {
		return Waiting(c) && c.Promise.Action == action && !c.AwaitingKey && c.EchoMs == 0
	})
	ids := make([]string, len(waiting))
	for i, c := range waiting {
		ids[i] = c.Id
	}
	d.releasable = append(ids, d.releasable...)
}

// HandBack takes back a release that its run has not started and never will. A repeat goes back in doubt.
func (d *Draft) HandBack(id string) {
	if d.view.owed.get(id).Repeats > 0 {
		d.doubt(id, "its last repeat was not sent, but an earlier call may have been carried out")
		return
	}
	d.change(&tesselv1.CommitmentChange{Id: id, Change: &tesselv1.CommitmentChange_HandBack{HandBack: true}})
}

// echo marks the step as one that may have been taken before a restore, unless the echo is zero.
func (d *Draft) echo(e shard.Echo) {
	entry := &d.step.Entry
	entry.EchoMs, entry.EchoUntilUnixMs = shard.EchoIn(entry).Join(e).Fields()
}

// release releases c if it can start at once, or puts it in doubt if it may have run before a restore, and is not harmless. c may be nil.
func (d *Draft) release(c *tesselv1.Commitment) {
	if Waiting(c) && !c.AwaitingKey && c.EchoMs > 0 && !shard.MayRepeat(c) {
		d.doubt(c.Id, "it may have run between a backup and its restore")
		return
	}
	// A notice about this very run would put the new release in doubt with the old ones.
	if !releasable(c) || c.AwaitingKey || c.CancelRequested || d.host.RunEnding(d.view.run) || !d.host.MayRelease(c) {
		return
	}
	c = d.change(&tesselv1.CommitmentChange{Id: c.Id, Change: &tesselv1.CommitmentChange_Release{Release: true}})
	d.step.Released = append(d.step.Released, c)
}

func (d *Draft) doubt(id, reason string) {
	d.change(&tesselv1.CommitmentChange{Id: id, Change: &tesselv1.CommitmentChange_Doubt{Doubt: reason}})
}

func (d *Draft) settle(id string, settlement *tesselv1.Settlement) {
	d.bytes += len(settlement.Data)
	d.flagIfLate(d.view.owed.get(id))
	d.notify(d.view.owed.get(id), &tesselv1.CommitmentChange{Id: id, Change: &tesselv1.CommitmentChange_Settle{Settle: settlement}})
}

// flagIfLate is for a commitment that is about to be settled, perhaps ahead of the shard's notice that it is overdue.
func (d *Draft) flagIfLate(c *tesselv1.Commitment) {
	deadline := c.GetPromise().GetDeadline()
	if deadline == nil || c.Overdue || c.OpenedAt == d.step.Entry.Position || !d.host.SiteTime(d.now).After(deadline.AsTime()) {
		return
	}
	d.bytes += changeBytes
	d.overdue(c)
	d.afterOverdue(c)
}

// catchUpOverdue runs an overdue handler that was put off, just ahead of the outcome handler.
func (d *Draft) catchUpOverdue(c *tesselv1.Commitment) {
	d.in = kind.Input{Overdue: c}
	d.echo(shard.EchoIn(c))
	_, _ = d.handle() // If it fails, the settlement ends its tries.
	d.afterOverdue(c)
}

// afterOverdue has the outcome handler run later if it cannot now. A veto that was for a hang must not count against it.
func (d *Draft) afterOverdue(c *tesselv1.Commitment) {
	if d.view.spoiled || d.blamed == c.Id {
		d.veto, d.blamed = refusal.New(refusal.HandlerFailed, "the step was lost to its overdue handler"), c.Id
	}
}

// cancel cancels a waiting commitment, and asks its run to give up a released one. c may be nil.
func (d *Draft) cancel(c *tesselv1.Commitment, by, reason string) {
	if Waiting(c) && c.EchoMs == 0 {
		d.settle(c.Id, unstarted(by, reason))
	} else {
		d.requestCancel(c, by)
	}
}

func (d *Draft) requestCancel(c *tesselv1.Commitment, by string) {
	if c != nil && !c.CancelRequested {
		d.change(&tesselv1.CommitmentChange{Id: c.Id, By: by, Change: &tesselv1.CommitmentChange_CancelRequested{CancelRequested: true}})
	}
}

// cancelUnwanted carries out the handlers' cancels. If no more handlers can run
// in this step it only marks the rest, and a later Tidy settles them.
func (d *Draft) cancelUnwanted() {
	for i := 0; i < len(d.cancels); i++ { //nolint:intrange // Handlers add to the list as it is read.
		c := d.view.owed.get(d.cancels[i])
		if d.view.spoiled || i >= maxCancels {
			d.requestCancel(c, d.host.Self().Name)
		} else {
			d.cancel(c, d.host.Self().Name, "cancelled on request")
		}
	}
}

func unstarted(by, reason string) *tesselv1.Settlement {
	return &tesselv1.Settlement{State: tesselv1.CommitmentState_CANCELLED, Basis: tesselv1.Basis_UNSTARTED, By: by, Reason: reason}
}
