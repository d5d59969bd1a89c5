package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Any event may build a large state, however small and quick it is. So each state that has changed
// since it was measured is measured again, in rounds that take one part in weighShare of one core at most.
const weighEvery, weighShare = time.Second, 4

// While the cores are full, up to mostSkipped rounds in a row are left out. A state that is slow to build is still measured at once.
const mostSkipped = 3

// The memory of weighedAtOnce states is fetched together.
const weighedAtOnce = 32

// weigher is the goroutine that does those rounds.
type weigher struct {
	host *Host
	// worker is its place among the workers while it has a subject's turn, so that a move or a stop can hurry it.
	worker *worker
	round  uint64
	// owed is how long it must rest for the work that it has done.
	owed time.Duration
}

func (h *Host) weighChanged() {
	w := &weigher{host: h, worker: newWorker()}
	for skipped := 0; syncx.Sleep(h.Ctx, weighEvery); skipped++ {
		if skipped < mostSkipped && h.Cores.Read.Full() {
			continue
		}
		skipped = -1
		w.round++
		for _, t := range h.runners {
			w.weighAll(t, &changedSubjects{weigher: w, runner: t, ids: t.takeUnweighed()}, nil)
			w.weighAll(t, t.standbys.Changed(w.round), h.guard.Standbys)
			h.standbys.Shed()
		}
	}
}

// weighAll sets a mark, which may be nil, while it works.
func (w *weigher) weighAll(t *runner, list crashguard.States, marking *crashguard.StandbyMark) {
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
func (t *runner) weighLater(a *resident) {
	if _, tail := a.State(); tail.Changed && !a.unweighed {
		a.unweighed, t.unweighed = true, append(t.unweighed, a.ID)
	}
}

func (t *runner) takeUnweighed() (ids []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ids, t.unweighed = t.unweighed, make([]string, 0, len(t.unweighed))
	return ids
}

// changedSubjects lends the states of awake subjects, each in a turn of its own. A subject that is in one is listed again as that ends.
type changedSubjects struct {
	*weigher
	runner *runner
	ids    []string
	// prints are those of the ids that were fetched last.
	prints [weighedAtOnce]hashmap.Print
	// how the present turn found its subject.
	how actor.Ending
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
	c.runner.subjects.expect(prints)
	for depth := range 2 {
		for _, id := range prints {
			if a := c.runner.subjects.at(id); a != nil && !a.scheduled {
				view, _ := a.State()
				view.Prefetch(depth)
			}
		}
	}
}

func (c *changedSubjects) Borrow(i int) *decide.View {
	t, as := c.runner, c.worker
	t.mu.Lock()
	defer t.mu.Unlock()
	if i%weighedAtOnce == 0 {
		c.prefetch(c.ids[i:min(i+weighedAtOnce, len(c.ids))])
	}
	a := t.subjects.at(c.prints[i%weighedAtOnce])
	if a == nil {
		return nil
	}
	view, tail := a.State()
	if a.unweighed = false; a.scheduled || !tail.Changed || t.closed {
		return nil
	}
	if view == nil || !view.Whole() {
		tail.Changed = false
		return nil
	}
	if tail.SitsOut(a.ID, c.round) {
		t.weighLater(a)
		return nil
	}
	c.how = actor.EndWaiting
	if a.idle && !a.Engaged() {
		c.how = actor.EndBare
	} else if a.idle {
		c.how = actor.EndIdle
	}
	t.claimTurn(a)
	as.serving, as.turns, t.workers.all = a, as.turns+1, append(t.workers.all, as)
	return view
}

func (c *changedSubjects) GiveBack(_ int, snapshot *tesselv1.Snapshot, err error) {
	t, as := c.runner, c.worker
	a, s := as.serving, t.takeScratch()
	defer s.putBack()
	view, tail := a.State()
	t.standbys.Stash(a.ID, view, tail, snapshot)
	if a.Measured(snapshot, err, &s.Scratch) {
		c.how = actor.EndReady
	}
	s.Flush(false)
	t.mu.Lock()
	defer t.mu.Unlock()
	as.serving, t.workers.all = nil, without(t.workers.all, as)
	t.endClaim(a, c.how, s)
}
