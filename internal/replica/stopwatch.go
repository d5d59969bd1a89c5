package replica

import (
	"sync"
	"time"
)

// lostTime is the most by which a change of leader sets the shard's clock back against real time, unless there was an outage.
const lostTime = 2 * time.Second

// stopwatch keeps the shard's clock running on a replica between batches, so that a new leader can go on from it.
// It never shows more than the last leader's own reading would be by now.
type stopwatch struct {
	mu sync.Mutex
	// The clock of the leader of term showed at least reading at since.
	term, reading uint64
	since         time.Time
	// firstTerm is that of the first leader that this replica knew since it started.
	firstTerm uint64
	// current says that a reading from that term or a later one is applied. Its leader has accounted for any outage before it.
	current bool
	// behind says that the clock has since lost time for which no leader has logged an outage.
	behind bool
}

func (w *stopwatch) led(term uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.firstTerm == 0 {
		w.firstTerm = term
	}
}

// set takes a reading of unknown age, from the disk or from a copy.
func (w *stopwatch) set(reading uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.term, w.reading, w.since = 0, reading, time.Now()
}

// applied takes a batch's reading, which may be old: the last batches before an outage are applied only after it.
func (w *stopwatch) applied(term, reading uint64, outage bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	// Monotonic clocks may differ by 1%, which must not add up over a long term.
	carried := w.reading + uint64(now.Sub(w.since).Milliseconds())*98/100
	w.behind = !outage && (w.behind || term != w.term && carried > reading+uint64(lostTime.Milliseconds()))
	if term == w.term {
		reading = max(reading, carried)
	}
	w.term, w.reading, w.since = term, reading, now
	w.current = w.current || w.firstTerm != 0 && term >= w.firstTerm
}

// adopt takes the reading of a replica that has timed all that this one has not.
func (w *stopwatch) adopt(reading uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reading, w.since, w.current, w.behind = max(reading, w.reading), time.Now(), true, false
}

// read returns the shard's clock in milliseconds, and whether no gap has gone untimed.
func (w *stopwatch) read() (reading uint64, timed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.reading + uint64(time.Since(w.since).Milliseconds()), w.current && !w.behind
}

// idle is the time since the last reading.
func (w *stopwatch) idle() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.since)
}
