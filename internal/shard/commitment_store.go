package shard

import (
	"strings"
	"unsafe"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/flat"
	"github.com/tessel-freight/tessel/internal/shard/opentable"
)

// commitmentStore makes every write of commitments and their indexes. From format 5 a new commitment stays
// in memory until it is settled, evicted or asked for. One that has rows is written through.
type commitmentStore struct {
	commitmentReader
	out *rowWriter
	*applying
	alarms  *alarmIndex
	retries *retryIndex
	history *history
	// refillFrom is how far the unsettled commitments have been read since the machine was opened. It is nil at the end.
	refillFrom rowKey
	shedding   shedding
	// falseOrigins says that falseOriginsKey has a row.
	falseOrigins bool
	settled      recentSettlements
	// writing is for the record that is being written back.
	writing flat.Parts
}

// expect is a hint that a commitment will be changed shortly. It returns what opentable.Table.Prefetch needs, a little later.
func (s *commitmentStore) expect(step *preparedStep, change *commitment.Change) hashmap.Print {
	if change.GetOpen() != nil && (s.falseOrigins || !s.follows(falseOriginsAreNoted)) {
		s.out.expect(keyRoom().commitment(commitmentTable, step.Subject, change.Id))
	}
	id := hashmap.OfString(change.Id)
	s.open.Expect(opentable.Name{Subject: step.print, ID: id})
	return id
}

// borrow is find without a copy. The record must not be changed, and is good until the next draft.
func (s *commitmentStore) borrow(d *draft, id string, key hashmap.Print) *commitment.Record {
	h := d.head
	if held := s.open.Get(opentable.Name{Subject: h.print, ID: key}); held != nil {
		return held.In(d.room.before.reuse())
	}
	if s.isUnused(h, h.originOf(id)) {
		return nil
	}
	return s.borrowRow(d, id)
}

func (s *commitmentStore) borrowRow(d *draft, id string) *commitment.Record {
	h := d.head
	encoded, found := s.rows.get(keyRoom().commitment(commitmentTable, h.subject, id))
	if !found && h.hasReached(id) {
		if encoded, found = s.rows.get(keyRoom().commitment(transientTable, h.subject, id)); !found {
			return s.standIn(h, id)
		}
	}
	if !found {
		return nil
	}
	return d.room.before.reuse().Decode(encoded)
}

// commit stores what a step has drafted.
func (s *commitmentStore) commit(d *draft) {
	h, floorLeft := d.head, false
	for _, e := range d.commitments.list {
		if h.InboxItems > 0 || e.after.OutranRuling {
			s.noteCrossedRuling(h, e)
		}
		if d.entry.GetUndated() != nil {
			s.dateStep(d, e)
		}
		if s.folds() {
			s.classify(h, e.before, e.after)
		}
		s.store(h, opentable.Name{Subject: h.print, ID: e.print}, e.before, e.after)
		// A retry that succeeds may cancel, and the outcome handler then fail, which leaves the count as it was.
		if e.name == d.retried || e.after.Commitment.HandlerFailures != e.before.GetCommitment().GetHandlerFailures() {
			s.moveRetry(d, e)
		}
		if e.after.Commitment.Contradiction != nil {
			s.listContradiction(e.before.GetCommitment().GetContradiction(), e.after.Commitment)
		}
		floorLeft = floorLeft || e.after.Ordinal == h.UnsettledFloor+1 && !isUnsettled(e.after)
	}
	h.UnsettledItems += d.moreUnsettled.items
	h.UnsettledBytes += d.moreUnsettled.bytes
	if floorLeft {
		h.UnsettledFloor++
		s.raiseUnsettledFloor(h)
	}
}

// addRejected lists a commitment that was opened in a rejected step.
func (s *commitmentStore) addRejected(h *head, opening *commitment.Change, entry *tesselv1.Entry) {
	c := commitment.Rejected(h.subject, opening, entry)
	s.store(h, h.nameOf(c.Id), nil, &commitment.Record{Commitment: c, Ordinal: h.Opened + 1, OpenedUnixNs: s.openingTime(entry)})
	s.raiseUnsettledFloor(h)
}

// store replaces a record, or nil, by another.
func (s *commitmentStore) store(h *head, name opentable.Name, before, after *commitment.Record) {
	c := after.Commitment
	id := subject.HashOf(c.Id)
	s.out.noteHashed(commitmentTable, h.hashed, id, after.Ordinal, uint64(commitment.PhaseOf(c)), uint64(c.State), c.Release.GetPosition(), after.FoldBefore)
	if c.Promise.GetDeadline() != nil {
		s.alarms.move(keyRoom().deadline(before), keyRoom().deadline(after), 0)
	}
	if commitment.Timed(c.Promise) && s.follows(startsHaveTerms) {
		s.alarms.moveTerms(before, after)
	}
	if c.Acceptance != nil || before.GetCommitment().GetAcceptance() != nil {
		s.moveSilence(before, after)
	}
	if before == nil {
		h.Opened = after.Ordinal
	}
	if !isUnsettled(after) {
		s.applied.Settled = append(s.applied.Settled, id)
		s.settled.note(name, after)
		if !isTransient(after) {
			s.shedLater(after)
		}
	}
	if listedKey(after) != listedKey(before) {
		s.history.keys.count()
	}
	var held *opentable.Record
	if before != nil {
		held = s.open.Get(name)
	}
	written := before
	switch {
	case held == nil || !held.Unwritten():
	case c.IdempotencyKey != before.Commitment.IdempotencyKey:
		s.writeRows(nil, before) // It stays listed under its earlier key.
	default:
		written = nil
	}
	s.replace(held, name, written, after, written == nil && s.defers())
}

