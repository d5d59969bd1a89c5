package shard

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// Most rows about mail, timers and alarms are deleted or replaced within milliseconds. So they wait in memory for a while, and most never reach the tables.
// No rule can tell: the running checksum counts a write when it is made, and the machine's reads see these rows over the tables'.

// subjectAt says where the subject starts in the keys of the tables whose rows wait, and is 0 for the rest.
var subjectAt = [256]uint8{
	inboxTable: 1, waitingTable: 1, senderTable: 1, timerTable: 1,
	queueTable: 1, outboxItemTable: 1, unkeptTable: 1,
	retryTable: 2, dueTable: 1 + numberBytes, retryDueTable: 2 + numberBytes,
}

// isOutgoing holds for the tables that a leader reads as soon as a message is sent.
func isOutgoing(t table) bool { return t == queueTable || t == outboxItemTable || t == unkeptTable }

// mayBeRecent is false for the queues of claims, which have their own way to wait.
func mayBeRecent(key []byte) bool { return subjectAt[key[0]] != 0 && !deferred(key) }

// subjectIn returns nil for the start of a key that ends before its subject does.
func subjectIn(key []byte) []byte {
	at := min(int(subjectAt[key[0]]), len(key))
	if size := bytes.IndexByte(key[at:], 0); size >= 0 {
		return key[at : at+size]
	}
	return nil
}

const (
	// mostRecentBytes takes a few milliseconds to write.
	mostRecentBytes = 1 << 20
	// A subject's rows are searched one by one. More than these are a backlog, which is left to the tables.
	mostRecentBytesOfOne = 4 << 10
	// mostLentBytes is about what a shard keeps of the memory that it lends values in.
	mostLentBytes = 128 << 10
	// recentMS is how long a subject's rows wait after its last change, by the shard's clock. They may wait twice that.
	recentMS = 1000
	// outgoingReadMS is how long outgoing rows do not wait after a reader has had to ask for them.
	outgoingReadMS = 10_000
)

// recentRows has the rows that wait. They hide those with the same keys in the tables. Deletions do not wait.
type recentRows struct {
	bySubject hashmap.Map[recentSlot]
	// counts is by table.
	counts [256]int32
	bytes  int
	spare  []*recentList
	// A command mostly keeps to one subject, which is then hashed once.
	lastSubject []byte
	lastPrint   hashmap.Print

	// waits is false while every write must reach the tables.
	waits bool
	// These are by the shard's clock.
	now, sweptAt, outgoingWaitsFrom uint64
	// lent has copies of the values that the present call of Apply has read. Between calls, lends is false.
	lent  []byte
	lends bool
}

type recentSlot struct {
	list *recentList
	// firstDue is not after the time in any key of dueTable that the list has. It spares a search for alarms most lists.
	firstDue uint64
}

// dueIn returns the time in a key of dueTable, or in the start or end of a span of those, in the order of keys. Any other comes after all.
func dueIn(key []byte) uint64 {
	if table(key[0]) != dueTable {
		return math.MaxUint64
	}
	var time [numberBytes]byte
	copy(time[:], key[1:])
	return binary.BigEndian.Uint64(time[:])
}

// recentList is one subject's rows, side by side in no order.
type recentList struct {
	rows      []byte
	changedAt uint64
}

// recentRow is the hashes of a key and a value, which guard them in memory, their sizes, a state, and then the two themselves.
type recentRow []byte

const (
	valueHashAt, keySizeAt, valueSizeAt, stateAt = 8, 16, 18, 20
	recentHeadBytes                              = 21
	recentListBytes                              = 96
	// The tables may have a row with the key of one that is put. They have none for one that is inserted.
	recentPut, recentInserted = 0x55, 0xaa
)

func firstRow(rows []byte) recentRow {
	size := recentHeadBytes
	if size <= len(rows) {
		size += int(binary.LittleEndian.Uint16(rows[keySizeAt:])) + int(binary.LittleEndian.Uint16(rows[valueSizeAt:]))
	}
	damage.CheckUnchanged(size <= len(rows) && (rows[stateAt] == recentPut || rows[stateAt] == recentInserted))
	return rows[:size]
}

