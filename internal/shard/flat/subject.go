// Package flat holds a subject's row and an open commitment without pointers, and shows them to the rules as generated messages.
package flat

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// subjectNumbers has the fields of a pb.SubjectRow that usual steps read or change. Each of its numbers is a word, in the order of flatFields.
type subjectNumbers struct {
	Epoch, Run                       uint64
	LastSequence, InboxFloor         uint64
	InboxItems, MailItems, MailBytes int64
	Opened, UnsettledFloor           uint64
	UnsettledItems, UnsettledBytes   int64
	TimerItems, TimerBytes           int64
	OutboxItems, OutboxBytes         int64
	RejectedSteps, SparseEntry       uint64
	ParkedItems, ParkedBytes         int64
	IndexedThrough, ExpiredThrough   uint64
	Forcings, MarkedAt               uint64
	// These are seldom set, so the tail has them.
	subjectFlags
}

type subjectFlags struct{ Retired, Retiring, AwaitsHost bool }

// flatFields has the numbers of those words' fields. A test holds them to the schema.
var flatFields = [...]uint16{1, runField, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 25, 26, 50, 51, 52, 172, 430, 431}

const (
	runField, runTag                             = 2, 2<<3 | byte(protowire.Fixed64Type)
	retiredField, retiringField, awaitsHostField = 27, 28, 240
)

func (n *subjectNumbers) words() *[len(flatFields)]uint64 {
	return (*[len(flatFields)]uint64)(unsafe.Pointer(n))
}

// wordOf gives the place of a field among the words, counted from 1, or 0. tagOf has each word's tag, of one byte or two.
var wordOf, tagOf = func() (places [512]uint8, tags [len(flatFields)]uint16) {
	for i, field := range flatFields {
		places[field] = uint8(i + 1)
		tags[i] = binary.LittleEndian.Uint16(append(protowire.AppendTag(nil, protowire.Number(field), protowire.VarintType), 0))
	}
	return places, tags
}()

// Subject is a pb.SubjectRow, parsed in place. Any field that subjectNumbers lacks stays encoded until a rule asks for it.
type Subject struct {
	subjectNumbers
	// tail has those fields, in order. It is out of date while decoded is set.
	tail        []byte
	flagsInTail subjectFlags
	decoded     bool
	rest        pb.SubjectRow
}

// Rare returns the fields that are not flat, which may be changed there. The flat ones mean nothing in it.
func (s *Subject) Rare() *pb.SubjectRow {
	if !s.decoded {
		s.rest, s.decoded = pb.SubjectRow{}, true
		if err := s.rest.UnmarshalVT(s.tail); err != nil {
			damage.Found("a subject's row: %v", err)
		}
	}
	return &s.rest
}

// Parse replaces all that s has, and keeps no pointer into the row.
func (s *Subject) Parse(row []byte) {
	s.subjectNumbers, s.tail, s.decoded = subjectNumbers{}, s.tail[:0], false
	words := s.words()
	at := 0
	// Nearly every row begins with a small epoch and a run.
	if len(row) >= 11 && row[0] == byte(tagOf[0]) && row[1] < 0x80 && row[2] == runTag {
		s.Epoch, s.Run, at = uint64(row[1]), binary.LittleEndian.Uint64(row[3:]), 11
	}
	for at < len(row) {
		// The fields from 7 to 15 lie side by side, and have tags of one byte.
		if word := bits.RotateLeft8(row[at], -3) - 7 + 2; word-2 <= 15-7 {
			words[word], at = uvarintAt(row, at+1)
		} else {
			at = s.parseField(row, at)
		}
		if at > len(row) {
			damage.Found("a subject's row is malformed")
		}
	}
	s.flagsInTail = s.subjectFlags
}

