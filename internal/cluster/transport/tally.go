package transport

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
)

// A virtual machine that is rolled back or cloned with its memory keeps its boot id, and has forgotten what it promised.
// So a server tells another, with each new link, how many of that lifetime's frames it has had. One that has sent fewer has gone back.
// A server that was away since the snapshot has had no more frames, and goes by the clocks (uptime.go).
// One that has restarted has neither (vouch.go).

// ErrWentBack says that this lifetime must end. A new one may follow.
var ErrWentBack = errors.New("this process has forgotten what it sent, or its clock has lost time, so its machine may have been rolled back or cloned with its memory")

// tally counts the frames between two servers, through all their links.
type tally struct {
	sent atomic.Uint64
	// heard is at most what boot has sent. Each link has its own counter, and Mesh.mu guards which is the latest.
	boot  uint64
	heard *atomic.Uint64
	// stamp is the latest that boot has sent.
	stamp stamp
}

// counts is a tally in a hello.
type counts struct {
	Sent    uint64 `json:"sent,omitempty"`
	Heard   uint64 `json:"heard,omitempty"`
	HeardOf uint64 `json:"heard_of,omitempty"`
	// Uptime is the sender's. Stamp is the last that it has had from HeardOf, and StampAge how long ago that came.
	Uptime   time.Duration `json:"uptime,omitempty"`
	Stamp    time.Duration `json:"stamp,omitempty"`
	StampAge time.Duration `json:"stamp_age,omitempty"`
}

// countsFor needs the lock.
func (m *Mesh) countsFor(peer string, now time.Duration) counts {
	if t := m.tallies[peer]; t != nil {
		return counts{t.sent.Load(), t.heard.Load(), t.boot, now, t.stamp.theirs, now - t.stamp.came}
	}
	return counts{Uptime: now}
}

// beginTally needs the lock. Workers come and go, and promise nothing, so theirs are not kept.
func (m *Mesh) beginTally(l *link, h hello) {
	t := m.tallies[h.Name]
	if t == nil {
		t = new(tally)
	}
	if !m.cfg.Worker && !h.Worker && h.rank == Server {
		m.tallies[h.Name], l.stamped = t, l.version >= version.StampsUptime
	}
	t.stamp, l.began = stamp{h.Uptime, h.came}, h.came
	t.boot, t.heard = h.Boot, new(atomic.Uint64)
	t.heard.Store(h.Sent)
	l.sent, l.heard = &t.sent, t.heard
}

// checkTally refuses every link from the first that shows this process to have gone back.
func (m *Mesh) checkTally(h *hello) error {
	h.came = m.cfg.Env.Clock.Uptime()
	m.mu.RLock()
	sent := m.countsFor(h.Name, h.came).Sent
	m.mu.RUnlock()
	if h.rank == Server && h.HeardOf == m.cfg.Boot && (h.Heard > sent || m.lostTime(h)) && !m.wentBack.Swap(true) && m.cfg.WentBack != nil {
		m.cfg.WentBack(ErrWentBack)
	}
	if m.wentBack.Load() {
		return fmt.Errorf("%w: %w", errRefused, ErrWentBack)
	}
	m.checkVouched(h)
	return nil
}
