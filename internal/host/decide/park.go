package decide

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/shard"
)

// accepted decides a message, a timer or a queued request, and returns the refusal that uses it up, if there is one.
// Nobody can send these again, so any failure but the handler's own refusal parks the item, unless it ends a request. discard may be nil.
func (d *Draft) accepted(in kind.Input, parking *tesselv1.Parking, discard *tesselv1.Refusal) *tesselv1.Refusal {
	if discard != nil {
		return discard
	}
	in.Accepted = true
	d.in = in
	refused, own := d.handle()
	if refused == nil || own || parking.Request != nil && shard.EndsRequest(refused) {
		return refused
	}
	parking.Failure, d.step.Entry.Parked = refused, parking
	return nil
}

// command decides a message or a timer. Nobody waits for it, so its reply is not recorded.
func (d *Draft) command(in kind.Input, cause *tesselv1.Cause, discard *tesselv1.Refusal) {
	if refused := d.accepted(in, &tesselv1.Parking{Cause: cause}, discard); refused != nil {
		d.record(Request{Command: cause.Command}).Refusal = refused
	}
	if d.step.Entry.Parked == nil {
		d.step.Entry.Cause = cause
	}
}

func (d *Draft) queuedRequest(r Request, id *tesselv1.RequestID, discard *tesselv1.Refusal) {
	parking := &tesselv1.Parking{Cause: &tesselv1.Cause{Command: r.Command}, Request: id}
	switch refused := d.accepted(kind.Input{Command: r.Command, Data: r.Data}, parking, discard); {
	case refused != nil:
		d.record(r).Refusal = refused
	case d.step.Entry.Parked == nil:
		d.record(r).Data = d.out.Reply
	}
}
