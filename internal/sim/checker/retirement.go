package checker

import "github.com/tessel-freight/tessel/api/tesselv1"

// checkRetirement takes an entry that has been folded in.
func (s *subject) checkRetirement(e *tesselv1.Entry) {
	j := &s.journal
	if j.retired {
		s.broke(OneWriter, "a journal went on after its subject retired", found("position %d follows the retirement", e.Position))
	}
	if j.retired = e.Retires != nil; !j.retired {
		return
	}
	for id, m := range j.commitments {
		if !m.state.Settled() {
			s.broke(Commitments, "a subject retired while it owed something", found("position %d retires it, and commitment %s is %v", e.Position, id, m.state))
		}
	}
}
