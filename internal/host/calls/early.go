package calls

import (
	"sync"
	"time"
)

// keyPatience is how long an early release waits for its key, and how long its call runs before the grant gets a step of its own.
const keyPatience = time.Second

// keyWaits lists a shard's early releases from the oldest, so that one timer serves them all.
type keyWaits struct {
	mu             sync.Mutex
	oldest, newest *Call
	// While it is timed, a timer will run expire.
	timed bool
}

// keyWait is a call's place there.
type keyWait struct {
	// begun belongs to its subject, and the rest to the list.
	begun, listed bool
	// expired says that a KeyOverdue was sent.
	expired      bool
	older, newer *Call
	until        time.Duration
}

// AwaitKey follows Saved for an early release. Its owner gets KeyOverdue, unless StopAwaitingKey comes soon.
func (at *Call) AwaitKey() {
	waits := &at.Shard.keyWaits
	waits.mu.Lock()
	defer waits.mu.Unlock()
	at.keyWait = keyWait{begun: true, listed: true, older: waits.newest, until: at.EndedAt + keyPatience}
	if waits.newest == nil {
		waits.oldest = at
	} else {
		waits.newest.keyWait.newer = at
	}
	if waits.newest = at; !waits.timed {
		waits.timed = true
		time.AfterFunc(keyPatience, at.Shard.expireKeyWaits)
	}
}

// Granted ends the wait for the key, but not the one for its record.
func (at *Call) Granted() {
	at.releaseTook = at.uptime() - at.asked // It has held its slot for so long.
	// Later leases must outlast such a wait, which is about two saves.
	at.Shard.leases.note(at.Commitment.Release.Run, at.asked, at.releaseTook/2)
}

// StopAwaitingKey takes any call.
func (at *Call) StopAwaitingKey() {
	if !at.keyWait.begun {
		return
	}
	waits := &at.Shard.keyWaits
	waits.mu.Lock()
	defer waits.mu.Unlock()
	at.keyWait.begun = false
	waits.remove(at)
}

// AwaitsKey is true from AwaitKey until StopAwaitingKey.
func (at *Call) AwaitsKey() bool { return at.keyWait.begun }

func (waits *keyWaits) remove(at *Call) {
	w := &at.keyWait
	if !w.listed {
		return
	}
	if w.older == nil {
		waits.oldest = w.newer
	} else {
		w.older.keyWait.newer = w.newer
	}
	if w.newer == nil {
		waits.newest = w.older
	} else {
		w.newer.keyWait.older = w.older
	}
	w.listed, w.older, w.newer = false, nil, nil
}

func (s *Shard) expireKeyWaits() {
	var overdue []*Call
	waits, now := &s.keyWaits, s.Clock.Uptime()
	waits.mu.Lock()
	for waits.oldest != nil && waits.oldest.keyWait.until <= now {
		waits.oldest.keyWait.expired = true
		overdue = append(overdue, waits.oldest)
		waits.remove(waits.oldest)
	}
	if waits.timed = waits.oldest != nil && s.Ctx.Err() == nil; waits.timed {
		time.AfterFunc(waits.oldest.keyWait.until-now, s.expireKeyWaits)
	}
	waits.mu.Unlock()
	for _, at := range overdue {
		at.Owner.KeyOverdue(at)
	}
}
