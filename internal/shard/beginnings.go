package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A subject's entries have expired as soon as it has its beginning, whether or not their files are still there.
// Every read of a journal goes through view.links, which ends one that starts too early with an expiredError.

// expiredError is the Cause of a SealedError. Whoever may pass over lost history may pass over this.
type expiredError struct {
	subject string
	begins  *tesselv1.HistoryStart
}

func (e *expiredError) Error() string {
	return fmt.Sprintf("the entries of %s through %d have expired", e.subject, e.begins.After)
}

func (e *expiredError) Is(target error) bool { return target == ErrLost }

// Expired returns the refusal that says where history begins, or nil if the entries are only unread. e may be nil.
func (e *SealedError) Expired() *tesselv1.Refusal {
	if e == nil {
		return nil
	}
	expired, is := errors.AsType[*expiredError](e.Cause)
	if !is {
		return nil
	}
	refused := refusal.New(refusal.Expired, "%v", expired)
	refused.HistoryBegins = expired.begins
	return refused
}

// beginningOf returns nil if none of a subject's entries has expired.
func (v *view) beginningOf(h *head) *pb.BeginningRow {
	if h.ExpiredThrough == 0 {
		return nil
	}
	row := read[pb.BeginningRow](v, beginningKey(h.subject))
	if len(row.GetHash()) != len(h.hash) {
		damaged("%q has expired entries, and no beginning", h.subject)
	}
	return row
}

// historyStart returns nil then too.
func (v *view) historyStart(h *head) *tesselv1.HistoryStart {
	row := v.beginningOf(h)
	if row == nil {
		return nil
	}
	return &tesselv1.HistoryStart{After: h.ExpiredThrough, AfterHash: row.Hash, SavedByUnixMs: row.SavedByUnixMs, Tractor: row.Tractor}
}

// firstHash is the one that a subject's oldest entry follows.
func (v *view) firstHash(h *head) chain.Hash {
	if h.ExpiredThrough == 0 {
		return chain.Origin(h.subject)
	}
	return chain.Hash(v.beginningOf(h).Hash)
}

// checkKept ends a read of the entries after a position, if some have expired.
func (v *view) checkKept(h *head, after uint64) {
	if after < h.ExpiredThrough {
		must(&SealedError{Through: h.ExpiredThrough, Cause: &expiredError{h.subject, v.historyStart(h)}})
	}
}

// firstState returns nil for the empty state. It ends the read if a retired subject's state has gone with its entries.
func (v *view) firstState(h *head) *tesselv1.Snapshot {
	if h.ExpiredThrough == 0 {
		return nil
	}
	state := read[tesselv1.Snapshot](v, firstStateKey(h.subject))
	if state == nil && !h.Retired {
		damaged("%q has expired entries, and no state for them", h.subject)
	} else if state == nil {
		v.checkKept(h, 0)
	}
	return state
}

// startOfLoad returns the newest snapshot before a position, or any if that is 0, and otherwise the beginning.
func (v *view) startOfLoad(h *head, before uint64) *tesselv1.Snapshot {
	if before > pb.BeforeAll && before <= h.ExpiredThrough { // A tractor of version 6 would ask for ever.
		v.checkKept(h, 0)
	} else if before == 0 {
		before = math.MaxUint64
	}
	if snapshot := v.newestSnapshot(h, 0, before); snapshot != nil {
		return snapshot
	}
	return v.firstState(h)
}

// SpanLimits say when a span is due, and how large it may be.
type SpanLimits struct {
	// A span that is not full waits until its first segment is SlackMS older than it has to be.
	PeriodMS, SlackMS uint64
	Segments          int
	Bytes             int64
}

// NextSpan returns the span that is open or due, or nil.
func NextSpan(tables Reader, now Now, most SpanLimits) (span *pb.ExpirySpan, err error) {
	err = guard(func() { span = viewOf(tables).nextSpan(now, most) })
	return span, err
}

func (v *view) nextSpan(now Now, most SpanLimits) *pb.ExpirySpan {
	row := v.expiryRow()
	var due *pb.ExpirySpan
	var next pb.ExpirySpan
	count, size, full, overdue, from := 0, int64(0), false, false, row.GetFloor().GetSegment()+1
	if open := row.GetOpen(); open != nil {
		next.Segment, next.Through, full, from = open.Segment, open.Through, true, open.Segment
	}
	// A segment from before format 7 has no date, and one from a wrong clock too late a one. A later seal dates those too.
	v.scan(segmentTable.key().number(from), segmentTable.key().end(), func(key, value []byte) bool {
		place := decodeNumber(key[1:])
		s := dateOf(row, place, decode[pb.Segment](value))
		if s.Level > 0 {
			return true
		}
		if !full {
			count, size, next.Segment, next.Through = count+1, size+s.Bytes, place, s.Through
			full = count >= most.Segments || size >= most.Bytes
		}
		if !now.outlasts(s, most.PeriodMS) {
			return s.SealedClockMs+most.PeriodMS <= now.ClockMS || s.SealedUnixMs == 0
		}
		due = &pb.ExpirySpan{Segment: next.Segment, Through: next.Through, DatedBy: place}
		overdue = overdue || full || now.outlasts(s, most.PeriodMS+most.SlackMS)
		return !full
	})
	if !overdue {
		return nil
	}
	return due
}

