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
	// Only clocks that were ahead can have given a date beyond this, so it does not show which word is the later.
	latest := s.wallUnixMS + commitment.LongestSilence(c).Milliseconds()
	known := reportBy <= commitment.ReportBy(c) && (commitment.ReportBy(c) <= latest || reportBy > latest)
	if !s.follows(crossedRulingsShow) || s.mirrors || c.Contradiction != nil || known || c.State.Settled() && row.Reassured {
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

// noteAgreement takes a report that the work has failed, as a ruling said. No word that it was under way crosses that ruling then.
func (s *commitmentStore) noteAgreement(row *commitment.Record, report *tesselv1.OutsideReport) {
	c := row.GetCommitment()
	if s.mirrors || !commitment.BearsOutCancel(c, report, s.format) || row.Reassured {
		return
	}
	if c.Contradiction != nil && !c.Contradiction.State.Settled() {
		c.Contradiction = nil
		s.unlistContradiction(c.Subject, c.Id)
	}
	row.Reassured = true
	s.amend(row)
}

// noteTakenAgreement is noteAgreement for a report that waited behind the ruling.
func (s *commitmentStore) noteTakenAgreement(d *draft) {
	if report := d.taken.GetReport(); report.GetOutside().GetState() == tesselv1.CommitmentState_CANCELLED && d.commitments.find(report.Commitment) == nil && s.follows(crossedRulingsShow) {
		s.noteAgreement(s.find(d.head.subject, report.Commitment), report.GetOutside())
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
