package record

import (
	"encoding/binary"
	"slices"
)

// coder writes fields to a block or reads them from one, so that each item's
// layout is stated once. Writing never changes the item.
type coder struct {
	data    []byte
	reading bool
	bad     bool
	// previous is the block's latest time. Times are stored as differences.
	previous Time
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](c *coder, v *T) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*v))
		return
	}
	value, width := binary.Uvarint(c.data)
	if width <= 0 {
		c.bad, width = true, len(c.data)
	}
	*v, c.data = T(value), c.data[width:]
}

func (c *coder) time(t *Time) {
	step := *t - c.previous
	zigzag := uint64(step<<1) ^ uint64(step>>63)
	number(c, &zigzag)
	c.previous += Time(zigzag>>1) ^ -Time(zigzag&1)
	if c.reading {
		*t = c.previous
	}
}

func (c *coder) flag(b *bool) {
	var v uint8
	if *b {
		v = 1
	}
	if number(c, &v); c.reading {
		*b = v != 0
	}
}

// length codes a count of things that each take a byte or more.
func (c *coder) length(n int) int {
	v := uint64(n)
	if number(c, &v); c.reading && v > uint64(len(c.data)) {
		c.bad = true
		return 0
	}
	return int(v)
}

func (c *coder) bytes(b *[]byte) {
	if n := c.length(len(*b)); c.reading {
		*b, c.data = c.data[:n:n], c.data[n:]
	} else {
		c.data = append(c.data, *b...)
	}
}

func (c *coder) text(s *string) {
	if n := c.length(len(*s)); c.reading {
		*s, c.data = string(c.data[:n]), c.data[n:]
	} else {
		c.data = append(c.data, *s...)
	}
}

func each[T any](c *coder, list *[]T, code func(*coder, *T)) {
	if n := c.length(len(*list)); c.reading {
		*list = slices.Grow((*list)[:0], n)[:n]
	}
	for i := range *list {
		code(c, &(*list)[i])
	}
}
