package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// question asks the shard about a commitment that has left the view. It ends when an input about that is taken, or a step changes it.
type question struct {
	answered bool
	answer   *tesselv1.Commitment
}

// commitment finds a commitment that an input is about, which is nil if there is
// none. A settled one must be asked for, once the steps that changed it are acknowledged.
func (a *Subject) commitment(id string) (_ *tesselv1.Commitment, known bool) {
	if c := a.view.Commitment(id); c != nil {
		return c, true
	}
	switch q := a.asked[id]; {
	case q != nil && q.answered:
		return q.answer, true
	case a.ask(id):
		// One read at a time would fall behind the retries of many failed handlers.
		for _, item := range a.items.Items()[:min(a.items.Len(), askedAhead)] {
			a.ask(item.Needs())
		}
	}
	return nil, false
}

// ask reports whether it put a new question.
func (a *Subject) ask(id string) bool {
	if id == "" || a.asked[id] != nil || a.view.Commitment(id) != nil || a.changing(id) {
		return false
	}
	if a.asked == nil {
		a.asked = map[string]*question{}
	}
	q := new(question)
	a.asked[id] = q
	ask := &tesselv1.GetCommitmentRequest{Subject: a.ID, Id: id}
	a.read(&pb.Query{Query: &pb.Query_Commitment{Commitment: ask}}).question = q
	return true
}

// changing reports whether a step in flight may change a commitment.
func (a *Subject) changing(id string) bool {
	for f := a.inFlight.first; f != nil; f = f.next {
		if f.endsEcho || f.changesCommitment(id) {
			return true
		}
	}
	return false
}

// dropQuestions forgets the answers that a step makes stale.
func (a *Subject) dropQuestions(f *InFlight) {
	if f.endsEcho {
		a.asked = nil
	}
	for _, change := range f.changes {
		delete(a.asked, change.id)
	}
}