func (r recentRow) inserted() bool { return r[stateAt] == recentInserted }
func (r recentRow) value() []byte  { return r[recentHeadBytes+len(r.key()):] }

func (r recentRow) key() []byte {
	return r[recentHeadBytes:][:binary.LittleEndian.Uint16(r[keySizeAt:])]
}

func (r recentRow) hashes() rowHashes {
	return rowHashes{binary.LittleEndian.Uint64(r), binary.LittleEndian.Uint64(r[valueHashAt:])}
}

func (r recentRow) checked() recentRow {
	damage.CheckUnchanged(r.hashes() == hashed(r.key(), r.value()))
	return r
}

// all takes nil too.
func (l *recentList) all() iter.Seq2[int, recentRow] {
	return func(yield func(int, recentRow) bool) {
		for at := 0; l != nil && at < len(l.rows); {
			row := firstRow(l.rows[at:])
			if !yield(at, row) {
				return
			}
			at += len(row)
		}
	}
}

// find returns nil if there is no such row. A key or a hash that has changed no longer agrees with the other.
func (l *recentList) find(key []byte, hash uint64) (int, recentRow) {
	for at, row := range l.all() {
		same := row[recentHeadBytes] == key[0] && bytes.Equal(row.key(), key)
		if row.hashes().key == hash != same {
			row.checked()
		}
		if same {
			return at, row
		}
	}
	return 0, nil
}

func (r *recentRows) printOf(subject []byte) hashmap.Print {
	if !bytes.Equal(subject, r.lastSubject) || len(subject) == 0 {
		r.lastSubject, r.lastPrint = append(r.lastSubject[:0], subject...), hashmap.Of(subject)
	}
	return r.lastPrint
}

// listOf returns nil if the subject has no rows here.
func (r *recentRows) listOf(subject []byte) *recentList {
	if slot := r.bySubject.Get(r.printOf(subject)); slot != nil {
		return slot.list
	}
	return nil
}

// expect is a hint that a subject's rows will be used shortly.
func (r *recentRows) expect(subject hashmap.Print) { r.bySubject.Expect(subject) }

// prefetch starts to fetch a subject's list, or at depth 1 its rows.
func (r *recentRows) prefetch(subject hashmap.Print, depth int) {
	switch slot := r.bySubject.Get(subject); {
	case slot == nil:
	case depth == 0:
		prefetch.Value(slot.list)
	default:
		prefetch.Bytes(slot.list.rows)
	}
}

// mayHave takes nil too.
func (r *recentRows) mayHave(t byte) bool { return r != nil && r.counts[t] > 0 }

// get returns a value as RowReader.Get does.
func (r *recentRows) get(key []byte) (value []byte, found bool) {
	list := r.listOf(subjectIn(key))
	if list == nil {
		return nil, false
	}
	_, row := list.find(key, xxhash.Sum64(key))
	if row == nil {
		return nil, false
	}
	if damage.CheckUnchanged(row.hashes().value == xxhash.Sum64(row.value())); !r.lends {
		return bytes.Clone(row.value()), true
	}
	if len(row) > cap(r.lent)-len(r.lent) {
		r.lent = make([]byte, 0, min(2*cap(r.lent), mostLentBytes)+mostRecentBytesOfOne)
	}
	r.lent = append(r.lent, row.value()...)
	return slices.Clip(r.lent[len(r.lent)-len(row.value()):]), true
}

// beginApply and endApply bound the life of the values that get lends.
func (r *recentRows) beginApply() { r.lends = true }

func (r *recentRows) endApply() {
	clear(r.lent) // So a pointer that was kept goes wrong in every test, and not by chance.
	r.lent, r.lends, r.waits = r.lent[:0], false, false
}

// take removes a row, if it is here. It takes nil too.
func (r *recentRows) take(key []byte, hash uint64) (found, inserted bool) {
	if !r.mayHave(key[0]) {
		return false, false
	}
	list := r.listOf(subjectIn(key))
	at, row := list.find(key, hash)
	if row == nil {
		return false, false
	}
	inserted = row.inserted()
	r.counts[key[0]]--
	r.bytes -= len(row)
	if list.rows = append(list.rows[:at], list.rows[at+len(row):]...); len(list.rows) == 0 {
		r.forget(r.lastPrint, list)
	}
	return true, inserted
}

