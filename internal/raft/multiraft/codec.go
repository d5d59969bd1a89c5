package multiraft

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("consensus: malformed data")

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, n)
	}
	return to
}

func appendNodes(to []byte, nodes []NodeID) []byte {
	to = appendNumbers(to, uint64(len(nodes)))
	for _, id := range nodes {
		to = appendNumbers(to, uint64(id))
	}
	return to
}

func appendBytes(to, data []byte) []byte {
	return append(appendNumbers(to, uint64(len(data))), data...)
}

// decoder reads what the append functions write. After an error it returns zeros.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.rest, d.err = nil, err
	}
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail(errMalformed)
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

// count reads the length of a list whose items take at least a byte each.
func (d *decoder) count() int {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.fail(errMalformed)
		return 0
	}
	return int(n)
}

func (d *decoder) nodes() []NodeID {
	var nodes []NodeID
	for range d.count() {
		nodes = append(nodes, NodeID(d.number()))
	}
	return nodes
}

func (d *decoder) bytes() []byte {
	n := d.count()
	data := d.rest[:n:n]
	d.rest = d.rest[n:]
	return data
}
