package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A listing folds a shed commitment from the journal, as it does any other that has no row. So does a lookup, if the id leads to a few entries
// that have all its changes. Any other has a card: its whole record, filed among the keys, and sealed with them.
//
// A late report may still be news of one. The command then lacks the record, which the leader reads and puts in the log. If it is news, the row comes back.

func shedKey(subject string) rowKey { return shedTable.key().last(subject) }

// cardsOf files an id as a key that no commitment can have. The card's ordinal follows.
func cardsOf(subject, id string) rowKey { return keyedTable.of("\x01" + id).text(subject) }

func (s *commitmentStore) fileCard(row *commitment.Record) {
	keys, card := &s.history.keys, s.out.encode(row)
	for range rowsIn(card) {
		keys.count()
	}
	s.out.put(keys.place(keyRoom(), cardsOf(row.Commitment.Subject, row.Commitment.Id).number(row.Ordinal)), card)
}

// wasShed holds for a record that has come back. No index lists it.
func wasShed(row *commitment.Record) bool { return row != nil && row.Ordinal == 0 }

// shedOf returns nil unless some of a subject's commitments were shed.
func (r commitmentReader) shedOf(subject string) *pb.ShedRow {
	return readRow[pb.ShedRow](r.rows, shedKey(subject))
}

// mayBeShed returns that row if it may count a commitment, and otherwise nil.
func (r commitmentReader) mayBeShed(subject, id string) *pb.ShedRow {
	sum := r.shedOf(subject)
	if origin := commitment.OriginOf(id); origin.Position > sum.GetOpenedAt() && origin.IsIn(subject) {
		return nil
	}
	return sum
}

// card returns nil if a commitment has none.
func (v *view) card(subject, id string) (row *commitment.Record) {
	prefix := cardsOf(subject, id)
	v.scanKeyed(prefix, prefix.end(), func(_, value []byte) bool {
		row = decode[commitment.Record](value)
		return false
	})
	return row
}

// excerptOfCommitment is Excerpt for a record.
func (v *view) excerptOfCommitment(lack *pb.Excerpt) *pb.Excerpt {
	excerpt := &pb.Excerpt{Subject: lack.Subject, Commitment: lack.Commitment}
	if row := v.lookUpCommitment(v.head(lack.Subject), lack.Commitment); row != nil && !isUnsettled(row) {
		excerpt.Entry = pb.Encode(&commitment.Record{Commitment: row.Commitment, OpenedUnixNs: row.OpenedUnixNs})
	}
	return excerpt
}

// recall is for a commitment that has no row. It returns the record if that may have been shed, and could bear on the verdict.
// Only a contestable one can bear on that of evidence. If it is not known, the command lacks it, and must change nothing more.
func (s *commitmentStore) recall(h *head, id string, evidence bool) (_ *commitment.Record, known bool) {
	if sum := s.mayBeShed(h.subject, id); sum == nil || evidence && !sum.Contestable {
		return nil, true
	}
	if s.excerptOf(h, id) != nil {
		return s.recalled(h, id), true
	}
	s.history.lacks = append(s.history.lacks, &pb.Excerpt{Subject: strings.Clone(h.subject), Commitment: strings.Clone(id)})
	return nil, false
}

func (s *commitmentStore) excerptOf(h *head, id string) *pb.Excerpt {
	for _, e := range s.history.excerpts {
		if e.GetCommitment() == id && e.Subject == h.subject {
			return e
		}
	}
	return nil
}

// recalled returns nil unless the batch has the record.
func (s *commitmentStore) recalled(h *head, id string) *commitment.Record {
	if encoded := s.excerptOf(h, id).GetEntry(); len(encoded) > 0 {
		return decode[commitment.Record](encoded)
	}
	return nil
}

// findOrRecall is find, and then recall.
func (s *commitmentStore) findOrRecall(h *head, id string, evidence bool) (_ *commitment.Record, known bool) {
	if row := s.find(h.subject, id); row != nil {
		return row, true
	}
	return s.recall(h, id, evidence)
}

// bringBack is recall for a step, as when a tractor was given a late report on board.
func (s *commitmentStore) bringBack(h *head, e *edit[commitment.Record]) (known bool) {
	row, known := s.recall(h, e.name, true)
	if row != nil {
		e.before, e.after = row, row
	}
	return known
}

// knowsEvidenceIn asks at once for all that some reports and rejected steps will need, since neither is heard a second time.
func (m *Machine) knowsEvidenceIn(h *head, reports []*tesselv1.Report, rejected [][]byte) bool {
	if len(reports)+len(rejected) == 0 || !m.commitments.shedOf(h.subject).GetContestable() {
		return true
	}
	asked := map[string]bool{}
	ask := func(id string) {
		if !asked[id] && checkCommitmentID(id) == nil {
			m.commitments.findOrRecall(h, id, true)
		}
		asked[id] = true
	}
	for _, report := range reports {
		ask(report.Commitment)
	}
	for _, raw := range rejected {
		for _, change := range m.listable(raw).Commitments {
			asked[change.Id] = asked[change.Id] || change.GetOpen() != nil
			ask(change.Id)
		}
	}
	return m.history.lacks == nil
}