const mostSpareRecentLists = 1024

func (r *recentRows) forget(subject hashmap.Print, list *recentList) {
	r.bySubject.Delete(subject)
	if r.bytes -= recentListBytes; len(r.spare) < mostSpareRecentLists {
		r.spare = append(r.spare, list)
	}
}

// add reports whether it has taken a row, which must not be here yet.
func (r *recentRows) add(hashes rowHashes, key, value []byte, absent bool) bool {
	size := recentHeadBytes + len(key) + len(value)
	if !r.waits || size > mostRecentBytesOfOne || r.bytes > mostRecentBytes || isOutgoing(table(key[0])) && r.now < r.outgoingWaitsFrom || !mayBeRecent(key) {
		return false
	}
	slot := r.bySubject.Add(r.printOf(subjectIn(key)))
	if slot.list == nil {
		*slot = recentSlot{r.newList(), math.MaxUint64}
	} else if len(slot.list.rows)+size > mostRecentBytesOfOne {
		return false
	}
	l := slot.list
	slot.firstDue = min(slot.firstDue, dueIn(key))
	var head [recentHeadBytes]byte
	if head[stateAt] = recentPut; absent {
		head[stateAt] = recentInserted
	}
	binary.LittleEndian.PutUint64(head[:], hashes.key)
	binary.LittleEndian.PutUint64(head[valueHashAt:], hashes.value)
	binary.LittleEndian.PutUint16(head[keySizeAt:], uint16(len(key)))
	binary.LittleEndian.PutUint16(head[valueSizeAt:], uint16(len(value)))
	l.rows, l.changedAt = append(append(append(slices.Grow(l.rows, size), head[:]...), key...), value...), r.now
	r.counts[key[0]]++
	r.bytes += size
	return true
}

func (r *recentRows) newList() (list *recentList) {
	r.bytes += recentListBytes
	if last := len(r.spare) - 1; last >= 0 {
		list, r.spare[last] = r.spare[last], nil
		r.spare = r.spare[:last]
		return list
	}
	return new(recentList)
}

// between returns the rows from one key up to another, in no order. They are good until any is changed.
func (r *recentRows) between(from, to rowKey) (rows []recentRow) {
	gather := func(list *recentList) (firstDue uint64) {
		firstDue = math.MaxUint64
		for _, row := range list.all() {
			key := row.key()
			if firstDue = min(firstDue, dueIn(key)); bytes.Compare(key, from) >= 0 && bytes.Compare(key, to) < 0 {
				rows = append(rows, row)
			}
		}
		return firstDue
	}
	if subject := subjectOfSpan(from, to); subject != nil {
		gather(r.listOf(subject))
		return rows
	}
	lastDue := uint64(math.MaxUint64)
	if len(from) > 0 && len(to) > 0 && table(from[0]) == dueTable {
		lastDue = dueIn(to)
	}
	for _, slot := range r.bySubject.From(hashmap.Print{}) {
		if slot.firstDue <= lastDue {
			slot.firstDue = gather(slot.list)
		}
	}
	return rows
}

// subjectOfSpan returns nil unless all the keys from one up to another have the same subject.
func subjectOfSpan(from, to rowKey) []byte {
	subject := subjectIn(from)
	if subject == nil || bytes.Compare(to, from[:int(subjectAt[from[0]])+len(subject)+1].end()) > 0 {
		return nil
	}
	return subject
}

// mayHaveBetween takes nil too.
func (r *recentRows) mayHaveBetween(from, to rowKey) bool {
	if r == nil || r.bytes == 0 || len(from) == 0 || len(to) == 0 {
		return r != nil && r.bytes > 0
	}
	return slices.ContainsFunc(r.counts[from[0]:max(int(from[0]), int(to[0])+min(len(to)-1, 1))], func(count int32) bool { return count > 0 })
}
