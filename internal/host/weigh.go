package host

import (
	"errors"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Any event may build a large state, however small and quick it is. So each state that has changed
// since it was measured is measured again, in rounds that take one part in weighShare of one core at most.
const weighEvery, weighShare = time.Second, 4

// The memory of weighedAtOnce states is fetched together.
const weighedAtOnce = 32

// weigher is the goroutine that does those rounds.
type weigher struct {
	host *Host
	// member is its place in a crew while it has a subject's turn, so that a move or a stop can hurry it.
	member *member
	round  uint64
	// owed is how long it must rest for the work that it has done.
	owed time.Duration
}

func (h *Host) weighChanged() {
	w := &weigher{host: h, member: newMember()}
	for syncx.Sleep(h.Ctx, weighEvery) {
		w.round++
		for _, t := range h.tables {
			w.weighAll(t, &changedSubjects{weigher: w, table: t, ids: t.takeUnweighed()}, nil)
			w.weighAll(t, t.standbys.Changed(w.round), h.guard.Standbys)
			h.standbys.Shed()
		}
	}
}

// weighAll sets a mark, which may be nil, while it works.
func (w *weigher) weighAll(t *table, list crashguard.States, marking *crashguard.StandbyMark) {
	for next := 0; next < list.Len() && w.host.Ctx.Err() == nil; {
		began := time.Now()
		marking.Count(t.Number, 1)
		next = t.guard.EncodeSome(list, next)
		marking.Count(t.Number, -1)
		// An encoder that hangs is not charged in full.
		if w.owed += (weighShare - 1) * min(time.Since(began), weighEvery); w.owed > 10*time.Millisecond {
			syncx.Sleep(w.host.Ctx, w.owed)
			w.owed = 0
		}
	}
}

// weighLater runs under the lock, between the subject's turns.
func (t *table) weighLater(a *incarnation) {
	if a.tail.Changed && !a.unweighed {
		a.unweighed, t.unweighed = true, append(t.unweighed, a.id)
	}
}

func (t *table) takeUnweighed() (ids []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ids, t.unweighed = t.unweighed, make([]string, 0, len(t.unweighed))
	return ids
}

// changedSubjects lends the states of awake subjects, each in a turn of its own. A subject that is in one is listed again as that ends.
type changedSubjects struct {
	*weigher
	table *table
	ids   []string
	// prints are those of the ids that were fetched last.
	prints [weighedAtOnce]hashmap.Print
	// how the present turn found its subject.
	how ending
}

func (c *changedSubjects) Len() int             { return len(c.ids) }
func (c *changedSubjects) Subject(i int) string { return c.ids[i] }

func (c *changedSubjects) prefetch(ids []string) {
	prints := c.prints[:len(ids)]
	for _, id := range ids {
		prefetch.Text(id)
	}
	for i, id := range ids {
		prints[i] = hashmap.OfString(id)
	}
	c.table.subjects.expect(prints)
	for depth := range 2 {
		for _, id := range prints {
			if a := c.table.subjects.at(id); a != nil && !a.scheduled {
				a.view.Prefetch(depth)
			}
		}
	}
}

func (c *changedSubjects) Borrow(i int) *decide.View {
	t, as := c.table, c.member
	t.mu.Lock()
	defer t.mu.Unlock()
	if i%weighedAtOnce == 0 {
		c.prefetch(c.ids[i:min(i+weighedAtOnce, len(c.ids))])
	}
	a := t.subjects.at(c.prints[i%weighedAtOnce])
	if a == nil {
		return nil
	}
	if a.unweighed = false; a.scheduled || !a.tail.Changed || t.closed {
		return nil
	}
	if a.view == nil || !a.view.Whole() {
		a.tail.Changed = false
		return nil
	}
	if a.tail.SitsOut(a.id, c.round) {
		t.weighLater(a)
		return nil
	}
	c.how = endWaiting
	if a.idle && a.work == nil {
		c.how = endBare
	} else if a.idle {
		c.how = endIdle
	}
	t.claimTurn(a)
	as.serving, as.turns, t.crew.members = a, as.turns+1, append(t.crew.members, as)
	return a.view
}

func (c *changedSubjects) GiveBack(_ int, snapshot *tesselv1.Snapshot, err error) {
	t, as := c.table, c.member
	a := as.serving
	t.standbys.Stash(a.id, a.view, &a.tail, snapshot)
	if a.tail.Measured(&a.kind.Size, snapshot, err); errors.Is(err, crashguard.ErrGivenUp) {
		a.discard()
		c.how = endReady
	}
	a.weigh()
	t.mu.Lock()
	defer t.mu.Unlock()
	as.serving, t.crew.members = nil, without(t.crew.members, as)
	kit := t.host.takeKit()
	t.endClaim(a, c.how, kit)
	t.host.kits.Put(kit)
}
