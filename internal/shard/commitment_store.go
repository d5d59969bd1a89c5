package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// commitmentStore makes every write of commitments and their indexes. It keeps the open ones in memory too, and writes
// through, so that fences, snapshots, digests and copies find everything in the tables, and the trail has every change.
type commitmentStore struct {
	commitmentReader
	out *rowWriter
	*applying
	alarms  *alarmIndex
	retries *retryIndex
}

// expect is a hint that a commitment will be changed shortly. It returns what openCommitments.prefetch needs, a little later.
func (s *commitmentStore) expect(subject, id string) hashmap.Print {
	s.out.out.Expect(s.out.lendKey(keyRoom().commitment(subject, id)))
	name := hashmap.OfString(id)
	s.open.held.rows.Expect(name)
	return name
}

// borrow is find without a copy. The record must not be changed, and is good until the next draft.
func (s *commitmentStore) borrow(subject, id string, room *recordRoom) *commitment.Record {
	if held := s.open.get(subject, id); held != nil {
		return &held.record
	}
	if encoded, found := s.rows.get(keyRoom().commitment(subject, id)); found {
		return room.records.take().decode(encoded)
	}
	return nil
}

// commit stores what a step has drafted.
func (s *commitmentStore) commit(d *draft) {
	h, floorLeft := d.head, false
	for _, e := range d.commitments.list {
		s.store(h, e.before, e.after)
		s.moveRetry(d, e)
		floorLeft = floorLeft || e.after.Ordinal == h.UnsettledFloor+1 && !isUnsettled(e.after)
	}
	growth := d.commitments.growth(weighCommitment)
	h.UnsettledItems += growth.items
	h.UnsettledBytes += growth.bytes
	if floorLeft {
		h.UnsettledFloor++
		s.raiseUnsettledFloor(h)
	}
}

// addRejected lists a commitment that was opened in a rejected step.
func (s *commitmentStore) addRejected(h *head, opening *commitment.Change, entry *tesselv1.Entry) {
	c := commitment.Rejected(h.subject, opening, entry)
	s.store(h, nil, &commitment.Record{Commitment: c, Ordinal: h.Opened + 1, OpenedUnixNs: s.openingTime(entry)})
	s.raiseUnsettledFloor(h)
}

// store replaces a record, or nil, by another, and brings the indexes into line.
func (s *commitmentStore) store(h *head, before, after *commitment.Record) {
	c := after.Commitment
	key, id := keyRoom().commitment(h.subject, c.Id), []byte(c.Id)
	if encoded := s.out.write(key, after); isUnsettled(after) {
		s.open.keep(c.Id, encoded)
	} else {
		s.open.drop(c.Id)
		s.applied.Settled = append(s.applied.Settled, subject.HashOf(c.Id))
	}
	if before == nil {
		h.Opened = after.Ordinal
		s.out.put(openedTable.of(h.subject).number(after.Ordinal), id)
	}
	if c.IdempotencyKey != before.GetCommitment().GetIdempotencyKey() {
		s.out.put(keyedTable.of(c.IdempotencyKey).text(c.Subject).number(after.Ordinal), id)
	}
	s.out.moveIndex(keyRoom().unsettled(before), keyRoom().unsettled(after), id)
	s.out.moveIndex(keyRoom().release(before), keyRoom().release(after), nil)
	s.out.reindex(doubtKey(before), doubtKey(after), id)
	s.out.reindex(byDeadlineKey(before), byDeadlineKey(after), id)
	s.alarms.move(deadlineKey(before), deadlineKey(after), 0)
}

// amend stores a record whose change no index shows. It leaves memory, since a sweep may amend any number.
func (s *commitmentStore) amend(row *commitment.Record) {
	s.out.write(keyRoom().commitment(row.Commitment.Subject, row.Commitment.Id), row)
	s.open.drop(row.Commitment.Id)
}

// amendUnsettled amends each of a subject's unsettled commitments that change reports to have changed.
func (s *commitmentStore) amendUnsettled(h *head, change func(*commitment.Record) bool) {
	var changed []*commitment.Record
	s.unsettled(h, func(row *commitment.Record) bool {
		if change(row) {
			changed = append(changed, row)
		}
		return true
	})
	for _, row := range changed {
		s.amend(row)
	}
}

// orphan records that the run which has a commitment's release has lost it.
func (s *commitmentStore) orphan(row *commitment.Record, reason string) {
	row.Orphaned = reason
	s.amend(row)
	s.out.put(doubtKey(row), []byte(row.Commitment.Id))
}

// openingTime is for the row of a commitment that an entry opens.
func (s *commitmentStore) openingTime(entry *tesselv1.Entry) int64 {
	if !s.follows(openingsAreTimed) {
		return 0
	}
	return entry.Time.AsTime().UnixNano()
}

// floorProbes is how many lookups cost about as much as a scan.
const floorProbes = 16

// raiseUnsettledFloor spares later scans the deleted rows of settled commitments.
func (s *commitmentStore) raiseUnsettledFloor(h *head) {
	if h.UnsettledItems == 0 {
		h.UnsettledFloor = h.Opened
		return
	}
	for probes := 0; probes < floorProbes && h.UnsettledFloor < h.Opened; probes++ {
		if h.Opened-h.UnsettledFloor == uint64(h.UnsettledItems) {
			return // None above it is settled.
		}
		if _, unsettled := s.rows.get(unsettledTable.of(h.subject).number(h.UnsettledFloor + 1)); unsettled {
			return
		}
		h.UnsettledFloor++
	}
	floor := h.Opened
	s.unsettled(h, func(first *commitment.Record) bool {
		floor = first.Ordinal - 1
		return false
	})
	h.UnsettledFloor = floor
}

func handlerHung(r *commitment.Record) bool {
	return strings.HasPrefix(r.GetCommitment().GetHandlerFailure(), string(refusal.HandlerHung))
}

func (s *commitmentStore) moveRetry(d *draft, e *edit[commitment.Record]) {
	failures := e.after.Commitment.HandlerFailures
	// A retry that succeeds may cancel, and the outcome handler then fail, which leaves the count as it was.
	if e.name != d.retried && failures == e.before.GetCommitment().GetHandlerFailures() {
		return
	}
	s.alarms.move(retryKey(e.before), nil, 0)
	switch r := (retry{retryAlarm, d.head.subject, e.name}); {
	case !s.follows(retriesGoByTheShardsClock):
		s.alarms.move(nil, retryKey(e.after), uint64(failures))
	case failures == 0:
		s.retries.clear(r)
	case e.name == d.retried && handlerHung(e.after) && (handlerHung(e.before) || !s.follows(onlyASecondHangEndsTries)):
		// As in nextTry. The first failure may have been that of another handler in the same step.
		s.retries.set(r, noRetry, d.entry.GetRun())
	default:
		s.retries.set(r, s.retries.after(failures, lastRetry), d.entry.GetRun())
	}
}
