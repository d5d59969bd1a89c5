package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A lasting commitment keeps its rows for a while after its settlement, while operators list it and late reports come.
// The shard then sheds them, a few in a batch. It begins with those from before format 5. commitment_shed.go reads what was shed.

const (
	keptSettled = 7 * 24 * time.Hour
	// A batch sheds up to shedAtOnce commitments, or about shedBytes of them, and the next waits for shedPauseMS.
	shedAtOnce, shedBytes, shedPauseMS = 128, 256 << 10, 50
	// What falls due within shedTogetherMS goes at once, so that a quiet shard seldom wakes for it.
	shedTogetherMS = 60_000
)

// shedding is what a machine keeps of that in memory.
type shedding struct {
	progress *pb.SheddingRow
	// firstDue is a reading of the shard's clock before which nothing in the queue is due.
	firstDue uint64
	clock    *uint64
}

// sheddable is false for a commitment that shows more than its entries through its settlement do, or whose handler is to run again.
func sheddable(row *commitment.Record) bool {
	c := row.Commitment
	return c.State.Settled() && !row.FoundLate && c.HandlerFailures == 0 && c.Contradiction == nil && c.StrayReport == nil &&
		c.EchoMs == 0 && !c.Reopened && !commitment.OfRejectedStep(c)
}

// plainlyFulfilled reports whether nothing can be news of a commitment.
func plainlyFulfilled(c *tesselv1.Commitment) bool {
	return c.State == tesselv1.CommitmentState_FULFILLED && c.Settlement.Basis == tesselv1.Basis_REPORT && c.ReportWithinMs == 0
}

// NextTask returns a reading of the shard's clock before which it has no retry to fire, and nothing to shed.
func (m *Machine) NextTask() uint64 { return min(m.NextRetry(), m.commitments.shedding.due()) }

func (s *shedding) due() uint64 {
	if s.progress.From != nil {
		return s.progress.NextMs
	}
	return max(s.progress.NextMs, s.firstDue)
}

func (s *commitmentStore) loadShedding(clock *uint64) {
	s.shedding = shedding{progress: cmp.Or(readRow[pb.SheddingRow](s.rows, sheddingTable.key()), new(pb.SheddingRow)), clock: clock}
	s.findFirstDue()
}

func (s *commitmentStore) findFirstDue() {
	from := sheddingTable.key().number(s.shedding.firstDue)
	s.shedding.firstDue = noRetry
	s.rows.scan(from, sheddingTable.key().end(), func(key, _ []byte) bool {
		s.shedding.firstDue = decodeNumber(key[1:])
		return false
	})
}

// shedLater queues a record that has just been stored, if it is lasting and may go.
func (s *commitmentStore) shedLater(row *commitment.Record) {
	if c := row.Commitment; !isTransient(row) && s.folds() && sheddable(row) {
		due := (*s.shedding.clock/shedTogetherMS+1)*shedTogetherMS + uint64(keptSettled.Milliseconds())
		s.out.put(sheddingTable.key().number(due).text(c.Subject).last(c.Id), nil)
		s.shedding.firstDue = min(s.shedding.firstDue, due)
	}
}

// beginShedding is for a shard's first batch of format 5.
func (s *commitmentStore) beginShedding() {
	s.rows.scan(openedTable.key(), openedTable.key().end(), func(key, _ []byte) bool {
		s.shedding.progress.From = slices.Clone(key)
		return false
	})
	if s.shedding.progress.From != nil {
		s.out.write(sheddingTable.key(), s.shedding.progress)
	}
}

func (m *Machine) shedSome() {
	s := &m.commitments
	if s.shedding.due() > m.clock || !s.folds() {
		return
	}
	step := shedder{commitmentStore: s, common: &m.common, needed: map[string][]string{}}
	if s.shedding.progress.From != nil {
		step.passOldRows()
	} else {
		step.drainQueue()
	}
	s.shedding.progress.NextMs = m.clock + shedPauseMS
	m.write(sheddingTable.key(), s.shedding.progress)
}

// shedder takes one step.
type shedder struct {
	*commitmentStore
	common *common
	// needed has the commitments that some subjects' inbox items need.
	needed map[string][]string
	// bytes counts the commitments that it has read.
	bytes int
}

func (s *shedder) isSpent() bool { return s.bytes >= shedBytes }

type keyAndValue struct{ key, value []byte }

