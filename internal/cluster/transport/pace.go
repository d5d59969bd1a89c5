package transport

import (
	"time"

	"golang.org/x/time/rate"
)

// A dial that finds nobody is cheap, but one that connects costs both ends a handshake. On
// starved machines every link looks troubled, and unpaced handshakes would keep them starved.
// Only slow ones count, since a prompt answer shows that both ends have time.
const (
	slowHandshake       = 20 * time.Millisecond
	handshakeBurst      = 6
	handshakesPerSecond = 2
)

// pace limits the slow handshakes for links to one peer. Relayed ones have their own
// allowance, so that asking relays for a peer that is cut off does not delay its return.
type pace struct{ direct, relayed *rate.Limiter }

func newPace() pace {
	return pace{
		direct:  rate.NewLimiter(handshakesPerSecond, handshakeBurst),
		relayed: rate.NewLimiter(handshakesPerSecond, handshakeBurst),
	}
}

func (p pace) of(r route) *rate.Limiter {
	if r.via != "" {
		return p.relayed
	}
	return p.direct
}

// paceTime is the time awake, so a starved process earns handshakes more slowly. The caller holds the lock.
func (m *Mesh) paceTime() time.Time { return time.Unix(0, int64(m.awake)) }

// canShakeHands reports whether a route has allowance left. The caller holds the lock.
func (m *Mesh) canShakeHands(p *peer, r route) bool {
	return p.pace.of(r).TokensAt(m.paceTime()) >= 1
}

// countSlowHandshake charges a route. It runs up no debt, since many dials connect at once when a cut heals.
func (m *Mesh) countSlowHandshake(r route) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[r.to]; p != nil {
		p.pace.of(r).AllowN(m.paceTime(), 1)
	}
}
