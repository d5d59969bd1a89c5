// Package inplace decodes the usual steps and entries without allocating or copying.
//
// It reads the fields that most messages have, in the order in which encoders write them, and leaves whatever follows to the
// generated decoder. A message decodes the same in pieces as whole, so the result is always that decoder's, errors included.
// A field that is unknown here costs only time.
package inplace

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// The low bits of a tag. That of field n is n<<3 and one of these.
const (
	varintType  = byte(protowire.VarintType)
	fixed64Type = byte(protowire.Fixed64Type)
	bytesType   = byte(protowire.BytesType)
)

// Each of these functions takes the first field of an encoding, if that has a number and is sound. Otherwise it takes nothing, and returns zero.
// An encoding is a string, since that is quicker to cut than a slice. Most are small enough to be inlined.

func varint(s string, field byte) (n uint64, rest string) {
	if len(s) > 0 && s[0] == field<<3|varintType {
		// A number of ten bytes may overflow, which the generated decoders allow.
		for i, shift := 1, uint(0); i < len(s) && shift < 64; i, shift = i+1, shift+7 {
			if n |= uint64(s[i]&0x7f) << shift; s[i] < 0x80 {
				return n, s[i+1:]
			}
		}
	}
	return 0, s
}

func fixed64(s string, field byte) (n uint64, rest string) {
	if len(s) > 8 && s[0] == field<<3|fixed64Type {
		return binary.LittleEndian.Uint64([]byte(s[1:9])), s[9:]
	}
	return 0, s
}

// text takes only a value of under 128 bytes.
func text(s string, field byte) (value, rest string) {
	if len(s) > 1 && s[0] == field<<3|bytesType {
		if end := 2 + int(s[1]); end < 2+0x80 && end <= len(s) {
			return s[2:end], s[end:]
		}
	}
	return "", s
}

// has reports whether the first field may be one that message takes.
func has(s string, field byte) bool { return len(s) > 0 && s[0] == field<<3|bytesType }

// message takes a value of under 16 KiB, given that the encoding has it. Beside a larger one, allocating costs little.
func message(s string) (value, rest string, sound bool) {
	if len(s) > 2 {
		from, size := 2, int(s[1])
		if size >= 0x80 {
			from, size = 3, size&0x7f|int(int8(s[2]))<<7 // That is negative if the size goes on.
		}
		if uint(size) <= uint(len(s)-from) {
			return s[from : from+size], s[from+size:], true
		}
	}
	return "", s, false
}

func data(s string, field byte) (value []byte, rest string) {
	if !has(s, field) {
		return nil, s
	}
	text, rest, _ := message(s)
	return bytesOf(text), rest
}

func textOf(b []byte) string  { return unsafe.String(unsafe.SliceData(b), len(b)) }
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// list is room for the first few of a repeated field. P has a T and what that points to.
type list[T, P any] struct {
	parts    [4]P
	pointers [4]*T
}

// next returns room for an item, which is not zero, after those that a field has.
func (l *list[T, P]) next(field *[]*T) *P {
	switch count := len(*field); {
	case count >= len(l.parts):
		return new(P)
	case count == 0:
		*field = l.pointers[:0]
	}
	return &l.parts[len(*field)]
}
