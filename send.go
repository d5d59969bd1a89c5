package tessel

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Sender delivers requests. A *client.Client is one.
type Sender interface {
	Send(ctx context.Context, request *tesselv1.SendRequest) (*Receipt, error)
}

// SendOption changes how a request is sent.
type SendOption func(*tesselv1.SendRequest) error

// RequestID names the request, so that a retry with the same id gets the first
// result, even from another process. A subject remembers it for 24 hours.
func RequestID(id string) SendOption {
	return func(r *tesselv1.SendRequest) error {
		r.RequestId = id
		return subject.CheckName("a request id", id)
	}
}

// FirstSent says when the request was first sent under its RequestID. Keep that time with the id, and give the same in every attempt.
// For 24 hours after a restore or an abandonment, an id that is no UUIDv7 or ULID is refused without it.
func FirstSent(at time.Time) SendOption {
	return func(r *tesselv1.SendRequest) error {
		if r.FirstSentUnixMs = at.UnixMilli(); r.FirstSentUnixMs <= 0 {
			return fmt.Errorf("a request cannot have been first sent at %v", at)
		}
		return nil
	}
}

// Queue lets the request wait in the subject's inbox if it cannot be handled
// now. It expires unhandled after the span, which is rounded up to seconds.
func Queue(span time.Duration) SendOption {
	return func(r *tesselv1.SendRequest) error {
		if span <= 0 || span > limits.QueueTime {
			return fmt.Errorf("the time to queue must be above 0 and at most %v, not %v", limits.QueueTime, span)
		}
		r.QueueSeconds = uint32((span + time.Second - 1) / time.Second)
		return nil
	}
}

// AwaitSettlement holds the receipt back until each commitment that the step opens is settled, or the span
// has passed. The receipt's Settlements then say how each ended, or that it is still [Open] or [InDoubt].
func AwaitSettlement(span time.Duration) SendOption {
	return func(r *tesselv1.SendRequest) error {
		if span <= 0 || span > limits.AwaitSettlement {
			return fmt.Errorf("the wait for settlements must be above 0 and at most %v, not %v", limits.AwaitSettlement, span)
		}
		r.AwaitSettlementMs = settle.Milliseconds(span)
		return nil
	}
}

// Send asks the subject with that id to run the command. With a nil error the
// receipt's status is [Saved], [Provisional] or [Queued], and a queued request
// has the zero reply. The error of a refused request is a [*Refusal].
func (c *CommandType[C, R]) Send(ctx context.Context, sender Sender, subject string, command C, options ...SendOption) (reply R, receipt *Receipt, err error) {
	request, err := c.Request(subject, command, options...)
	if err != nil {
		return reply, refusal.Receipt(refusal.From(err)), err
	}
	receipt, err = sender.Send(ctx, request)
	if err == nil && receipt.Status != Queued {
		reply, err = c.Reply(receipt)
	}
	return reply, receipt, err
}

// Request builds what [CommandType.Send] would send, for the client's SendAsync.
func (c *CommandType[C, R]) Request(subject string, command C, options ...SendOption) (*tesselv1.SendRequest, error) {
	request := &tesselv1.SendRequest{Subject: subject, Command: c.Name()}
	err := checkSubject(subject, c.schema.kind)
	if err == nil {
		request.Data, err = c.schema.write(command)
	}
	for i := 0; err == nil && i < len(options); i++ {
		err = options[i](request)
	}
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	return request, nil
}

// Reply decodes the reply in a receipt for this command, or returns its refusal.
func (c *CommandType[C, R]) Reply(receipt *Receipt) (reply R, err error) {
	if refused := receipt.GetRefusal(); refused != nil {
		return reply, refused
	}
	if status := receipt.GetStatus(); status != Saved && status != Provisional {
		return reply, fmt.Errorf("a request that is %v has no reply", status)
	}
	return c.reply.read(c.reply.version, receipt.Data)
}
