package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/fingerprint"
)

const (
	sweepEvery = 5 * time.Second
	// sweepBatch bounds how long a sweep keeps a table locked.
	sweepBatch = 256
	// incarnationBytes is about what an idle subject costs apart from its id and its state. It is twice
	// the subject's size, since the heap may grow by as much as holds pointers before it is collected.
	incarnationBytes = 2 * 400
)

// recency lists the subjects of a table by when they last became idle. Some may be busy again.
type recency struct{ oldest, newest *incarnation }

func (l *recency) add(a *incarnation, now time.Duration) {
	a.older, a.idleSince = l.newest, now
	if l.newest == nil {
		l.oldest = a
	} else {
		l.newest.newer = a
	}
	l.newest = a
}

// remove does nothing if the subject is not listed.
func (l *recency) remove(a *incarnation) {
	if a.older != nil {
		a.older.newer = a.newer
	} else if l.oldest == a {
		l.oldest = a.newer
	}
	if a.newer != nil {
		a.newer.older = a.older
	} else if l.newest == a {
		l.newest = a.older
	}
	a.older, a.newer = nil, nil
}

// noteIdle lists a subject as the newest. While memory is plentiful its order within
// one sweep's time does not matter, and moving it would touch three cold neighbours.
func (t *table) noteIdle(a *incarnation) {
	a.idle = true
	listed := a.older != nil || t.recency.oldest == a
	if !listed || a.idleSince != t.sweptAt || t.host.nearBudget() {
		t.recency.remove(a)
		t.recency.add(a, t.sweptAt)
	}
}

// weigh brings the host's estimate of its memory up to date.
func (a *incarnation) weigh() {
	bytes := int64(incarnationBytes + len(a.id))
	if a.view != nil {
		// Decoded data takes about twice the room of encoded.
		bytes += 2 * int64(a.tail.stateBytes+a.view.Bytes())
	}
	if bytes != a.bytes {
		a.table.host.bytes.Add(bytes - a.bytes)
		a.bytes = bytes
	}
}

func (h *Host) overBudget() bool { return h.bytes.Load() > h.memory.Bytes }

func (h *Host) nearBudget() bool { return h.bytes.Load() > h.memory.Bytes/4*3 }

// evictOverBudget drops a few of this table's subjects. Subjects spread evenly
// over the tables, so these are among the host's longest idle.
func (t *table) evictOverBudget() {
	for n := 0; n < 4 && t.recency.oldest != nil && t.host.overBudget(); n++ {
		t.evict(t.recency.oldest)
	}
}

// evict drops a subject from memory if it is idle, and else only from the list. The host stays its holder.
func (t *table) evict(a *incarnation) {
	if !a.idle {
		t.recency.remove(a)
		return
	}
	if a.work != nil && a.duties != nil {
		a.stopAlarm()
	}
	t.remove(a)
}

func (t *table) remove(a *incarnation) {
	a.gone = true
	t.recency.remove(a)
	t.subjects.Delete(fingerprint.OfString(a.id))
	t.host.awake.Add(-1)
	t.host.bytes.Add(-a.bytes)
}

func (h *Host) sweep() {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-ticker.C:
		}
		for more := true; more; {
			more = false
			for _, t := range h.tables {
				more = t.sweep() || more
			}
		}
	}
}

// sweep evicts subjects that are long idle, over the budget or no longer held,
// and reports whether there may be more.
func (t *table) sweep() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweptAt, t.spareWork, t.spareDuties = t.host.clock.Uptime(), nil, nil
	since := t.sweptAt - t.host.memory.Idle
	for range sweepBatch {
		a := t.recency.oldest
		if a == nil || a.idle && a.idleSince > since && a.run == t.run.Load() && !t.host.overBudget() {
			return false
		}
		t.evict(a)
	}
	return true
}
