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
	varint  = uint(protowire.VarintType)
	fixed64 = uint(protowire.Fixed64Type)
	sized   = uint(protowire.BytesType)
)

// cursor is a place in an encoded message. Its methods leave an unsound field where it is, so that the generated decoder fails on it.
type cursor struct {
	data []byte
	at   int
}

func (c *cursor) done() bool   { return c.at == len(c.data) }
func (c *cursor) rest() []byte { return c.data[c.at:] }

// sees reports whether the next field has a tag, of one byte or two.
func (c *cursor) sees(tag uint) bool {
	if tag < 0x80 {
		return c.at < len(c.data) && c.data[c.at] == byte(tag)
	}
	return c.at+1 < len(c.data) && c.data[c.at] == byte(tag|0x80) && c.data[c.at+1] == byte(tag>>7)
}

// value is where that of the next field starts, given that the cursor sees it.
func (c *cursor) value() int { return c.at + 1 + int(c.data[c.at]>>7) }

func (c *cursor) varint() (n uint64) {
	// A number of ten bytes may overflow, which the generated decoders allow.
	for i, shift := c.value(), 0; i < len(c.data) && shift < 64; i, shift = i+1, shift+7 {
		b := c.data[i]
		if n |= uint64(b&0x7f) << (shift & 63); b < 0x80 {
			c.at = i + 1
			return n
		}
	}
	return 0
}

func (c *cursor) fixed64() uint64 {
	i := c.value()
	if len(c.data)-i < 8 {
		return 0
	}
	c.at = i + 8
	return binary.LittleEndian.Uint64(c.data[i:])
}

// bytes returns nil only if the field is unsound.
func (c *cursor) bytes() []byte {
	data, i := c.data, c.value()
	if i >= len(data) {
		return nil
	}
	size, width := uint64(data[i]), 1
	if size >= 0x80 {
		if size, width = binary.Uvarint(data[i:]); width <= 0 {
			return nil
		}
	}
	if i += width; size > uint64(len(data)-i) {
		return nil
	}
	c.at = i + int(size)
	return data[i:c.at:c.at]
}

func (c *cursor) text() string {
	b := c.bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

// message takes the next field, if it has a tag and is sound.
func (c *cursor) message(tag uint) []byte {
	if c.at < len(c.data) && c.data[c.at] == byte(tag) {
		return c.bytes()
	}
	return nil
}

// finish has the generated decoder take what is left.
func finish[M interface{ UnmarshalVTUnsafe([]byte) error }](c *cursor, message M) error {
	if c.done() {
		return nil
	}
	return message.UnmarshalVTUnsafe(c.rest())
}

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