// Undated returns the last segment of entries among so many, if it has no date or one after a time. No later seal dates that one.
func Undated(tables Reader, segments uint64, afterUnixMS int64) (span *pb.ExpirySpan, err error) {
	err = guard(func() {
		v := viewOf(tables)
		row := v.expiryRow()
		for place := segments; place > row.GetFloor().GetSegment(); place-- {
			if s := dateOf(row, place, v.segmentAt(place)); s != nil && s.Level == 0 {
				if s.SealedUnixMs == 0 || s.SealedUnixMs > afterUnixMS {
					span = &pb.ExpirySpan{Segment: place, Through: s.Through}
				}
				return
			}
		}
	})
	return span, err
}

// StateNeed says what a subject must have for its beginning.
type StateNeed int

// A retired subject keeps its state while it has entries, if a host can give that.
const (
	HasBegun StateNeed = iota
	NeedsState
	WantsState
	NeedsNoState
)

// PrepareBeginnings says what each still needs, and leaves it only those of its epochs that are tractors'.
func PrepareBeginnings(tables Reader, beginnings []*pb.Beginning) (needs []StateNeed, err error) {
	err = guard(func() {
		v := newView(tables)
		for _, b := range beginnings {
			b.TractorEpochs = slices.DeleteFunc(b.TractorEpochs, func(end *pb.EpochEnd) bool {
				host := v.run(end.Run).GetHost()
				return host != nil && !host.IsTractor()
			})
			switch h := v.head(b.Subject); {
			case h.ExpiredThrough >= b.Through:
				needs = append(needs, HasBegun)
			case !h.Retired:
				needs = append(needs, NeedsState)
			case h.position > b.Through:
				needs = append(needs, WantsState)
			default:
				needs = append(needs, NeedsNoState)
			}
		}
	})
	return needs, err
}

// SavedExpiry reads the row, which may be nil.
func SavedExpiry(tables Reader) (row *pb.ExpiryRow, err error) {
	err = guard(func() { row = viewOf(tables).expiryRow() })
	return row, err
}

// AfterWord is the first time that is after an operator's word. The one between is for a shard that lengthens the period itself.
func AfterWord(keep *pb.KeepHistory) int64 { return keep.GetGivenUnixMs() + 2 }

// NextWord is the earliest time for an operator's next word. The last one, or a change of a kind, may be dated by a clock that was ahead.
func NextWord(tables Reader) (unixMS int64, err error) {
	err = guard(func() {
		v := viewOf(tables)
		_, changed := v.lastChange()
		unixMS = max(AfterWord(v.expiryRow().GetKeep()), changed)
	})
	return unixMS, err
}

// ExpiryHold says what of a shard's own may still need its old entries, or returns "".
func ExpiryHold(tables Reader) (why string, err error) {
	err = guard(func() {
		v := viewOf(tables)
		if _, rechecks := v.get(recheckKey()); rechecks {
			why = "its commitments have yet to claim the keys of version 5 again"
		} else if v.loss().GetOpen() {
			why = "the record of a loss is open; see tessel loss show"
		} else if changed, at := v.lastChange(); at > v.expiryRow().GetKeep().GetGivenUnixMs() {
			why = fmt.Sprintf("the apply of %q has changed; once the right build runs, confirm the period again", changed)
		}
	})
	for after := (Queue{}); why == "" && err == nil; {
		var gaps []Gap
		if gaps, after, err = Gaps(tables, after); len(gaps) > 0 {
			why = fmt.Sprintf("%s has yet to be sent the messages that it lost", gaps[0].Envelope.GetTo())
		} else if after.From == "" {
			break
		}
	}
	return why, err
}

// CountDueHistory fills in how much has outlasted a period, and has not expired.
func CountDueHistory(tables Reader, now Now, periodMS uint64, into *tesselv1.ShardExpiry) error {
	return guard(func() {
		v, size := viewOf(tables), int64(0)
		row := v.expiryRow()
		floor := row.GetFloor()
		v.scan(segmentTable.key().number(floor.GetSegment()+1), segmentTable.key().end(), func(key, value []byte) bool {
			s := dateOf(row, decodeNumber(key[1:]), decode[pb.Segment](value))
			if s.Level == 0 {
				size += s.Bytes
			}
			if now.outlasts(s, periodMS) {
				into.DueEntries, into.DueBytes, into.DueByUnixMs = s.Through-floor.GetThrough(), size, s.SealedUnixMs
			}
			return s.SealedClockMs+periodMS <= now.ClockMS || s.SealedUnixMs == 0
		})
	})
}
