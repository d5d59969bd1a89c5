//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// reread is one page from anywhere in a journal's past, most of which is sealed, and with an archive may be only there.
type reread struct {
	Subject, Via string
	After        uint64
	Entries      []fed
	// Refusal is set if the read was refused for good.
	Refusal string
}

func (s *system) rereadJournals(ctx context.Context, rng *rand.Rand) {
	heads := map[string]uint64{}
	for pause(ctx, between(rng, 10, 50)) {
		subject := pick(rng, s.subjects...)
		via, after := s.towards(rng, subject), rng.Uint64N(max(1, heads[subject]))
		page, err := ask(via.subjects.ReadJournal, &pb.ReadJournalRequest{Subject: subject, After: after, AnyHistory: true, Limit: pick[uint32](rng, 1, 7, 100)})
		r := reread{Subject: subject, Via: via.name, After: after}
		if err != nil {
			answer := receiptOf(nil, err)
			if answer.Status == pb.Status_UNKNOWN || retryable(answer) {
				continue
			}
			r.Refusal = answer.Refusal.String()
		}
		for _, e := range page.GetEntries() {
			r.Entries = append(r.Entries, fedOf(subject, e.Entry, e.Hash))
		}
		if heads[subject] > 0 {
			note(s.recorder, &s.Rereads, r)
		}
		heads[subject] = max(heads[subject], page.GetHead())
	}
}

// verifyJournals has the tessel command check each journal, through any server.
func (m *machine) verifyJournals() {
	for _, subject := range m.subjects {
		if _, err := m.command("journal", "verify", subject, "--server", m.near(subject).api, "--credential", m.credential(operator)); err != nil {
			note(m.recorder, &m.Unverified, err.Error())
		}
	}
}
