//go:build long && linux

package blackbox

import (
	"strings"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

func (j *judgement) decisions() {
	for _, o := range j.Overtaken {
		j.holds(!o.Acknowledged, "a decision that was overtaken is refused", "%+v", o)
	}
	for _, s := range j.Stays {
		j.holds(!s.SameRun || s.Pin == s.At, "the later decision stands", "%+v", s)
		for position := s.From + 1; position <= s.To; position++ {
			// A drain moves a subject too, but not by way of its inbox.
			e := j.at(wanderer, position).GetEntry()
			j.holds(e.GetHandOver() == nil || e.Takes == 0, "the later decision stands", "%+v, but %v", s, e)
		}
	}
}

func (j *judgement) rulings(histories map[string]*history) {
	const second = "a second ruling is refused"
	first := map[string]string{}
	for _, r := range j.Rulings {
		h := histories[r.ID]
		if r.Answer == nil {
			if h != nil && h.settlement.GetBasis() == pb.Basis_RULING && strings.Contains(r.Refusal.GetReason(), "has ruled") {
				j.holds(strings.Contains(r.Refusal.Reason, h.settlement.Reason), second, "%+v, but the first was %v", r, h.settlement)
			}
			continue
		}
		// The operator is truthful, so evidence that comes first agrees with the ruling.
		if !j.holds(h != nil && h.state == r.State, "an acknowledged ruling settles", "%+v against %+v", r, h) {
			continue
		}
		if s := r.Answer.Commitment.Settlement; s == nil || s.Basis == pb.Basis_RULING {
			applied := h.settlement.GetBasis() != pb.Basis_RULING || h.settlement.Reason == r.Reason
			j.holds(applied && first[r.ID] == "", second, "%+v beside %q, and the journal has %v", r, first[r.ID], h.settlement)
			first[r.ID] = r.Reason
		}
	}
}
