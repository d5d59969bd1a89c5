package decide

import (
	"cmp"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// maxCancels bounds the settlements of one step, since each handler may cancel more.
const maxCancels = 1000

// releasedAlong bounds the work that ReleaseWaiting adds to a step.
const releasedAlong = 64

// Tidy releases the commitments that can start, and cancels the waiting ones that are no longer wanted.
func (d *Draft) Tidy() {
	due := d.view.Owed(commitment.Due)
	d.host.Order(due)
	for _, c := range due {
		if !commitment.Unwanted(c) {
			d.release(c)
		} else if len(d.cancels) < maxCancels {
			d.cancels = append(d.cancels, c.Id)
		}
	}
}

// ReleaseWaiting has the step also release the oldest commitments that wait for a promise's destination, if they can start.
func (d *Draft) ReleaseWaiting(like *tesselv1.Promise) {
	waiting := d.view.oldest(releasedAlong, func(c *tesselv1.Commitment) bool {
		return commitment.Waiting.Has(c) && c.Promise.Action == like.Action && c.Promise.Destination == like.Destination && c.EchoMs == 0
	})
	ids := make([]string, len(waiting))
	for i, c := range waiting {
		ids[i] = c.Id
	}
	d.releasable = append(ids, d.releasable...)
}

// HandBack takes back a release that its run has not started and never will.
func (d *Draft) HandBack(id string) { d.change(commitment.HandBack(d.view.owed.get(id))) }

// Report records what a run did with its release, or what the outside system says. c is the commitment as it
// stands, settled or not, and may be nil.
func (d *Draft) Report(c *tesselv1.Commitment, report *tesselv1.Report) {
	if report.GetSettled() == nil { // So no handler runs, and the only change is to c.
		d.notBefore = report.NotBefore
		defer func() { d.notBefore = nil }()
	}
	if report.NotBefore != nil {
		c = commitment.WithoutMisdatedWait(c, d.host.SiteTime(d.now))
	}
	change := commitment.OnReport(c, report, d.host)
	if change.GetStrayReport() != nil { // The view lacks c if that is settled.
		shown := d.changeFrom(c, change)
		d.take(commitment.OnShownFailure(shown, report.GetOutside(), d.host.Format()))
		d.heedOvertaken(shown, report.GetOutside())
		return
	}
	if change != nil && report.Failure != c.LastFailure {
		change.Failure = report.Failure
	}
	d.take(change)
}

// heedOvertaken calls a commitment off for a failure that would have cancelled it when it was acknowledged.
// A tractor may have left that release behind before it could read the report.
func (d *Draft) heedOvertaken(c *tesselv1.Commitment, report *tesselv1.OutsideReport) {
	if !report.Stray && report.State == tesselv1.CommitmentState_CANCELLED && commitment.Unsettled.Has(c) && c.Repeats == 0 && c.EchoMs == 0 {
		d.take(commitment.Cancel(c, report.By, report.Reason))
	}
}

// Setback records why a call or a check has left a commitment as it was, and any wait that was asked for.
func (d *Draft) Setback(id, failure string, notBefore *timestamppb.Timestamp) {
	d.bytes += changeBytes + len(failure)
	d.changeFrom(d.view.owed.get(id), commitment.Setback(id, failure, notBefore))
}

// Stop records a try at stopping a commitment's work.
func (d *Draft) Stop(id string, stop *tesselv1.Stop) {
	d.bytes += changeBytes + stop.SizeVT()
	d.changeFrom(d.view.owed.get(id), commitment.OnStop(id, stop))
}

// Evidence records what a check has found of a commitment, settled or not.
func (d *Draft) Evidence(c *tesselv1.Commitment, evidence *tesselv1.Settlement) {
	d.take(commitment.OnEvidence(c, evidence))
}

// AtWork is Evidence for a check that has found a long action under way.
func (d *Draft) AtWork(c *tesselv1.Commitment, found *tesselv1.Acceptance) {
	d.take(commitment.OnAtWork(c, found, d.host.Format()))
}

// take makes a change, or none if it is nil, and runs the handler that it calls for.
func (d *Draft) take(change *commitment.Change) {
	switch change.GetChange().(type) {
	case nil:
	case *tesselv1.CommitmentChange_Settle:
		d.bytes += len(change.GetSettle().Data)
		d.flagIfLate(d.view.owed.get(change.Id))
		d.notify(d.view.owed.get(change.Id), change)
	case *tesselv1.CommitmentChange_Overdue:
		d.notify(d.view.owed.get(change.Id), change)
	case *tesselv1.CommitmentChange_Contradict:
		// The view holds unsettled commitments only, so it does not change.
		d.step.Entry.Commitments = append(d.step.Entry.Commitments, change)
	case *tesselv1.CommitmentChange_Open, *tesselv1.CommitmentChange_KeyGranted, *tesselv1.CommitmentChange_PriorFulfilled,
		*tesselv1.CommitmentChange_DatedUnixMs:
		if promise := change.GetOpen(); promise != nil && d.step.Entry.Undated != nil {
			commitment.MarkUndated(promise, &d.step.Entry)
		}
		d.change(change)
		d.releasable = append(d.releasable, change.Id)
	case *tesselv1.CommitmentChange_Accept:
		if !d.host.Self().IsTractor() { // A server that was held up gives a whole span, since no later report may have reached it.
			change.GetAccept().ReportBy = nil
		} else if change.GetAccept().ReportBy == nil {
			change.GetAccept().Undated = d.step.Entry.Undated
		}
		commitment.AwaitReport(d.view.owed.get(change.Id), change.GetAccept(), d.host.SiteTime(d.now))
		d.change(change)
	case *tesselv1.CommitmentChange_Release:
		d.step.Released = append(d.step.Released, d.change(change))
	default:
		d.change(change)
	}
}

// echo marks the step as one that may have been taken before a restore, unless the echo is zero.
func (d *Draft) echo(e shard.Echo) {
	entry := &d.step.Entry
	entry.EchoMs, entry.EchoUntilUnixMs = shard.EchoIn(entry).Join(e).Fields()
}

// release releases c if it can start at once. c may be nil.
func (d *Draft) release(c *tesselv1.Commitment) {
	change := commitment.StartIn(&d.step.Entry, c, func(c *tesselv1.Commitment) bool {
		// A notice about this very run would put the new release in doubt with the old ones.
		return !d.host.RunEnding(d.view.run) && d.host.MayRelease(c)
	})
	if change != nil {
		change.ReportWithinMs = cmp.Or(uint32(d.host.ReportWithin(c).Milliseconds()), c.Promise.ReportWithinMs)
		change.KeySpelling = d.host.KeySpelling(c)
		d.host.Address(c.Promise, change)
		d.take(change)
	}
}

// flagIfLate is for a commitment that is about to be settled, perhaps ahead of the shard's notice that it is overdue.
func (d *Draft) flagIfLate(c *tesselv1.Commitment) {
	deadline := c.GetPromise().GetDeadline()
	if deadline == nil || c.Overdue || c.OpenedAt == d.step.Entry.Position || !d.isLate(c.Promise) {
		return
	}
	d.bytes += changeBytes
	d.take(commitment.OnDeadline(c))
	d.afterOverdue(c)
}

// catchUpOverdue runs an overdue handler that was put off, just ahead of the outcome handler. It returns false if that is put off again.
func (d *Draft) catchUpOverdue(c *tesselv1.Commitment) bool {
	d.in = kind.Input{Overdue: c}
	d.echo(shard.EchoIn(c))
	_, _ = d.handle() // If it fails, the settlement ends its tries.
	d.afterOverdue(c)
	return !d.putsOffOverdue(c.Id)
}

// afterOverdue has the outcome handler run later if it cannot now.
func (d *Draft) afterOverdue(c *tesselv1.Commitment) {
	if d.view.spoiled || d.blamed == overdueOf(c.Id) {
		d.veto, d.blamed = refusal.New(refusal.Unavailable, "the step was lost to its overdue handler"), overdueOf(c.Id)
	}
}

// cancelUnwanted carries out the handlers' cancels. If no more handlers can run
// in this step it only marks the rest, and a later Tidy settles them.
func (d *Draft) cancelUnwanted() {
	for i := 0; i < len(d.cancels); i++ { //nolint:intrange // Handlers add to the list as it is read.
		c := d.view.owed.get(d.cancels[i])
		if d.view.spoiled || i >= maxCancels {
			d.take(commitment.RequestCancel(c, d.host.Self().Name))
		} else {
			d.take(commitment.Cancel(c, d.host.Self().Name, commitment.WhyUnwanted(c)))
		}
	}
}
