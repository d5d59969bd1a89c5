package host

import (
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Any event may build a large state, however small and quick it is. So each state that has changed
// since it was measured is measured again, in rounds that take one part in weighShare of one core at most.
const weighEvery, weighShare = time.Second, 4

// A state sits out one round for each roundBytes of its size. Its subject waits while it is
// encoded, and what is large already cannot grow by a large part unnoticed (worthMeasuring).
const roundBytes = 16 << 10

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
	for syncx.Sleep(h.ctx, weighEvery) {
		w.round++
		for _, t := range h.tables {
			w.weighAll(t, &changedSubjects{weigher: w, table: t, ids: t.takeUnweighed()}, nil)
			w.weighAll(t, &changedStandbys{weigher: w, table: t, all: t.standbys.takeUnweighed()}, h.follower)
			h.shedStandbys()
		}
	}
}

// weighAll sets the mark of a follower, which may be nil, while it works.
func (w *weigher) weighAll(t *table, list encodables, marking *follower) {
	for next := 0; next < list.len() && w.host.ctx.Err() == nil; {
		began := time.Now()
		marking.countInKinds(t.shard, 1)
		next = t.encodeSome(list, next)
		marking.countInKinds(t.shard, -1)
		// An encoder that hangs is not charged in full.
		if w.owed += (weighShare - 1) * min(time.Since(began), weighEvery); w.owed > 10*time.Millisecond {
			syncx.Sleep(w.host.ctx, w.owed)
			w.owed = 0
		}
	}
}

// sitsOut goes by the subject too, so that large states which began together are not encoded together.
func (w *weigher) sitsOut(id string, t *tail) bool {
	rounds := uint64(t.stateBytes/roundBytes + 1)
	return rounds > 1 && !t.guessed && (w.round+xxhash.Sum64String(id))%rounds != 0
}

// weighLater runs under the lock, between the subject's turns.
func (t *table) weighLater(a *incarnation) {
	if a.tail.changed && !a.unweighed {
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
	prints [fetchedAtOnce]hashmap.Print
	// how the present turn found its subject.
	how ending
}

func (c *changedSubjects) len() int             { return len(c.ids) }
func (c *changedSubjects) subject(i int) string { return c.ids[i] }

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

func (c *changedSubjects) borrow(i int) *decide.View {
	t, as := c.table, c.member
	t.mu.Lock()
	defer t.mu.Unlock()
	if i%fetchedAtOnce == 0 {
		c.prefetch(c.ids[i:min(i+fetchedAtOnce, len(c.ids))])
	}
	a := t.subjects.at(c.prints[i%fetchedAtOnce])
	if a == nil {
		return nil
	}
	if a.unweighed = false; a.scheduled || !a.tail.changed || t.closed {
		return nil
	}
	if a.view == nil || !a.view.Whole() {
		a.tail.changed = false
		return nil
	}
	if c.sitsOut(a.id, &a.tail) {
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

func (c *changedSubjects) giveBack(_ int, snapshot *tesselv1.Snapshot, err error) {
	t, as := c.table, c.member
	a := as.serving
	t.stashState(a.id, a.view, &a.tail, snapshot)
	if a.tail.note(a.kind, snapshot, err); errors.Is(err, errGivenUp) {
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

// changedStandbys lends the states of standbys.
type changedStandbys struct {
	*weigher
	table *table
	all   []*standby
}

func (c *changedStandbys) len() int             { return len(c.all) }
func (c *changedStandbys) subject(i int) string { return c.all[i].subject }

func (c *changedStandbys) borrow(i int) *decide.View {
	standbys, s := &c.table.standbys, c.all[i]
	if i%fetchedAtOnce == 0 {
		standbys.prefetch(c.all[i:min(i+fetchedAtOnce, len(c.all))])
	}
	if !s.claim() {
		standbys.weighLater(s)
		return nil
	}
	if s.unweighed = s.tail.changed && c.sitsOut(s.subject, &s.tail); s.unweighed {
		standbys.weighLater(s)
	} else if c.host.blamed(s.subject) {
		s.view = nil
	} else if s.tail.changed {
		if c.host.follower.wary() {
			s.view.SuspectEncoder(true)
		}
		return s.view
	}
	standbys.release(s)
	return nil
}

func (c *changedStandbys) giveBack(i int, snapshot *tesselv1.Snapshot, err error) {
	s := c.all[i]
	c.table.stashState(s.subject, s.view, &s.tail, snapshot)
	if s.tail.note(s.kind, snapshot, err); errors.Is(err, errGivenUp) {
		s.view = nil
	}
	c.table.standbys.release(s)
}
