package actor

import "github.com/tessel-freight/tessel/api/tesselv1"

// noticeSaved takes an accepted step, before its request is answered.
func (a *Subject) noticeSaved(f *InFlight) {
	for _, change := range f.changes {
		switch c := change.Change.(type) {
		case *tesselv1.CommitmentChange_Open:
			if r := f.request; r != nil && (r.awaits || !r.repeats.empty()) {
				a.notice(Notice{Commitment: change.Id, Opened: true})
			}
		case *tesselv1.CommitmentChange_Settle:
			a.notice(Notice{Commitment: change.Id, Settlement: c.Settle})
		}
	}
}

// giveUpOwed is for a view that is about to be dropped. Its commitments may be settled where this host does not see it.
func (a *Subject) giveUpOwed() {
	if a.view == nil || !a.view.Owes() {
		return
	}
	for _, c := range a.view.Owed(func(*tesselv1.Commitment) bool { return true }) {
		a.notice(Notice{Commitment: c.Id})
	}
}

// giveUpChanged is for a step that was refused, of which a late copy may yet be saved, or whose view is gone.
func (a *Subject) giveUpChanged(changes []*tesselv1.CommitmentChange) {
	for _, change := range changes {
		a.notice(Notice{Commitment: change.Id})
	}
}

func (a *Subject) notice(n Notice) { a.scratch.Notices = append(a.scratch.Notices, n) }
