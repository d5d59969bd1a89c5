package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// History expires a span of segments at a time. First each subject in it gets a beginning: its state as of its last entry there.
// Then the floor moves past the span, and only that lets its files go. A machine cannot read a segment, but the entries up to
// a number are the first of each subject. So the beginnings cover a span just if they stand for as many entries as it ends with.
// See spec/expiry.pml and journal/expiry.md. beginnings.go has what readers make of it.

func expiryKey() rowKey { return beginningTable.key() }

func beginningKey(subject string) rowKey         { return beginningTable.of(subject).tag('b') }
func firstStateKey(subject string) rowKey        { return beginningTable.of(subject).tag('s') }
func epochEndKey(id string, epoch uint64) rowKey { return beginningTable.of(id).tag('e').number(epoch) }

func (v *view) expiryRow() *pb.ExpiryRow { return read[pb.ExpiryRow](v, expiryKey()) }

// Expiry is nil until an operator has given a period. The caller must not change it.
func (m *Machine) Expiry() *pb.ExpiryRow { return m.expiry }

// changeExpiry leaves the earlier row as it was, for those who have it.
func (m *Machine) changeExpiry(change func(*pb.ExpiryRow)) {
	next := cmp.Or(m.expiry.CloneVT(), new(pb.ExpiryRow))
	change(next)
	m.expiry = next
	m.write(expiryKey(), next)
}

func (m *Machine) keepHistory(keep *pb.KeepHistory) *tesselv1.Refusal {
	switch was := m.expiry.GetKeep(); {
	case !m.follows(historyExpires):
		return errUnknownCommand
	case keep.Era != m.era():
		return wrongState("the period was given to another restore of the site")
	case was.GetEra() != keep.Era || was.GivenUnixMs < keep.GivenUnixMs:
		m.changeExpiry(func(row *pb.ExpiryRow) { row.Keep = keep.CloneVT() })
	}
	return nil
}

// PeriodIn returns the period that counts in an era, in milliseconds, or 0.
func PeriodIn(era uint64, row *pb.ExpiryRow) uint64 {
	if row.GetKeep().GetEra() != era {
		return 0
	}
	return row.Keep.PeriodMs
}

// dated returns a segment as its row has it. Only those of entries expire.
func (m *Machine) dated(segment *pb.Segment) *pb.Segment {
	if segment.Level > 0 || !m.follows(historyExpires) {
		return segment
	}
	segment = segment.CloneVT()
	segment.SealedClockMs, segment.SealedUnixMs = m.clock, m.wallUnixMS
	return segment
}

func (v *view) segmentAt(place uint64) *pb.Segment {
	return read[pb.Segment](v, segmentTable.key().number(place))
}

// dateOf returns a segment with the last date that it was given.
func dateOf(row *pb.ExpiryRow, place uint64, s *pb.Segment) *pb.Segment {
	if s != nil && place == row.GetRedated() {
		s.SealedClockMs, s.SealedUnixMs = row.RedatedClockMs, row.RedatedUnixMs
	}
	return s
}

func (m *Machine) datedAt(place uint64) *pb.Segment {
	return dateOf(m.expiry, place, m.segmentAt(place))
}

// redate is as good as a later seal, which a quiet shard may never have.
func (m *Machine) redate(place uint64) *tesselv1.Refusal {
	if s := m.segmentAt(place); s == nil || s.Level > 0 || m.expiry == nil {
		return invalid("no segment of entries can be dated at place %d", place)
	}
	m.changeExpiry(func(row *pb.ExpiryRow) {
		row.Redated, row.RedatedClockMs, row.RedatedUnixMs = place, m.clock, m.wallUnixMS
	})
	return nil
}

// Now is a reading of both of a shard's clocks. A wall clock may jump, and the shard's stands still in an outage.
type Now struct {
	ClockMS uint64
	UnixMS  int64
}

// outlasts reports whether a segment was sealed over a period ago by both clocks.
func (now Now) outlasts(sealed *pb.Segment, periodMS uint64) bool {
	return sealed.GetSealedUnixMs() != 0 && now.ClockMS-min(now.ClockMS, sealed.SealedClockMs) >= periodMS && now.UnixMS-sealed.SealedUnixMs >= int64(periodMS)
}

