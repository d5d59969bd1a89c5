package transport

import (
	"encoding/binary"
	"time"
)

// A rollback takes a machine's uptime back with its memory, while that of a frozen or cut-off process runs on. So servers stamp
// some heartbeats with their uptime, and a hello gives back the last stamp with its age. A delay of either only makes the sum smaller.
// spec/rollback.pml checks this.

const (
	stampEvery = time.Second
	// A clock may lose lostTimeSlack, and one part in driftShare. That is twice what NTP lets two clocks drift apart.
	lostTimeSlack = 250 * time.Millisecond
	driftShare    = 500
)

// stamp is a peer's uptime, and this process's when that came.
type stamp struct{ theirs, came time.Duration }

// stampDue returns the body of a heartbeat that must go now, or nil. The caller holds the lock.
func (l *link) stampDue(now time.Duration) []byte {
	if !l.stamped || now < max(l.stampAt, l.began)+stampEvery {
		return nil
	}
	l.stampAt = now
	return binary.AppendUvarint(nil, uint64(now))
}

func (m *Mesh) noteStamp(l *link, body []byte) {
	if theirs, n := binary.Uvarint(body); n > 0 && l.stamped {
		now := m.cfg.Env.Clock.Uptime()
		m.update(l, func(*peer) { m.tallies[l.peer].stamp = stamp{time.Duration(theirs), now} })
	}
}

// lostTime reports whether this process's uptime is behind what a hello says that it must be. It may wait.
func (m *Mesh) lostTime(h *hello) bool {
	least := h.Stamp + h.StampAge - h.StampAge/driftShare - lostTimeSlack
	// Without the last, one server whose clock leaps would restart all the rest.
	return h.Stamp != 0 && h.came < least && (m.cfg.Survivor == nil || !m.cfg.Survivor()) &&
		!m.keepsLink(func(p *peer) bool { return p.link.stamped && p.link.began <= h.Stamp })
}
