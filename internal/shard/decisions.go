package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// inTime reports whether the batch that is being applied is within a validity.
func (m *Machine) inTime(valid *pb.Validity) bool {
	return m.term == valid.Term && m.clock <= valid.UntilMs
}

// bounded is a command that has a validity.
type bounded interface {
	GetSubject() string
	GetValidity() *pb.Validity
}

// checkInTime refuses a command whose caller may be long gone.
func (m *Machine) checkInTime(p bounded) *tesselv1.Refusal {
	if p.GetValidity() != nil && !m.inTime(p.GetValidity()) {
		return refusal.New(refusal.Unavailable, "the call did not reach the shard of %s in time, or its leader changed", p.GetSubject())
	}
	return nil
}

func decisionKey(subject string) rowKey { return decisionTable.key().last(subject) }

func (v *view) decisionRow(subject string) *pb.DecisionRow {
	if row := read[pb.DecisionRow](v, decisionKey(subject)); row != nil {
		return row
	}
	return new(pb.DecisionRow)
}

func (m *Machine) beginDecision(q *tesselv1.BeginDecisionRequest) *pb.Result {
	if refused := checkSubject(q.Subject); refused != nil {
		return refuse(refused)
	}
	h := m.head(q.Subject)
	if refused := cmp.Or(h.checkExists(), h.checkAlive()); refused != nil {
		return refuse(refused)
	}
	row := m.decisionRow(q.Subject)
	next, result := row.Tokens.Begin(q.Previous)
	if next != nil {
		row.Tokens, row.IssuedTerm, row.IssuedMs = next, m.term, m.clock
		m.write(decisionKey(q.Subject), row)
	}
	return result
}

func (h *head) checkExists() *tesselv1.Refusal {
	if h.position == 0 && h.InboxItems == 0 {
		return refusal.New(refusal.NotFound, "there is no subject %s", h.subject)
	}
	return nil
}

// underToken carries out an operator's decision once, and only while its token is the latest and in time.
func (m *Machine) underToken(subject string, token uint64, decide func(*pb.DecisionRow) *tesselv1.Refusal) *tesselv1.Refusal {
	row := m.decisionRow(subject)
	if repeat, refused := row.Tokens.Check(token, m.inTime(pb.ValidFrom(row.IssuedTerm, row.IssuedMs))); repeat || refused != nil {
		return refused
	}
	if refused := decide(row); refused != nil {
		return refused
	}
	row.Tokens.Use()
	m.write(decisionKey(subject), row)
	return nil
}