func (m *Machine) expire(e *pb.Expire) *tesselv1.Refusal {
	if !m.follows(historyExpires) {
		return errUnknownCommand
	}
	if e.Span.GetThrough() <= m.expiry.GetFloor().GetThrough() {
		return nil // It is a repeat.
	}
	if e.Dates {
		return m.redate(e.Span.Segment)
	}
	if refused := m.checkSpan(e.Span); refused != nil {
		return refused
	}
	if len(e.LastHash) > 0 {
		return m.raiseFloor(e)
	}
	due, covered := map[string]*pb.Beginning{}, m.expiry.Covered
	for _, b := range e.Beginnings {
		if refused := checkSubject(b.Subject); refused != nil {
			return refused
		}
		h := m.head(b.Subject)
		if h.ExpiredThrough != b.Through && due[b.Subject] == nil {
			if refused := checkBeginning(h, b); refused != nil {
				return refused
			}
			due[b.Subject], covered = b, covered+b.Through-b.After
		}
		m.heads.endCommand()
	}
	if covered > e.Span.Through {
		return invalid("the beginnings stand for %d entries, and the span ends with entry %d", covered, e.Span.Through)
	}
	for _, b := range e.Beginnings {
		if due[b.Subject] == b {
			m.saveBeginning(m.head(b.Subject), b, m.datedAt(e.Span.DatedBy).SealedUnixMs)
			m.heads.endCommand()
		}
	}
	if len(due) > 0 {
		m.changeExpiry(func(row *pb.ExpiryRow) { row.Open, row.Covered = e.Span.CloneVT(), covered })
	}
	return nil
}

// checkSpan judges each command anew, since the period may have been lengthened or ended after the first.
func (m *Machine) checkSpan(span *pb.ExpirySpan) *tesselv1.Refusal {
	period, last := PeriodIn(m.era(), m.expiry), m.segmentAt(span.Segment)
	switch open := m.expiry.GetOpen(); {
	case period == 0:
		return wrongState("no operator has confirmed a period")
	case last == nil || last.Level > 0 || last.Through != span.Through:
		return invalid("no segment of entries ends with entry %d", span.Through)
	case open != nil && open.Segment != span.Segment:
		return wrongState("the span through entry %d must expire first", open.Through)
	case span.DatedBy < span.Segment || !(Now{m.clock, m.wallUnixMS - int64(m.wallDoubtMS)}).outlasts(m.datedAt(span.DatedBy), period):
		return wrongState("the entries through %d may be younger than the period", span.Through)
	}
	return nil
}

func checkBeginning(h *head, b *pb.Beginning) *tesselv1.Refusal {
	switch s := b.Snapshot; {
	case b.After != h.ExpiredThrough || b.Through <= b.After || b.Through > h.position:
		return wrongState("%s has its entries after %d through %d, and not those after %d through %d", h.subject, h.ExpiredThrough, h.position, b.After, b.Through)
	case len(b.Hash) != len(h.hash) || b.Through == h.position && chain.Hash(b.Hash) != h.hash:
		return invalid("the beginning of %s does not match its journal", h.subject)
	case s == nil && !h.Retired:
		return invalid("%s has not retired, so it needs its state", h.subject)
	case s == nil:
		return nil
	case s.Position != b.Through || !bytes.Equal(s.Hash, b.Hash) || s.Checksum != chain.Checksum(s.Data) || !s.Beginning || s.TesselVersion < version.Expires:
		return invalid("the state of %s is not its beginning", h.subject)
	default:
		return checkSize("the state", len(s.Data), limits.SnapshotBytes)
	}
}

