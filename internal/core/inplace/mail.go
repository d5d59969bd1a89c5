package inplace

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// These only give memory to the fields that the generated decoders would allocate. Each result points into its encoding, and is good until the next.

// field is one of an encoded message's, which has a number or a value.
type field struct {
	tag    uint64
	number uint64
	value  []byte
}

func (f field) is(number protowire.Number, kind protowire.Type) bool {
	return f.tag == protowire.EncodeTag(number, kind)
}

// decodeBy shows each field to prepare, just before the generated decoder would take it. That is left out if prepare takes it itself.
// The fields that wanted lacks are passed on several at a time.
func decodeBy(message interface{ UnmarshalVTUnsafe([]byte) error }, encoded []byte, wanted []protowire.Number, prepare func(field) (taken bool, _ error)) error {
	passed := 0
	for passed < len(encoded) {
		f, size := firstField(encoded[passed:])
		if size <= 0 {
			break
		}
		if !slices.Contains(wanted, protowire.Number(f.tag>>3)) {
			passed += size
			continue
		}
		if err := message.UnmarshalVTUnsafe(encoded[:passed]); err != nil {
			return err
		}
		taken, err := prepare(f)
		if encoded, passed = encoded[passed:], size; err != nil {
			return err
		}
		if taken {
			encoded, passed = encoded[size:], 0
		}
	}
	return message.UnmarshalVTUnsafe(encoded)
}

// firstField gives a size that is not above 0 unless the field is sound, and is a number or has a value.
func firstField(encoded []byte) (f field, size int) {
	var width int
	if f.tag, width = protowire.ConsumeVarint(encoded); width <= 0 {
		return f, 0
	}
	switch protowire.Type(f.tag & 7) {
	case protowire.VarintType:
		f.number, size = protowire.ConsumeVarint(encoded[width:])
	case protowire.BytesType:
		f.value, size = protowire.ConsumeBytes(encoded[width:])
	default:
	}
	if size <= 0 {
		return f, 0
	}
	return f, width + size
}

// OutboxItem is memory for one outbox item after another.
type OutboxItem struct {
	outboxItem pb.OutboxItem
	asMessage  pb.OutboxItem_Message
	message    tesselv1.Message
}

// Decode allocates nothing for a message.
func (d *OutboxItem) Decode(encoded []byte) (*pb.OutboxItem, error) {
	d.outboxItem = pb.OutboxItem{}
	return &d.outboxItem, decodeBy(&d.outboxItem, encoded, []protowire.Number{3}, func(field) (bool, error) {
		if d.outboxItem.Content == nil {
			d.message, d.asMessage.Message, d.outboxItem.Content = tesselv1.Message{}, &d.message, &d.asMessage
		}
		return false, nil
	})
}

// Mail is memory for one command after another that delivers messages, or records that they were.
type Mail struct {
	asDeliver   pb.Command_Deliver
	front       pb.OutboxItems
	frontTo     pb.OutboxItems_To
	outboxItems list[pb.OutboxItem, OutboxItem]

	asDelivered pb.Command_Delivered
	receipt     pb.Delivered
	receiptTo   pb.Delivered_To

	forcings uint64
}

var deliverField, deliveredField = commandField("deliver"), commandField("delivered")

