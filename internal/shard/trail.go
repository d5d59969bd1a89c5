package shard

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// LeavesTrail reports whether a shard that follows these rules keeps a trail.
func LeavesTrail(rules uint32) bool { return writesLeaveATrail.isIn(rules) }

// trail passes a machine's writes on, and keeps a sum of all that there have been. So one number shows whether
// a replica has ever applied its log otherwise than the rest, wherever in the shard that was.
//
// The sum does not depend on their order. But which rows a batch writes is part of its
// format, even if it writes what they held, and no cache may spare a write. Nor may a map's
// order decide what is written on the way, as when a head is saved for each of several changes.
type trail struct {
	Tables
	// counts is false during a batch of an earlier format, which earlier releases may have applied too.
	counts bool
	sum    uint64
}

func (t *trail) add(change uint64, key, value []byte) {
	if t.counts {
		t.mix(xxhash.Sum64(key)+change, xxhash.Sum64(value))
	}
}

func (t *trail) mix(a, b uint64) {
	high, low := bits.Mul64(a, b)
	t.sum += high ^ low
}

func (t *trail) Put(key, value []byte) {
	t.add(0, key, value)
	t.Tables.Put(key, value)
}

func (t *trail) Insert(key, value []byte) {
	t.add(0, key, value)
	t.Tables.Insert(key, value)
}

func (t *trail) Delete(key []byte) {
	t.add(1, key, nil)
	t.Tables.Delete(key)
}

// Append counts only the entry's hash, which covers its subject and its bytes.
func (t *trail) Append(subject string, link Link) {
	if t.counts {
		t.sum += binary.BigEndian.Uint64(link.Hash[:])
	}
	t.Tables.Append(subject, link)
}

// Trail is the sum of all that batches of format 4 and later have written.
func (m *Machine) Trail() uint64 { return m.trail.sum }

func (m *Machine) loadTrail() {
	if row, found := m.get(trailTable.key()); found {
		m.trail.sum = decodeNumber(row)
	}
}