// parseField returns where the field ends, which is past the row if it is malformed.
func (s *Subject) parseField(row []byte, start int) (end int) {
	if row[start] == runTag && start+9 <= len(row) {
		s.Run = binary.LittleEndian.Uint64(row[start+1:])
		return start + 9
	}
	tag, end := uvarintAt(row, start)
	if field := bits.RotateLeft64(tag, -3); field < uint64(len(wordOf)) && wordOf[field] > 0 {
		s.words()[wordOf[field]-1], end = uvarintAt(row, end)
	} else if end = endOfField(row, start); end <= len(row) {
		s.keep(tag>>3, row[start:end])
	}
	return end
}

func (s *Subject) keep(field uint64, encoded []byte) {
	s.tail = append(s.tail, encoded...)
	s.Retired, s.Retiring, s.AwaitsHost = s.Retired || field == retiredField, s.Retiring || field == retiringField, s.AwaitsHost || field == awaitsHostField
}

// uvarintAt also returns where the number ends, which is past the data if it is cut short.
func uvarintAt(data []byte, at int) (n uint64, end int) {
	for shift := 0; uint(at) < uint(len(data)); shift += 7 {
		b := data[at]
		if n, at = n|uint64(b&0x7f)<<(shift&63), at+1; b < 0x80 {
			return n, at
		}
	}
	return 0, len(data) + 1
}

// endOfField is past the data if the field is malformed.
func endOfField(data []byte, start int) int {
	tag, at := uvarintAt(data, start)
	switch value, end := uvarintAt(data, at); protowire.Type(tag & 7) {
	case protowire.VarintType:
		return end
	case protowire.BytesType:
		return end + int(min(value, uint64(len(data))))
	case protowire.Fixed64Type:
		return at + 8
	case protowire.Fixed32Type:
		return at + 4
	default:
		return len(data) + 1
	}
}

// AppendTo appends the very bytes that the generated encoder would, since rows and running checksums are compared across releases.
func (s *Subject) AppendTo(row []byte) []byte {
	if s.decoded || s.subjectFlags != s.flagsInTail {
		s.encodeTail()
	}
	tail := s.tail
	for set := s.nonzeroWords(); set != 0; set &= set - 1 {
		i := bits.TrailingZeros32(set)
		if len(tail) > 0 {
			row, tail = appendFieldsBefore(row, tail, flatFields[i])
		}
		switch value, tag := s.words()[i], tagOf[i]; {
		case flatFields[i] == runField:
			row = binary.LittleEndian.AppendUint64(append(row, runTag), value)
		case tag < 0x80:
			row = binary.AppendUvarint(append(row, byte(tag)), value)
		default:
			row = binary.AppendUvarint(append(row, byte(tag), byte(tag>>8)), value)
		}
	}
	if len(tail) > 0 {
		row = append(row, tail...)
	}
	return row
}

// nonzeroWords has a bit for each.
func (n *subjectNumbers) nonzeroWords() (set uint32) {
	w := n.words()
	if len(w)%2 == 1 {
		set = isSet(w[len(w)-1])
	}
	for i := len(w)&^1 - 2; i >= 0; i -= 2 {
		set = set<<2 | isSet(w[i+1])<<1 | isSet(w[i])
	}
	return set
}

func isSet(word uint64) (bit uint32) {
	if word != 0 {
		bit = 1
	}
	return bit
}

// appendFieldsBefore moves the fields that have lower numbers.
func appendFieldsBefore(row, tail []byte, field uint16) (_, rest []byte) {
	end := 0
	for end < len(tail) {
		if tag, _ := uvarintAt(tail, end); tag>>3 > uint64(field) {
			break
		}
		end = endOfField(tail, end)
	}
	if end == 0 {
		return row, tail
	}
	return append(row, tail[:end]...), tail[end:]
}

func (s *Subject) encodeTail() {
	rare := s.Rare()
	rare.Retired, rare.Retiring, rare.AwaitsHost, s.flagsInTail = s.Retired, s.Retiring, s.AwaitsHost, s.subjectFlags
	s.tail = append(s.tail[:0], make([]byte, rare.SizeVT())...)
	_, err := rare.MarshalToSizedBufferVT(s.tail)
	damage.Must(err)
}
