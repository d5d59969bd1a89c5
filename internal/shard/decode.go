package shard

import (
	"bytes"

	vttime "github.com/planetscale/vtprotobuf/types/known/timestamppb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// entryDecoder decodes the usual entries without allocating. It only chooses the memory for each field,
// and leaves all else to the generated decoders, so its result is always theirs.
type entryDecoder struct {
	entry   tesselv1.Entry
	time    timestamppb.Timestamp
	handled tesselv1.Handled
	id      tesselv1.RequestID

	events     stock[tesselv1.Event]
	eventList  [4]*tesselv1.Event
	changes    stock[changeParts]
	changeList [4]*tesselv1.CommitmentChange
}

type changeParts struct {
	change     tesselv1.CommitmentChange
	open       tesselv1.CommitmentChange_Open
	promise    tesselv1.Promise
	settle     tesselv1.CommitmentChange_Settle
	settlement tesselv1.Settlement
	grant      tesselv1.CommitmentChange_KeyGranted
	release    tesselv1.CommitmentChange_Release
}

// The first bytes of some fields of an Entry, of a Handled and of a CommitmentChange.
const (
	positionTag = 1<<3 | byte(protowire.VarintType)
	epochTag    = 2<<3 | byte(protowire.VarintType)
	runTag      = 3<<3 | byte(protowire.Fixed64Type)
	timeTag     = 4<<3 | byte(protowire.BytesType)
	beginTag    = 5<<3 | byte(protowire.BytesType)
	requestTag  = 6<<3 | byte(protowire.BytesType)
	eventTag    = 7<<3 | byte(protowire.BytesType)
	changeTag   = 8<<3 | byte(protowire.BytesType)

	idTag      = 1<<3 | byte(protowire.BytesType)
	openTag    = 2<<3 | byte(protowire.BytesType)
	grantTag   = 3<<3 | byte(protowire.VarintType)
	releaseTag = 4<<3 | byte(protowire.VarintType)
	settleTag  = 7<<3 | byte(protowire.BytesType)
)

// decode returns an entry that points into its encoding, and is good until the next.
func (d *entryDecoder) decode(encoded []byte) (*tesselv1.Entry, error) {
	d.entry, d.events.used, d.changes.used = tesselv1.Entry{}, 0, 0
	rest := encoded
	for len(rest) > 0 {
		size := d.field(rest[0], rest[1:])
		if size < 0 {
			break
		}
		rest = rest[1+size:]
	}
	// A message decodes the same in pieces as whole. A field that failed fails again.
	if len(rest) == 0 {
		return &d.entry, nil
	}
	return &d.entry, d.entry.UnmarshalVTUnsafe(rest)
}

// field decodes one of the usual fields, and returns its size after the tag. That is negative for any other, or an unsound one.
func (d *entryDecoder) field(tag byte, rest []byte) (size int) {
	e := &d.entry
	switch tag {
	case positionTag:
		e.Position, size = protowire.ConsumeVarint(rest)
	case epochTag:
		e.Epoch, size = protowire.ConsumeVarint(rest)
	case runTag:
		e.Run, size = protowire.ConsumeFixed64(rest)
	case timeTag, beginTag, requestTag, eventTag, changeTag:
		var value []byte
		if value, size = protowire.ConsumeBytes(rest); size >= 0 && d.message(tag, value) != nil {
			return -1
		}
	default:
		return -1
	}
	return size
}

func (d *entryDecoder) message(tag byte, value []byte) error {
	switch e := &d.entry; tag {
	case timeTag:
		if e.Time == nil {
			d.time, e.Time = timestamppb.Timestamp{}, &d.time
		}
		return (*vttime.Timestamp)(e.Time).UnmarshalVTUnsafe(value)
	case beginTag:
		if e.Begin == nil {
			e.Begin = new(tesselv1.Begin)
		}
		return e.Begin.UnmarshalVTUnsafe(value)
	case requestTag:
		if e.Request == nil {
			d.handled, d.id, e.Request = tesselv1.Handled{}, tesselv1.RequestID{}, &d.handled
			if len(value) > 0 && value[0] == idTag {
				d.handled.Id = &d.id
			}
		}
		return e.Request.UnmarshalVTUnsafe(value)
	case eventTag:
		if e.Events == nil {
			e.Events = d.eventList[:0]
		}
		event := d.events.take()
		e.Events = append(e.Events, event)
		return event.UnmarshalVTUnsafe(value)
	default:
		if e.Commitments == nil {
			e.Commitments = d.changeList[:0]
		}
		parts := d.changes.take()
		e.Commitments = append(e.Commitments, &parts.change)
		return parts.change.UnmarshalVTUnsafe(parts.prepare(value))
	}
}

// prepare gives the change room for what follows its id, and returns what is left to decode. The generated decoder would allocate even a flag.
func (p *changeParts) prepare(encoded []byte) []byte {
	if len(encoded) > 0 && encoded[0] == idTag {
		_, size := protowire.ConsumeBytes(encoded[1:])
		switch {
		case size < 0 || 1+size == len(encoded):
		case encoded[1+size] == openTag:
			p.open.Open, p.change.Change = &p.promise, &p.open
		case encoded[1+size] == settleTag:
			p.settle.Settle, p.change.Change = &p.settlement, &p.settle
		case bytes.Equal(encoded[1+size:], []byte{grantTag, 1}):
			p.grant.KeyGranted, p.change.Change = true, &p.grant
			return encoded[:1+size]
		case bytes.Equal(encoded[1+size:], []byte{releaseTag, 1}):
			p.release.Release, p.change.Change = true, &p.release
			return encoded[:1+size]
		}
	}
	return encoded
}
