package actor

import "github.com/tessel-freight/tessel/api/tesselv1"

// noticeSaved takes an accepted step, before its request is answered.
func (a *Subject) noticeSaved(f *InFlight) {
	for _, c := range f.changes {
		if r := f.request; c.opened != nil && r != nil && (r.awaits || !r.repeats.empty()) {
			a.notice(Notice{Commitment: c.id, Opened: true})
		} else if c.settled != nil {
			a.notice(Notice{Commitment: c.id, Settlement: c.settled})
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
func (a *Subject) giveUpChanged(changes []change) {
	for _, c := range changes {
		a.notice(Notice{Commitment: c.id})
	}
}

func (a *Subject) notice(n Notice) { a.scratch.Notices = append(a.scratch.Notices, n) }
