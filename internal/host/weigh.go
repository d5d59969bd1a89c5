package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Any event may build a large state, however small and quick it is. So each state that has changed
// since it was measured is measured again, in rounds that take one part in weighShare of one core at most.
const weighEvery, weighShare = time.Second, 4

func (h *Host) weighChanged() {
	var rest time.Duration
	var round int
	self := newMember()
	paced := func(ids []string, weigh func(id string, round int)) {
		for _, id := range ids {
			if h.ctx.Err() != nil {
				return
			}
			began := time.Now()
			weigh(id, round)
			// An encoder that hangs is not charged in full.
			if rest += (weighShare - 1) * min(time.Since(began), weighEvery); rest > 10*time.Millisecond {
				syncx.Sleep(h.ctx, rest)
				rest = 0
			}
		}
	}
	for syncx.Sleep(h.ctx, weighEvery) {
		round++
		for _, t := range h.tables {
			paced(t.takeUnweighed(), func(id string, round int) { t.weighSubject(self, id, round) })
			paced(t.standbys.takeUnweighed(), t.weighStandby)
			h.shedStandbys()
		}
	}
}

// sitsOut has a state weighed in fewer rounds the larger it is, since its subject waits while it is encoded.
func (t *tail) sitsOut(round int) bool { return round%(t.stateBytes>>20+1) != 0 }

// weighLater runs under the lock, between the subject's turns.
func (t *table) weighLater(a *incarnation) {
	if a.tail.changed && !a.unweighed {
		a.unweighed, t.unweighed = true, append(t.unweighed, a.id)
	}
}

func (t *table) takeUnweighed() (ids []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ids, t.unweighed = t.unweighed, nil
	return ids
}

// weighSubject takes a turn of its own, as a member of the crew, so that a move or a stop can hurry it. A subject that is in one is listed again as that ends.
func (t *table) weighSubject(as *member, id string, round int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(id)
	if a == nil {
		return
	}
	if a.unweighed = false; a.scheduled || !a.tail.changed || t.closed {
		return
	}
	if a.tail.sitsOut(round) {
		t.weighLater(a)
		return
	}
	how := endWaiting
	if a.idle && a.work == nil {
		how = endBare
	} else if a.idle {
		how = endIdle
	}
	t.claimTurn(a)
	as.serving, as.turns, t.crew.members = a, as.turns+1, append(t.crew.members, as)
	t.mu.Unlock()
	if a.tail.changed = false; a.view != nil && a.view.Whole() && !t.measureNow(id, a.view, &a.tail) {
		a.discard()
		how = endReady
	}
	a.weigh()
	t.mu.Lock()
	as.serving, t.crew.members = nil, without(t.crew.members, as)
	kit := t.host.takeKit()
	t.endClaim(a, how, kit)
	t.host.kits.Put(kit)
}

func (t *table) weighStandby(subject string, round int) {
	id := hashmap.OfString(subject)
	s, exists := t.standbys.claim(id)
	defer t.standbys.release(id, s)
	switch {
	case !exists:
	case s == nil || s.tail.sitsOut(round):
		t.standbys.weighLater(subject)
	default:
		s.unweighed = false
		t.weighClaimed(subject, s)
	}
}

// weighClaimed leaves a standby without a view if its encoder hangs.
func (t *table) weighClaimed(subject string, s *standby) {
	if !s.tail.changed {
		return
	}
	t.host.follower.countInKinds(1)
	defer t.host.follower.countInKinds(-1)
	if !t.measureNow(subject, s.view, &s.tail) {
		s.view = nil
	}
}

func (s *standbys) weighLater(subject string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unweighed = append(s.unweighed, subject)
}

func (s *standbys) takeUnweighed() (subjects []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	subjects, s.unweighed = s.unweighed, nil
	return subjects
}
