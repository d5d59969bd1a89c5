package shard

import (
	"bytes"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// contradictionLife is how long one is counted for operators. Its commitment shows it for good.
const contradictionLife = 24 * time.Hour

func contradictedAt(unixMS int64) rowKey {
	return contradictedTable.key().number(uint64(unixMS) ^ signBit)
}

// listContradiction follows each change to a commitment. earlier is the one that it had before, or nil.
func (s *commitmentStore) listContradiction(earlier *tesselv1.Settlement, c *tesselv1.Commitment) {
	news := earlier == nil && c.Contradiction != nil || !commitment.Disproves(earlier) && commitment.Disproves(c.Contradiction)
	if !news || !s.follows(contradictionsAreListed) || s.mirrors {
		return
	}
	if earlier != nil {
		s.unlistContradiction(c.Subject, c.Id)
	}
	s.out.put(contradictedAt(s.wallUnixMS).text(c.Subject).last(c.Id), nil)
}

// noteCrossedRuling comes before a step's record is stored, and after its item has left the inbox.
func (s *commitmentStore) noteCrossedRuling(h *head, e *edit[commitment.Record]) {
	if !isUnsettled(e.before) || !s.follows(crossedRulingsShow) || s.mirrors {
		return
	}
	if c := e.after.Commitment; c.State.Settled() && c.Contradiction == nil {
		c.Contradiction, e.after.OutranRuling = commitment.CrossedRuling(e.after, s.pendingRuling(h, e.before)), false
	} else if c.Acceptance != nil && commitment.ReportBy(c) != commitment.ReportBy(e.before.Commitment) {
		e.after.OutranRuling = s.pendingRuling(h, e.before) != nil
	}
}

// noteUnsavedWork is noteCrossedRuling for word of work that a tractor acknowledged in no saved step. It holds until reportBy.
func (s *commitmentStore) noteUnsavedWork(h *head, row *commitment.Record, by string, reportBy int64) {
	c := row.Commitment
	if !s.follows(crossedRulingsShow) || s.mirrors || c.Contradiction != nil || reportBy <= commitment.ReportBy(c) {
		return
	}
	if crossed := commitment.CrossedWork(c, strings.Clone(by)); crossed != nil {
		c.Contradiction = crossed
		s.amend(row)
		s.listContradiction(nil, c)
	} else if isUnsettled(row) && s.pendingRuling(h, row) != nil {
		row.OutranRuling = true
		s.amend(row)
	}
}

// keepDroppedAnswer records the contradiction in an answer or a report that an older tractor has taken for no news.
func (s *commitmentStore) keepDroppedAnswer(d *draft) {
	report := d.taken.GetReport()
	ends := report.GetSettled() != nil || report.GetOutside().GetState().Settled()
	if !d.byTractor || !ends || d.commitments.find(report.Commitment) != nil || !s.follows(lateAnswersAreKept) || s.mirrors {
		return
	}
	if row := s.find(d.head.subject, report.Commitment); commitment.Settled.Has(row.GetCommitment()) {
		s.takeLateNote(row, d.taken)
	}
}

// pendingRuling reads nothing for a transient record, which was never in doubt.
func (s *commitmentStore) pendingRuling(h *head, row *commitment.Record) *tesselv1.Settlement {
	if h.InboxItems == 0 || isTransient(row) {
		return nil
	}
	sequence, found := s.rows.get(waitingKey(h.subject, aboutRuling(row.Commitment.Id)))
	if !found {
		return nil
	}
	item, _ := s.rows.get(inboxKey(h.subject, decodeNumber(sequence)))
	return decode[tesselv1.InboxItem](item).GetRuling().GetSettlement().CloneVT()
}

// unlistContradiction looks twice as far back as they are counted, since that goes by another clock.
func (s *commitmentStore) unlistContradiction(subject, id string) {
	var listed rowKey
	own := rowKey{}.text(subject).last(id)
	s.rows.scan(contradictedAt(s.wallUnixMS-2*contradictionLife.Milliseconds()), contradictedTable.key().end(), func(key, _ []byte) bool {
		if bytes.Equal(key[1+numberBytes:], own) {
			listed = bytes.Clone(key)
		}
		return listed == nil
	})
	if listed != nil {
		s.out.remove(listed)
	}
}

func (v *view) countContradictions(s *tesselv1.Stalled, now time.Time) {
	v.scan(contradictedAt(now.Add(-contradictionLife).UnixMilli()), contradictedTable.key().end(), func(key, _ []byte) bool {
		subject, id := cutText(key[1+numberBytes:])
		s.Contradicted, s.ContradictedExample = s.Contradicted+1, "commitment "+string(id)+" of "+subject
		return s.Contradicted < limits.PageItems
	})
}