func commandField(name protoreflect.Name) protowire.Number {
	return new(pb.Command).ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// Decode takes any command, but only those two come into its memory.
func (d *Mail) Decode(command *pb.Command, encoded []byte) error {
	switch f, size := firstField(encoded); {
	case size != len(encoded):
	case f.is(deliverField, protowire.BytesType):
		d.front, d.asDeliver.Deliver, command.Command = pb.OutboxItems{}, &d.front, &d.asDeliver
		return decodeBy(&d.front, f.value, []protowire.Number{2, 4, 430}, d.inFront)
	case f.is(deliveredField, protowire.BytesType):
		d.receipt, d.asDelivered.Delivered, command.Command = pb.Delivered{}, &d.receipt, &d.asDelivered
		return decodeBy(&d.receipt, f.value, []protowire.Number{2, 430}, d.inReceipt)
	}
	return command.UnmarshalVTUnsafe(encoded)
}

func (d *Mail) inFront(f field) (taken bool, _ error) {
	switch front := &d.front; {
	case f.is(2, protowire.BytesType):
		d.frontTo.To, front.Destination = textOf(f.value), &d.frontTo
	case f.is(4, protowire.BytesType):
		outboxItem, err := d.outboxItems.next(&front.OutboxItems).Decode(f.value)
		front.OutboxItems = append(front.OutboxItems, outboxItem)
		return true, err
	case f.is(430, protowire.VarintType):
		d.forcings, front.ToForcings = f.number, &d.forcings
	default:
		return false, nil
	}
	return true, nil
}

func (d *Mail) inReceipt(f field) (taken bool, _ error) {
	switch {
	case f.is(2, protowire.BytesType):
		d.receiptTo.To, d.receipt.Destination = textOf(f.value), &d.receiptTo
	case f.is(430, protowire.VarintType):
		d.forcings, d.receipt.ToForcings = f.number, &d.forcings
	default:
		return false, nil
	}
	return true, nil
}

// Item is memory for one inbox item after another.
type Item struct {
	item      tesselv1.InboxItem
	asMessage tesselv1.InboxItem_Message
	message   tesselv1.Delivery
	asTimer   tesselv1.InboxItem_Timer
	timer     tesselv1.FiredTimer
}

// Message returns an item that holds a zero message.
func (d *Item) Message() (*tesselv1.InboxItem, *tesselv1.Delivery) {
	d.item = tesselv1.InboxItem{}
	d.holdMessage()
	return &d.item, &d.message
}

// Timer returns an item that holds a zero timer.
func (d *Item) Timer() (*tesselv1.InboxItem, *tesselv1.FiredTimer) {
	d.item = tesselv1.InboxItem{}
	d.holdTimer()
	return &d.item, &d.timer
}

func (d *Item) holdMessage() {
	d.message, d.asMessage.Message, d.item.Item = tesselv1.Delivery{}, &d.message, &d.asMessage
}

func (d *Item) holdTimer() {
	d.timer, d.asTimer.Timer, d.item.Item = tesselv1.FiredTimer{}, &d.timer, &d.asTimer
}

// Decode allocates nothing for a message or a timer.
func (d *Item) Decode(encoded []byte) (*tesselv1.InboxItem, error) {
	d.item = tesselv1.InboxItem{}
	return &d.item, decodeBy(&d.item, encoded, []protowire.Number{3, 4}, func(f field) (bool, error) {
		switch {
		case d.item.Item != nil:
		case f.tag>>3 == 3:
			d.holdMessage()
		default:
			d.holdTimer()
		}
		return false, nil
	})
}

// SetTimer is memory for one timer's row after another.
type SetTimer struct {
	set tesselv1.SetTimer
	timerParts
}

// Decode is for a row, which always has a timer with a time.
func (d *SetTimer) Decode(encoded []byte) (*tesselv1.SetTimer, error) {
	*d = SetTimer{}
	d.set.Timer, d.timer.Due = &d.timer, &d.due
	return &d.set, d.set.UnmarshalVTUnsafe(encoded)
}

// Unkept is memory for one such row after another.
type Unkept struct {
	row       pb.UnkeptRow
	stretches list[pb.Unkept, stretch]
}

type stretch struct {
	unkept pb.Unkept
	last   pb.OutboxItem
}

// Decode is for a row, whose stretches always have their last outbox items.
func (d *Unkept) Decode(encoded []byte) (*pb.UnkeptRow, error) {
	d.row = pb.UnkeptRow{}
	return &d.row, decodeBy(&d.row, encoded, []protowire.Number{2}, func(f field) (bool, error) {
		if !f.is(2, protowire.BytesType) {
			return false, nil
		}
		s := d.stretches.next(&d.row.Stretches)
		*s = stretch{}
		s.unkept.Last, d.row.Stretches = &s.last, append(d.row.Stretches, &s.unkept)
		return true, s.unkept.UnmarshalVTUnsafe(f.value)
	})
}