func (m *Machine) saveBeginning(h *head, b *pb.Beginning, savedByUnixMS int64) {
	row := cmp.Or(m.beginningOf(h), new(pb.BeginningRow))
	row.Hash, row.SavedByUnixMs, row.Opened = b.Hash, savedByUnixMS, m.ordinalAfter(h, row.Opened, b.Openings)
	for _, end := range b.TractorEpochs {
		m.write(epochEndKey(h.subject, end.Epoch), end)
		row.Tractor = cmp.Or(m.run(end.Run).GetHost().GetName(), row.Tractor)
	}
	m.dropSparseEntries(h, row)
	m.write(beginningKey(h.subject), row)
	if b.Snapshot != nil && !h.Retired {
		m.write(formsTable.key().last(h.subject), &pb.FormsRow{Forms: m.forms(h.subject).WithBeginning(b.Snapshot.Version)})
	}
	ended := h.Retired && b.Through == h.position
	if b.Snapshot != nil && !ended {
		m.write(firstStateKey(h.subject), b.Snapshot)
	} else if _, found := m.get(firstStateKey(h.subject)); found {
		m.remove(firstStateKey(h.subject))
	}
	if ended {
		m.dropLabels(h.subject)
	}
	rare := h.rare()
	rare.Snapshots = slices.DeleteFunc(rare.Snapshots, func(position uint64) bool {
		if position <= b.Through {
			m.remove(snapshotKey(h.subject, position))
		}
		return position <= b.Through
	})
	if rare.ExactSnapshot != nil && *rare.ExactSnapshot <= b.Through {
		rare.ExactSnapshot = new(uint64)
	}
	h.ExpiredThrough = b.Through
	m.save(h)
}

// dropSparseEntries keeps the last that leads to an expired opening, from which a listing finds the later ones.
func (m *Machine) dropSparseEntries(h *head, row *pb.BeginningRow) {
	var passed []uint64
	prefix := openedTable.of(h.subject)
	m.scan(slices.Clone(prefix).number(row.SparseEntry), slices.Clone(prefix).number(row.Opened), func(key, _ []byte) bool {
		if before, sparseEntry := cutNumber(key[len(prefix):]); len(sparseEntry) > 0 {
			passed, row.SparseEntry = append(passed, before), before
		}
		return true
	})
	for _, before := range passed[:max(len(passed), 1)-1] {
		m.remove(sparseEntryKey(h.subject, before+1))
	}
}

// ordinalAfter counts some of a journal's openings on from an ordinal. The commitments of rejected steps have ordinals too.
func (v *view) ordinalAfter(h *head, ordinal, openings uint64) uint64 {
	last := ordinal + openings
	if h.RejectedSteps == 0 {
		return last
	}
	prefix := openedTable.of(h.subject)
	v.scan(slices.Clone(prefix).number(ordinal+1), prefix.end(), func(key, id []byte) bool {
		at, sparseEntry := cutNumber(key[len(prefix):])
		if at <= last && len(sparseEntry) == 0 && commitment.OfRejectedStep(v.commitments.named(h.subject, string(id)).Commitment) {
			last++
		}
		return at <= last
	})
	return last
}

func (m *Machine) raiseFloor(e *pb.Expire) *tesselv1.Refusal {
	if covered := m.expiry.Covered; covered != e.Span.Through || len(e.LastHash) != len(chain.Hash{}) || len(e.Beginnings) > 0 {
		return refusal.New(refusal.WrongState, "the beginnings stand for %d entries, and the span ends with entry %d", covered, e.Span.Through)
	}
	sealed := m.datedAt(e.Span.DatedBy).SealedUnixMs
	m.changeExpiry(func(row *pb.ExpiryRow) {
		row.Floor, row.LastHash, row.SealedUnixMs, row.Open = e.Span.CloneVT(), slices.Clone(e.LastHash), sealed, nil
	})
	m.outboxes.expireReturns(returnsPerCut)
	return nil
}

// outlivesOpening reports whether a commitment that is being settled must keep its row, since the entry that opened it has expired or soon may.
func (a *applying) outlivesOpening(h *head, row *commitment.Record) bool {
	if a.expiry == nil {
		return false
	}
	period := int64(a.expiry.Keep.GetPeriodMs())
	return row.Commitment.OpenedAt <= h.ExpiredThrough || period > 0 && a.wallUnixMS-row.OpenedUnixNs/1e6 > period/2
}

// savedBeforeExpiry is repeats for an entry that has expired. Only a tractor can come with one that late, and an epoch has one writer.
func (v *view) savedBeforeExpiry(h *head, link Link) bool {
	entry := decode[tesselv1.Entry](link.Entry)
	end := read[pb.EpochEnd](v, epochEndKey(h.subject, entry.Epoch))
	return end != nil && end.Run == entry.Run && (link.Position < end.Position || link.Position == end.Position && bytes.Equal(link.Hash[:], end.Hash))
}
