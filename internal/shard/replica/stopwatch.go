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
	// The sighting is of the clock of the leader of term.
	sighting
	term uint64
	// index is how far it has followed the log.
	index uint64
	// firstTerm is that of the first leader that this replica knew since it started.
	firstTerm uint64
	// current says that a reading from that term or a later one is applied. Its leader has accounted for any outage before it.
	current bool
	// behind says that the clock has since lost time for which no leader has logged an outage.
	// It ends if the readings catch up with owed, since they were then only applied late.
	behind bool
	owed   sighting
}

// sighting says that the shard's clock showed at least reading at since.
type sighting struct {
	reading uint64
	since   time.Time
}

func (w *stopwatch) led(term uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.firstTerm == 0 {
		w.firstTerm = term
	}
}

// set takes a reading of unknown age, from the disk or from a copy.
func (w *stopwatch) set(index, reading uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if !w.since.IsZero() {
		w.noteLoss(reading, now)
	}
	w.index, w.term, w.reading, w.since = index, 0, reading, now
}

// carried allows for monotonic clocks that differ by 1%, which must not add up over a long term.
func (s sighting) carried(now time.Time) uint64 {
	return s.reading + uint64(now.Sub(s.since).Milliseconds())*98/100
}

// atMost is what the quickest clock would show by now, so that no clock catches up with it merely by running.
func (s sighting) atMost(now time.Time) uint64 {
	return s.reading + uint64(now.Sub(s.since).Milliseconds())*101/100
}

// noteLoss is given the reading that is about to replace the present one.
func (w *stopwatch) noteLoss(reading uint64, now time.Time) {
	if !w.behind || w.carried(now) > w.owed.atMost(now) {
		w.owed = sighting{w.carried(now), now}
	}
	w.behind = w.owed.atMost(now) > reading+uint64(lostTime.Milliseconds())
}

// applied takes a batch's reading, which may be old: the last batches before an outage are applied only after it.
func (w *stopwatch) applied(term, reading uint64, outage bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if term == w.term {
		reading = max(reading, w.carried(now))
	}
	w.noteLoss(reading, now)
	w.behind = w.behind && !outage
	w.term, w.reading, w.since = term, reading, now
	w.current = w.current || w.firstTerm != 0 && term >= w.firstTerm
}

// reached says that it has been given every batch up to an index.
func (w *stopwatch) reached(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.index = index
}

// adopt takes the reading of a replica that has timed all that this one has not, if both are at one index.
// One that lags may not know that a later leader's clock lost time.
func (w *stopwatch) adopt(index, reading uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index != w.index {
		return false
	}
	w.reading, w.since, w.current, w.behind = max(reading, w.reading), time.Now(), true, false
	return true
}

// read returns the shard's clock in milliseconds, and whether no gap has gone untimed.
func (w *stopwatch) read() (reading uint64, timed bool) {
	_, reading, timed = w.report()
	return reading, timed
}

// report is read, for another replica to adopt.
func (w *stopwatch) report() (index, reading uint64, timed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.index, w.reading + uint64(time.Since(w.since).Milliseconds()), w.current && !w.behind
}

func (w *stopwatch) isCurrent() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current
}

// idle is the time since the last reading.
func (w *stopwatch) idle() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.since)
}
