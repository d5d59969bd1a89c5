package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func (v *view) forms(subject string) kind.Forms {
	return read[pb.FormsRow](v, formsTable.key().last(subject)).GetForms()
}

// noteForms lists the events of an entry that its writer marked, so that plain steps cost no lookup.
// No kind may define more than the row holds, so only a faulty host reaches the limit.
func (m *Machine) noteForms(subject string, entry *tesselv1.Entry) {
	forms := m.forms(subject)
	news, size := false, (&pb.FormsRow{Forms: forms}).SizeVT()
	for _, event := range entry.Events {
		if size <= limits.DefinitionBytes && forms.Add(false, event.Type, event.Version) {
			news, size = true, size+len(event.Type)+1
		}
	}
	if news {
		m.write(formsTable.key().last(subject), &pb.FormsRow{Forms: forms})
	}
}

func (v *view) needs(h *head, q *pb.GetNeeds) *pb.Answer {
	forms := v.forms(h.subject)
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		forms.Add(true, row.Commitment.Promise.GetAction(), row.Commitment.Promise.GetVersion())
		return true
	})
	needs := &pb.Needs{Forms: forms}
	if q.OfVersion != 0 {
		needs.Newer = string(v.newerThan(h, q.OfVersion))
	}
	return &pb.Answer{Answer: &pb.Answer_Needs{Needs: needs}}
}
