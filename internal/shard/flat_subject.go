package shard

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// subjectNumbers has the fields of a pb.SubjectRow that usual steps read or change.
type subjectNumbers struct {
	Epoch, Run                       uint64
	LastSequence, InboxFloor         uint64
	InboxItems, MailItems, MailBytes int64
	Opened, UnsettledFloor           uint64
	UnsettledItems, UnsettledBytes   int64
	TimerItems, TimerBytes           int64
	OutboxItems, OutboxBytes         int64
	RejectedSteps, Signpost          uint64
	ParkedItems, ParkedBytes         int64
	IndexedThrough                   uint64
	Forcings, MarkedAt               uint64
	Retired, Retiring, AwaitsHost    bool
}

// flatSubject is a pb.SubjectRow, parsed in place. Any field that subjectNumbers lacks stays encoded until a rule asks for it.
type flatSubject struct {
	subjectNumbers
	// tail has those fields, in order. It is out of date while decoded is set.
	tail    []byte
	decoded bool
	rest    pb.SubjectRow
}

// rare returns the fields that are not flat, which may be changed there. The flat ones are zero in it.
func (s *flatSubject) rare() *pb.SubjectRow {
	if !s.decoded {
		s.rest, s.decoded = pb.SubjectRow{}, true
		if err := s.rest.UnmarshalVT(s.tail); err != nil {
			damaged("a subject's row: %v", err)
		}
	}
	return &s.rest
}

// parse replaces all that s has, and keeps no pointer into the row.
func (s *flatSubject) parse(row []byte) {
	s.subjectNumbers, s.tail, s.decoded = subjectNumbers{}, s.tail[:0], false
	for at := 0; at < len(row); {
		var tag, value uint64
		start := at
		switch tag, at = uvarintAt(row, at); protowire.Type(tag & 7) {
		case protowire.VarintType:
			value, at = uvarintAt(row, at)
		case protowire.Fixed64Type:
			if at += 8; at <= len(row) {
				value = binary.LittleEndian.Uint64(row[at-8:])
			}
		case protowire.BytesType:
			value, at = uvarintAt(row, at)
			at += int(min(value, uint64(len(row))))
		case protowire.Fixed32Type:
			at += 4
		default:
			at = len(row) + 1
		}
		if at > len(row) {
			damaged("a subject's row is malformed")
		}
		if !s.set(tag>>3, value) {
			s.tail = append(s.tail, row[start:at]...)
		}
	}
}

// uvarintAt also returns where the number ends, which is past the data if it is cut short.
func uvarintAt(data []byte, at int) (n uint64, end int) {
	for shift := 0; at < len(data); shift += 7 {
		b := data[at]
		if n, at = n|uint64(b&0x7f)<<(shift&63), at+1; b < 0x80 {
			return n, at
		}
	}
	return 0, len(data) + 1
}

// set reports whether a field is flat. A test holds these numbers, and those in appendTo, to the schema.
func (n *subjectNumbers) set(field, value uint64) bool {
	switch field {
	case 1:
		n.Epoch = value
	case 2:
		n.Run = value
	case 7:
		n.LastSequence = value
	case 8:
		n.InboxFloor = value
	case 9:
		n.InboxItems = int64(value)
	case 10:
		n.MailItems = int64(value)
	case 11:
		n.MailBytes = int64(value)
	case 12:
		n.Opened = value
	case 13:
		n.UnsettledFloor = value
	case 14:
		n.UnsettledItems = int64(value)
	case 15:
		n.UnsettledBytes = int64(value)
	case 16:
		n.TimerItems = int64(value)
	case 17:
		n.TimerBytes = int64(value)
	case 18:
		n.OutboxItems = int64(value)
	case 19:
		n.OutboxBytes = int64(value)
	case 25:
		n.RejectedSteps = value
	case 26:
		n.Signpost = value
	case 27:
		n.Retired = value != 0
	case 28:
		n.Retiring = value != 0
	case 50:
		n.ParkedItems = int64(value)
	case 51:
		n.ParkedBytes = int64(value)
	case 52:
		n.IndexedThrough = value
	case 240:
		n.AwaitsHost = value != 0
	case 430:
		n.Forcings = value
	case 431:
		n.MarkedAt = value
	default:
		return false
	}
	return true
}

// appendTo appends the very bytes that the generated encoder would, since rows and trails are compared across releases.
func (s *flatSubject) appendTo(row []byte) []byte {
	if s.decoded {
		s.tail = append(s.tail[:0], make([]byte, s.rest.SizeVT())...)
		_, err := s.rest.MarshalToSizedBufferVT(s.tail)
		must(err)
	}
	w := fieldMerger{row, s.tail}
	if w.number(1, s.Epoch); s.Run != 0 {
		w.row = binary.LittleEndian.AppendUint64(append(w.row, 2<<3|byte(protowire.Fixed64Type)), s.Run)
	}
	w.number(7, s.LastSequence)
	w.number(8, s.InboxFloor)
	w.number(9, uint64(s.InboxItems))
	w.number(10, uint64(s.MailItems))
	w.number(11, uint64(s.MailBytes))
	w.number(12, s.Opened)
	w.number(13, s.UnsettledFloor)
	w.number(14, uint64(s.UnsettledItems))
	w.number(15, uint64(s.UnsettledBytes))
	w.number(16, uint64(s.TimerItems))
	w.number(17, uint64(s.TimerBytes))
	w.number(18, uint64(s.OutboxItems))
	w.number(19, uint64(s.OutboxBytes))
	w.number(25, s.RejectedSteps)
	w.number(26, s.Signpost)
	w.flag(27, s.Retired)
	w.flag(28, s.Retiring)
	w.number(50, uint64(s.ParkedItems))
	w.number(51, uint64(s.ParkedBytes))
	w.number(52, s.IndexedThrough)
	w.flag(240, s.AwaitsHost)
	w.number(430, s.Forcings)
	w.number(431, s.MarkedAt)
	return append(w.row, w.tail...)
}

// fieldMerger appends numbers to a message, with some encoded fields in their places among them.
type fieldMerger struct{ row, tail []byte }

func (w *fieldMerger) number(field, value uint64) {
	if value != 0 {
		w.put(field<<3, value)
	}
}

func (w *fieldMerger) flag(field uint64, set bool) {
	if set {
		w.put(field<<3, 1)
	}
}

func (w *fieldMerger) put(tag, value uint64) {
	for len(w.tail) > 0 {
		if next, _ := uvarintAt(w.tail, 0); next > tag {
			break
		}
		_, _, size := protowire.ConsumeField(w.tail)
		w.row, w.tail = append(w.row, w.tail[:size]...), w.tail[size:]
	}
	w.row = binary.AppendUvarint(binary.AppendUvarint(w.row, tag), value)
}