// replace holds a record in place of another, or of nil, while it is unsettled. Unless that may do instead, it turns the rows of written into its own.
func (s *commitmentStore) replace(held *opentable.Record, name opentable.Name, written, after *commitment.Record, mayDefer bool) {
	// The index of doubts is read without a write-back.
	deferred := mayDefer && commitment.Open.Has(after.Commitment) && after.Orphaned == ""
	if isUnsettled(after) {
		deferred = s.open.Replace(held, name, after, deferred) && deferred
	} else {
		s.open.Drop(held)
	}
	if !deferred && (written != nil || hasRows(after)) {
		s.writeRows(written, after)
	}
	s.trim()
}

// writeRows turns the rows of one record, or of none, into those of another.
func (s *commitmentStore) writeRows(before, after *commitment.Record) {
	c := after.Commitment
	id := unsafe.Slice(unsafe.StringData(c.Id), len(c.Id))
	if key := listedKey(after); key != listedKey(before) {
		s.out.put(s.history.keys.place(keyRoom(), keyedTable.of(key).text(c.Subject).number(after.Ordinal)), id)
	}
	if before == nil && isFolded(after) {
		return
	}
	s.out.moveIndex(keyRoom().opened(before), keyRoom().opened(after), id)
	s.out.moveIndex(keyRoom().unsettled(before), keyRoom().unsettled(after), id)
	s.out.moveIndex(keyRoom().release(before), keyRoom().release(after), nil)
	s.out.reindex(doubtKey(before), doubtKey(after), id)
	s.out.reindex(byDeadlineKey(before), byDeadlineKey(after), id)
	if c.Promise.GetDestination() != "" && s.indexesDestinations {
		s.out.moveIndex(keyRoom().destination(before), keyRoom().destination(after), id)
	}
	switch from, to := keyRoom().record(before), keyRoom().record(after); {
	case to == nil:
		s.out.reindex(from, nil, nil)
	case string(from) == string(to):
		s.out.write(to, after)
	default:
		s.out.moveIndex(from, to, s.out.encode(after))
	}
}

// amend stores a record whose change is in no journal, which makes it lasting. No index may show that change.
func (s *commitmentStore) amend(row *commitment.Record) {
	c := row.Commitment
	name, written := opentable.NameOf(c.Subject, c.Id), &commitment.Record{Commitment: new(tesselv1.Commitment)}
	commitment.CopyRecord(written, row)
	held := s.open.Get(name)
	if held != nil && held.Unwritten() {
		written = nil
	}
	makeLasting(row)
	s.shedLater(row)
	s.out.noteRow(keyRoom().record(row), s.out.encode(row))
	s.replace(held, name, written, row, false)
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

// reassure undoes orphan.
func (s *commitmentStore) reassure(row *commitment.Record) {
	s.out.reindex(doubtKey(row), nil, nil)
	row.Orphaned = ""
	s.amend(row)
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
	held := s.open.Of(h.print)
	if held.Count == h.UnsettledItems {
		h.UnsettledFloor = held.Oldest.Ordinal() - 1
		return
	}
	for probes := 0; probes < floorProbes && h.UnsettledFloor < h.Opened; probes++ {
		if h.Opened-h.UnsettledFloor == uint64(h.UnsettledItems) {
			return // None above it is settled.
		}
		if held.Count > 0 && held.Oldest.Ordinal() == h.UnsettledFloor+1 {
			return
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
	s.alarms.move(retryKey(e.before), nil, 0)
	switch r := (retry{retryAlarm, d.head.subject, e.name}); {
	case !s.follows(retriesGoByTheShardsClock):
		s.alarms.move(nil, retryKey(e.after), uint64(failures))
	case failures == 0:
		s.retries.clear(r)
	case e.name == d.retried && handlerHung(e.after) && (handlerHung(e.before) || !s.follows(onlyASecondHangEndsTries)):
		// As in nextTry. The first failure may have been that of another handler in the same step.
		s.retries.set(r, s.retries.afterHang(true), d.entry.GetRun())
	case handlerHung(e.after) && s.follows(hungHandlersWaitAlike):
		s.retries.set(r, s.retries.afterHang(false), d.entry.GetRun())
	default:
		s.retries.set(r, s.retries.after(failures, lastRetry), d.entry.GetRun())
	}
}
