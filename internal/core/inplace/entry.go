package inplace

import (
	vttime "github.com/planetscale/vtprotobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Entry is memory that one entry after another is decoded into. Its zero value is ready.
type Entry struct {
	entry   tesselv1.Entry
	time    timestamppb.Timestamp
	handled tesselv1.Handled
	id      tesselv1.RequestID
	cause   tesselv1.Cause

	events   list[tesselv1.Event, tesselv1.Event]
	changes  list[tesselv1.CommitmentChange, changeParts]
	messages list[tesselv1.Message, tesselv1.Message]
	timers   list[tesselv1.Timer, timerParts]
}

// Decode returns an entry that points into its encoding, and is good until the next.
func (d *Entry) Decode(encoded []byte) (*tesselv1.Entry, error) {
	c, e := cursor{data: encoded}, &d.entry
	*e = tesselv1.Entry{}
	if c.sees(1<<3 | varint) {
		e.Position = c.varint()
	}
	if c.sees(2<<3 | varint) {
		e.Epoch = c.varint()
	}
	if c.sees(3<<3 | fixed64) {
		e.Run = c.fixed64()
	}
	if err := d.decodeParts(&c); err != nil {
		return e, err
	}
	return e, finish(&c, e)
}

// Last is what Decode last returned.
func (d *Entry) Last() *tesselv1.Entry { return &d.entry }

func (d *Entry) decodeParts(c *cursor) (err error) {
	e := &d.entry
	if part := c.message(4<<3 | sized); part != nil {
		if e.Time, err = decodeTime(&d.time, part); err != nil {
			return err
		}
	}
	if part := c.message(5<<3 | sized); part != nil {
		e.Begin = new(tesselv1.Begin)
		if err := e.Begin.UnmarshalVTUnsafe(part); err != nil {
			return err
		}
	}
	if part := c.message(6<<3 | sized); part != nil {
		if err := d.decodeHandled(part); err != nil {
			return err
		}
	}
	for part := c.message(7<<3 | sized); part != nil; part = c.message(7<<3 | sized) {
		event := d.events.next(&e.Events)
		e.Events = append(e.Events, event)
		if err := decodeEvent(event, part); err != nil {
			return err
		}
	}
	for part := c.message(8<<3 | sized); part != nil; part = c.message(8<<3 | sized) {
		parts := d.changes.next(&e.Commitments)
		e.Commitments = append(e.Commitments, &parts.change)
		if err := parts.decode(part); err != nil {
			return err
		}
	}
	if c.done() {
		return nil
	}
	return d.decodeMail(c)
}

// decodeMail takes the fields of a step that sends or handles messages and timers.
func (d *Entry) decodeMail(c *cursor) error {
	e := &d.entry
	for part := c.message(9<<3 | sized); part != nil; part = c.message(9<<3 | sized) {
		message := d.messages.next(&e.Messages)
		*message, e.Messages = tesselv1.Message{}, append(e.Messages, message)
		if err := message.UnmarshalVTUnsafe(part); err != nil {
			return err
		}
	}
	for part := c.message(10<<3 | sized); part != nil; part = c.message(10<<3 | sized) {
		parts := d.timers.next(&e.Timers)
		e.Timers = append(e.Timers, &parts.timer)
		if err := parts.decode(part); err != nil {
			return err
		}
	}
	if c.sees(11<<3 | varint) {
		e.Takes = c.varint()
	}
	if part := c.message(13<<3 | sized); part != nil {
		d.cause, e.Cause = tesselv1.Cause{}, &d.cause
		return d.cause.UnmarshalVTUnsafe(part)
	}
	return nil
}

func decodeTime(t *timestamppb.Timestamp, encoded []byte) (*timestamppb.Timestamp, error) {
	c := cursor{data: encoded}
	*t = timestamppb.Timestamp{}
	if c.sees(1<<3 | varint) {
		t.Seconds = int64(c.varint())
	}
	if c.sees(2<<3 | varint) {
		t.Nanos = int32(c.varint())
	}
	return t, finish(&c, (*vttime.Timestamp)(t))
}

func (d *Entry) decodeHandled(encoded []byte) error {
	c, h := cursor{data: encoded}, &d.handled
	*h, d.entry.Request = tesselv1.Handled{}, h
	if part := c.message(1<<3 | sized); part != nil {
		h.Id = &d.id
		if err := decodeRequestID(h.Id, part); err != nil {
			return err
		}
	}
	if c.sees(2<<3 | fixed64) {
		h.Digest = c.fixed64()
	}
	if c.sees(3<<3 | sized) {
		h.Command = c.text()
	}
	if c.sees(4<<3 | sized) {
		h.Data = c.bytes()
	}
	return finish(&c, h)
}

func decodeRequestID(id *tesselv1.RequestID, encoded []byte) error {
	c := cursor{data: encoded}
	*id = tesselv1.RequestID{}
	if c.sees(1<<3 | sized) {
		id.Name = c.text()
	}
	if c.sees(2<<3 | varint) {
		id.Sequence = c.varint()
	}
	return finish(&c, id)
}

func decodeEvent(e *tesselv1.Event, encoded []byte) error {
	c := cursor{data: encoded}
	*e = tesselv1.Event{}
	if c.sees(1<<3 | sized) {
		e.Type = c.text()
	}
	if c.sees(2<<3 | varint) {
		e.Version = uint32(c.varint())
	}
	if c.sees(3<<3 | sized) {
		e.Data = c.bytes()
	}
	return finish(&c, e)
}

type timerParts struct {
	timer tesselv1.Timer
	due   timestamppb.Timestamp
}

func (p *timerParts) decode(encoded []byte) (err error) {
	c, t := cursor{data: encoded}, &p.timer
	*t = tesselv1.Timer{}
	if c.sees(1<<3 | sized) {
		t.Name = c.text()
	}
	if part := c.message(2<<3 | sized); part != nil {
		if t.Due, err = decodeTime(&p.due, part); err != nil {
			return err
		}
	}
	return finish(&c, t)
}
