package inplace

import (
	"encoding/binary"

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

// Last is what Decode last returned.
func (d *Entry) Last() *tesselv1.Entry { return &d.entry }

// Decode returns an entry that points into its encoding, and is good until the next.
func (d *Entry) Decode(encoded []byte) (_ *tesselv1.Entry, err error) {
	s, e := textOf(encoded), &d.entry
	*e = tesselv1.Entry{}
	e.Position, s = varint(s, 1)
	e.Epoch, s = varint(s, 2)
	e.Run, s = fixed64(s, 3)
	// The parts that are messages come in any number, and mostly in this order. One that cannot be taken here ends the loop.
	for len(s) > 0 && s[0]&7 == bytesType && s[0] < 0x80 {
		part, rest, sound := message(s)
		if !sound {
			break
		}
		switch field := s[0] >> 3; {
		case field == 4 && e.Time == nil:
			e.Time, err = &d.time, decodeTime(&d.time, part)
		case field == 6 && e.Request == nil:
			err = d.decodeHandled(part)
		case field == 7:
			event := d.events.next(&e.Events)
			e.Events, err = append(e.Events, event), decodeEvent(event, part)
		case field == 8:
			parts := d.changes.next(&e.Commitments)
			e.Commitments, err = append(e.Commitments, &parts.change), parts.decode(part)
		default:
			err = d.decodeOther(field, part, s[:len(s)-len(rest)])
		}
		if s = rest; err != nil {
			return e, err
		}
		if len(s) > 0 && s[0] == 11<<3|varintType && e.Takes == 0 {
			e.Takes, s = varint(s, 11)
		}
	}
	if s == "" {
		return e, nil
	}
	return e, e.UnmarshalVTUnsafe(bytesOf(s))
}

// decodeOther takes a part, which is the value of a whole field.
func (d *Entry) decodeOther(field byte, part, whole string) error {
	switch e := &d.entry; {
	case field == 9:
		sent := d.messages.next(&e.Messages)
		*sent, e.Messages = tesselv1.Message{}, append(e.Messages, sent)
		return sent.UnmarshalVTUnsafe(bytesOf(part))
	case field == 10:
		parts := d.timers.next(&e.Timers)
		e.Timers = append(e.Timers, &parts.timer)
		return parts.decode(part)
	case field == 13 && e.Cause == nil:
		d.cause, e.Cause = tesselv1.Cause{}, &d.cause
	}
	return d.entry.UnmarshalVTUnsafe(bytesOf(whole))
}

func decodeTime(t *timestamppb.Timestamp, s string) error {
	var seconds uint64
	// Seconds have five bytes from 1978 to past 3000.
	if len(s) >= 8 && binary.LittleEndian.Uint64([]byte(s[:8]))&0x80_80808080_ff == 0x00_80808080_08 {
		word := binary.LittleEndian.Uint64([]byte(s[:8])) >> 8
		seconds, s = word&0x7f|word>>1&(0x7f<<7)|word>>2&(0x7f<<14)|word>>3&(0x7f<<21)|word>>4&(0x7f<<28), s[6:]
	} else {
		seconds, s = varint(s, 1)
	}
	nanos, s := varint(s, 2)
	*t = timestamppb.Timestamp{}
	if t.Seconds, t.Nanos = int64(seconds), int32(nanos); s == "" {
		return nil
	}
	return (*vttime.Timestamp)(t).UnmarshalVTUnsafe(bytesOf(s))
}

func (d *Entry) decodeHandled(s string) error {
	h := &d.handled
	*h, d.entry.Request = tesselv1.Handled{}, h
	if id, rest := text(s, 1); len(rest) < len(s) {
		d.id, h.Id, s = tesselv1.RequestID{}, &d.id, rest
		d.id.Name, id = text(id, 1)
		if d.id.Sequence, id = varint(id, 2); id != "" {
			if err := d.id.UnmarshalVTUnsafe(bytesOf(id)); err != nil {
				return err
			}
		}
	}
	h.Digest, s = fixed64(s, 2)
	h.Command, s = text(s, 3)
	if h.Data, s = data(s, 4); s == "" {
		return nil
	}
	return h.UnmarshalVTUnsafe(bytesOf(s))
}

func decodeEvent(e *tesselv1.Event, s string) error {
	*e = tesselv1.Event{}
	e.Type, s = text(s, 1)
	version, s := varint(s, 2)
	e.Version = uint32(version)
	if e.Data, s = data(s, 3); s == "" {
		return nil
	}
	return e.UnmarshalVTUnsafe(bytesOf(s))
}

type timerParts struct {
	timer tesselv1.Timer
	due   timestamppb.Timestamp
}

func (p *timerParts) decode(s string) error {
	t := &p.timer
	*t = tesselv1.Timer{}
	t.Name, s = text(s, 1)
	if has(s, 2) {
		p.due, t.Due = timestamppb.Timestamp{}, &p.due
	}
	return t.UnmarshalVTUnsafe(bytesOf(s))
}
