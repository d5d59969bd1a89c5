package shard

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// LeavesRunningSum reports whether a shard that follows these rules keeps a running checksum.
func LeavesRunningSum(rules uint32) bool { return writesLeaveARunningSum.isIn(rules) }

// runningSum is a sum of all the writes that a machine has made. So one number shows whether
// a replica has ever applied its log otherwise than the rest, wherever in the shard that was.
//
// The sum does not depend on their order. But which rows a batch writes is part of its
// format, even if it writes what they held. Nor may a map's
// order decide what is written on the way, as when a head is saved for each of several changes.
//
// Replicas differ in when they write a deferred row. So from format 5 those writes do not count, and whoever changes such a row notes that instead.
// Verdicts do not count, since replicas may differ in whether they can tell that an old step is a repeat.
type runningSum struct {
	// counts is false during a batch of an earlier format, which earlier releases may have applied too.
	counts bool
	// notes says that the batch follows rowsAreWrittenBack.
	notes bool
	sum   uint64
}

func (t *runningSum) follow(format uint32) {
	t.counts, t.notes = LeavesRunningSum(format), rowsAreWrittenBack.isIn(format)
}

// noteRow counts a change that gives a deferred row this value.
func (w *rowWriter) noteRow(key rowKey, value []byte) {
	if w.runningSum.notes {
		w.runningSum.sum += mix(xxhash.Sum64(key), xxhash.Sum64(value))
	}
}

// note is noteRow for a row that is not encoded. The numbers are what the change made of it, and must not depend on what is cached.
func (w *rowWriter) note(in table, of, name string, numbers ...uint64) {
	w.noteHashed(in, subject.HashOf(of), subject.HashOf(name), numbers...)
}

func (w *rowWriter) noteHashed(in table, of, name subject.Hash, numbers ...uint64) {
	if !w.runningSum.notes {
		return
	}
	const odd = 0x9e3779b97f4a7c15
	change := uint64(name)
	for _, n := range numbers {
		change = mix(change^n, odd)
	}
	w.runningSum.sum += mix(uint64(of)+uint64(in), change)
}

func (t *runningSum) add(key []byte, hashes rowHashes) {
	if t.counts && (!t.notes || !deferred(key)) {
		t.sum += mix(hashes.key, hashes.value)
	}
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// appendLink counts only the entry's hash, which covers its subject and its bytes.
func (w *rowWriter) appendLink(subject string, link Link) {
	if w.runningSum.counts {
		w.runningSum.sum += binary.BigEndian.Uint64(link.Hash[:])
	}
	w.target.Append(subject, link)
}

// RunningSum is the sum of all that batches of format 4 and later have changed.
func (m *Machine) RunningSum() uint64 { return m.runningSum.sum }

func (m *Machine) loadRunningSum() {
	if row, found := m.get(runningSumTable.key()); found {
		m.runningSum.sum = decodeNumber(row)
	}
}