// nextRows returns the rows before the first at which it is to stop, and that one's key or nil.
func (s *shedder) nextRows(from, to rowKey, stop func(key []byte, taken int) bool) (rows []keyAndValue, next rowKey) {
	s.rows.scan(from, to, func(key, value []byte) bool {
		if stop(key, len(rows)) {
			next = slices.Clone(key)
		} else {
			rows = append(rows, keyAndValue{slices.Clone(key), slices.Clone(value)})
		}
		return next == nil
	})
	return rows, next
}

func (s *shedder) drainQueue() {
	from, to := sheddingTable.key().number(s.shedding.firstDue), sheddingTable.key().number(s.common.clock).end()
	due, _ := s.nextRows(from, to, func(_ []byte, taken int) bool { return taken == shedAtOnce })
	for _, queued := range due {
		if s.isSpent() {
			break
		}
		s.out.remove(queued.key)
		subject, id := cutText(queued.key[1+numberBytes:])
		if row := s.lasting(subject, string(id)); row != nil {
			s.bytes += row.Commitment.SizeVT()
			s.shedUnlessNeeded(row)
		}
	}
	s.findFirstDue()
}

// passOldRows also gives them the sparse index entries that format 5 would have. A sparse index entry that it meets is from that format, and so is all that follows of its subject.
func (s *shedder) passOldRows() {
	p := s.shedding.progress
	current, _ := cutText(p.From[1:])
	for left := shedAtOnce; left > 0 && p.From != nil && !s.isSpent(); left-- {
		// No scan goes beyond a sparse index entry, where replicas differ in which rows they have written back.
		rows, next := s.nextRows(p.From, openedTable.key().end(), func(key []byte, taken int) bool { return taken == left || isSparseEntry(key) })
		for i, old := range rows {
			if s.isSpent() {
				rows, next = rows[:i], old.key
				break
			}
			if subject, _ := cutText(old.key[1:]); subject != current {
				current, p.SparseEntry = subject, 0
			}
			s.passOldRow(s.named(current, string(old.value)))
		}
		if p.From, left = next, left-len(rows); next == nil {
			return
		}
		following, _ := cutText(next[1:])
		if following != current {
			current, p.SparseEntry = following, 0
		}
		if isSparseEntry(next) {
			p.From, p.SparseEntry = openedTable.of(following).end(), 0
		}
	}
}

func isSparseEntry(key []byte) bool {
	_, ordinal := cutText(key[1:])
	return len(ordinal) > numberBytes
}

func (s *shedder) passOldRow(row *commitment.Record) {
	c, p := row.Commitment, s.shedding.progress
	if s.bytes += c.SizeVT(); commitment.OfRejectedStep(c) {
		return
	}
	s.placeSparseEntry(c.Subject, row.Ordinal, c.OpenedAt, &p.SparseEntry)
	if plainlyFulfilled(c) || time.UnixMilli(s.wallUnixMS).Sub(time.Unix(0, row.OpenedUnixNs)) > keptSettled {
		s.shedUnlessNeeded(row)
	} else {
		s.shedLater(row)
	}
}

func (s *shedder) shedUnlessNeeded(row *commitment.Record) {
	switch c := row.Commitment; {
	case !sheddable(row):
	case slices.Contains(s.neededBy(c.Subject), c.Id):
		s.shedLater(row)
	default:
		s.shed(row)
	}
}

func (s *shedder) neededBy(subject string) []string {
	ids, known := s.needed[subject]
	if known {
		return ids
	}
	if h := s.common.subjectRow(subject); h.InboxItems > h.MailItems {
		s.common.inboxRows(h, h.InboxFloor, func(_, item []byte) bool {
			if id := decode[tesselv1.InboxItem](item).Needs(); id != "" {
				ids = append(ids, id)
			}
			return true
		})
	}
	s.needed[subject] = ids
	return ids
}

func (s *commitmentStore) shed(row *commitment.Record) {
	c := row.Commitment
	s.out.noteRow(keyRoom().record(row), nil)
	s.out.remove(keyRoom().record(row))
	if wasShed(row) {
		return
	}
	s.out.remove(keyRoom().opened(row))
	if !row.ByOrigin || row.ChangedAt-c.OpenedAt > fewEntries {
		s.fileCard(row)
	}
	sum := cmp.Or(s.shedOf(c.Subject), new(pb.ShedRow))
	sum.OpenedAt, sum.Ordinal = max(sum.OpenedAt, c.OpenedAt), max(sum.Ordinal, row.Ordinal)
	sum.Cancelled, sum.Contestable = sum.Cancelled || c.State == tesselv1.CommitmentState_CANCELLED, sum.Contestable || !plainlyFulfilled(c)
	s.out.write(shedKey(c.Subject), sum)
}
