package decide

import (
	"cmp"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// lateAfter is how far past its due time a timer counts as late.
	lateAfter = time.Second
	// doubtBytes keeps a step that doubts every commitment of a subject within an entry.
	doubtBytes = 128
)

// Take decides an inbox item. needed is the commitment that the item needs, as it stands, and may be nil.
func (d *Draft) Take(item *tesselv1.InboxItem, needed *tesselv1.Commitment) {
	d.step.Entry.Takes = item.Sequence
	d.echo(shard.EchoIn(item))
	answeredAt, discard := item.AnsweredAt, item.Discard
	d.wasParked = item.ParkedId != 0
	switch item := item.Item.(type) {
	case *tesselv1.InboxItem_Request:
		d.follow(item.Request.Trace)
		d.queued(item.Request, answeredAt, discard)
	case *tesselv1.InboxItem_Message:
		d.follow(item.Message.Trace)
		d.delivered(item.Message, discard)
	case *tesselv1.InboxItem_Timer:
		d.timerFired(item.Timer, discard)
	case *tesselv1.InboxItem_Overdue:
		d.take(commitment.OnDeadline(d.view.owed.get(item.Overdue)))
	case *tesselv1.InboxItem_Report:
		d.Report(needed, item.Report)
	case *tesselv1.InboxItem_Silence:
		d.take(commitment.OnSilence(d.view.owed.get(item.Silence.Commitment), item.Silence.ReportByUnixMs))
	case *tesselv1.InboxItem_HandlerRetry:
		if change := commitment.OnRetry(needed, item.HandlerRetry); change != nil {
			d.notify(needed, change)
		}
	case *tesselv1.InboxItem_Ruling:
		d.take(commitment.OnRuling(d.view.owed.get(item.Ruling.Commitment), item.Ruling))
	case *tesselv1.InboxItem_OvertakenRuling:
		d.step.Entry.OvertakenRulings = []*tesselv1.OvertakenRuling{item.OvertakenRuling}
	case *tesselv1.InboxItem_Discarded:
		d.step.Entry.Discarded = item.Discarded
	case *tesselv1.InboxItem_Cancel:
		d.take(commitment.Cancel(d.view.owed.get(item.Cancel.Commitment), item.Cancel.By, item.Cancel.Reason))
	case *tesselv1.InboxItem_EndEcho:
		d.step.Entry.EndsEcho = item.EndEcho
		d.view.endEcho(item.EndEcho)
	case *tesselv1.InboxItem_Verdict:
		d.take(commitment.BeforeVerdict(d.view.owed.get(item.Verdict.Commitment), item.Verdict))
		d.take(commitment.OnVerdict(d.view.owed.get(item.Verdict.Commitment), item.Verdict, d.host))
	case *tesselv1.InboxItem_RunEnded:
		d.runEnded(item.RunEnded)
	}
}

func (d *Draft) queued(queued *tesselv1.QueuedRequest, answeredAt uint64, discard *tesselv1.Refusal) {
	r := Request{
		ID: queued.Id.GetName(), Sequence: queued.Id.GetSequence(), Command: queued.Command, Data: queued.Data,
		Digest: chain.Digest(d.view.subject, queued.Command, queued.Data),
	}
	switch {
	case answeredAt != 0:
		d.record(r).Refusal = shard.AnsweredAt(answeredAt)
	case queued.Expires != nil && d.host.InboxTime().After(queued.Expires.AsTime()):
		d.record(r).Refusal = d.expired(queued.Expires.AsTime().Format(time.RFC3339))
	default:
		d.queuedRequest(r, queued.Id, discard)
	}
}

// expired says that a request did not run, unless it is an echo.
func (d *Draft) expired(at string) *tesselv1.Refusal {
	if d.step.Entry.EchoMs > 0 {
		return refusal.New(refusal.Superseded, "the request waited while steps were lost in a restore or an abandonment, so it may have run before it expired at %s", at)
	}
	return refusal.New(refusal.Expired, "the request expired in the inbox at %s", at)
}

func (d *Draft) delivered(message *tesselv1.Delivery, discard *tesselv1.Refusal) {
	if shard.IsExchanged(message) {
		d.exchanged(message, discard)
		return
	}
	cause := &tesselv1.Cause{Command: message.Command, From: message.From, FromPosition: message.Position}
	d.command(kind.Input{Command: message.Command, Data: message.Data, From: message.From}, cause, discard)
}

func (d *Draft) timerFired(fired *tesselv1.FiredTimer, discard *tesselv1.Refusal) {
	set := d.view.timers[fired.Name]
	if set == nil || set.SetAt != fired.SetAt {
		return
	}
	if set.Undated != nil && d.step.Entry.Takes != 0 && discard == nil { // The site's clock has come only to the early date.
		d.Date(set)
		return
	}
	d.view.dropTimer(fired.Name)
	d.echo(shard.EchoIn(set))
	timer := set.Timer
	cause := &tesselv1.Cause{Command: timer.Command, Timer: timer.Name}
	in := kind.Input{Command: timer.Command, Data: timer.Data, Timer: timer.Name, Late: timer.When == nil && d.now.Sub(timer.Due.AsTime()) > lateAfter}
	if timer.Question != nil {
		timedOut(timer, &in, cause)
	}
	d.command(in, cause, discard)
	if d.step.Entry.Parked != nil {
		d.view.putTimer(set)
	}
}

// Grant records a grant that did not come through the inbox.
func (d *Draft) Grant(id string) {
	d.step.save.Granted = id
	d.take(commitment.GrantKey(id))
}

func (d *Draft) runEnded(ended *tesselv1.RunEnded) {
	reason := cmp.Or(ended.Reason, "its run ended")
	reason = strings.ToValidUTF8(reason[:min(len(reason), doubtBytes)], "")
	for _, c := range d.view.Owed(commitment.Released.Has) {
		if c.Release.Run == ended.Run {
			d.notBefore = d.host.EarlierWait(c.Promise)
			d.take(commitment.Doubt(c.Id, reason))
			d.notBefore = nil
		}
	}
}
