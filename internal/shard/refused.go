package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A refused message shows on its sender. The receiver's shard keeps a row until its leader has told the sender's shard.
// That is no outbox item: it takes no room in an outbox, wakes nobody, and is given up if the sender's site cannot be told.

// ShowsRefusals is the first format that keeps those.
const ShowsRefusals = 7

// refusalsAtOnce bounds the work of one command.
const refusalsAtOnce = 1000

func mailKey(subject string) rowKey { return mailTable.of(subject) }

func (v *view) mailOf(subject string) *pb.MailRow {
	return cmp.Or(read[pb.MailRow](v, mailKey(subject)), new(pb.MailRow))
}

func untoldKey(r *tesselv1.RefusedMessage) rowKey { return untoldTable.of(r.To).number(r.ToPosition) }

// noteRefusedMessage follows a step that takes an inbox item.
func (m *Machine) noteRefusedMessage(d *draft) {
	message, why := d.taken.GetMessage(), d.entry.Request.GetRefusal()
	if message == nil || why == nil || IsExchanged(message) { // The sender's code hears of that.
		return
	}
	if !refusal.Is(why, refusal.Discarded) {
		m.applied.RefusedMessages++
	}
	if m.follows(refusalsAreShown) {
		refused := &tesselv1.RefusedMessage{
			From: message.From, FromPosition: message.Position, To: d.head.subject, ToPosition: d.entry.Position, Time: d.entry.Time, Command: message.Command,
			Refusal: &tesselv1.Refusal{Code: why.Code, Reason: strings.ToValidUTF8(why.Reason[:min(len(why.Reason), limits.FailureBytes)], "")},
		}
		m.write(untoldKey(refused), refused)
	}
}

// Untold returns some of the refusals that their senders' shards have yet to hear of, after one of them or else from the first.
func Untold(tables Reader, after *tesselv1.RefusedMessage) (untold []*tesselv1.RefusedMessage, err error) {
	from := untoldTable.key()
	if after != nil {
		from = untoldKey(after).next()
	}
	err = guard(func() {
		viewOf(tables).scan(from, untoldTable.key().end(), func(_, value []byte) bool {
			untold = append(untold, decode[tesselv1.RefusedMessage](value))
			return len(untold) < refusalsAtOnce
		})
	})
	return untold, err
}

func (m *Machine) takeRefusals(c *pb.Refusals) (refused *tesselv1.Refusal) {
	if !m.follows(refusalsAreShown) {
		return errUnknownCommand
	}
	if len(c.GetMessages()) > refusalsAtOnce {
		return invalid("there are %d refusals; the limit is %d", len(c.Messages), refusalsAtOnce)
	}
	for _, r := range c.GetMessages() {
		if refused = cmp.Or(refused, checkSubject(r.To)); !c.Told {
			refused = cmp.Or(refused, checkSubject(r.From), checkTime(r.Time), checkName("a command's name", r.Command),
				checkName("a refusal's code", r.Refusal.GetCode()), checkText("a refusal's reason", r.Refusal.GetReason(), limits.FailureBytes))
		}
	}
	if refused != nil {
		return refused
	}
	for _, r := range c.GetMessages() {
		if c.Told {
			m.remove(untoldKey(r))
		} else {
			m.showRefusal(r)
		}
	}
	return nil
}

// showRefusal keeps the latest by the sender's positions, so that neither a repeat nor their order matters.
func (m *Machine) showRefusal(r *tesselv1.RefusedMessage) {
	if m.subjectRow(r.From).Epoch == 0 {
		return // A restore has lost the sender.
	}
	row := m.mailOf(r.From)
	i, known := slices.BinarySearchFunc(row.Refused, r, func(a, b *tesselv1.RefusedMessage) int {
		return cmp.Or(cmp.Compare(a.FromPosition, b.FromPosition), strings.Compare(a.To, b.To), cmp.Compare(a.ToPosition, b.ToPosition))
	})
	if !known {
		row.Refused = slices.Insert(row.Refused, i, r)
		row.Refused = row.Refused[max(0, len(row.Refused)-limits.RefusedMessages):]
		m.write(mailKey(r.From), row)
	}
}

// describeMail adds what went wrong with a subject's messages.
func (v *view) describeMail(d *tesselv1.Description, share page) {
	row := v.mailOf(d.Subject)
	d.RefusedMessages, d.DroppedMessages = row.Refused, row.Dropped
	messages, parked := share, share
	v.scanUnder(mailKey(d.Subject).tag(toSubject), func(_, value []byte) bool {
		return gather(&messages, &d.DiscardedMessages, decode[tesselv1.DiscardedMessages](value))
	})
	if d.Retired {
		v.scanUnder(mailKey(d.Subject).tag(wasParked), func(_, value []byte) bool {
			return gather(&parked, &d.DiscardedParked, decode[tesselv1.Parked](value))
		})
	}
}
