package seeded

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// A lift goes by its handler's time, so a day fails if that is far ahead: the lift is still open at the end.
// Only while nothing promises a better time does it go by the true one.

const (
	// farAhead is too long to wait for a lift at the end of a run.
	farAhead = scenario.Settling / 2
	// timeSpreads is how long a change of time takes to reach the other servers, or a tractor's disk.
	timeSpreads = 2 * clocksAskedEvery
)

func isFarAhead(now time.Time) bool { return time.Until(now) > farAhead }

// liftTime is the behaviour.LiftTime of servers and workers.
func (s *site) liftTime(now time.Time, _ bool) time.Time {
	if isFarAhead(now) && s.misledSince(time.Now()) {
		return time.Now()
	}
	return now
}

// liftTime allows that a tractor keeps a time that its site was misled into until it hears a better one.
func (t *tractor) liftTime() behaviour.LiftTime {
	return func(now time.Time, linked bool) time.Time {
		if !isFarAhead(now) {
			if linked {
				t.rightAt.Store(time.Now().UnixNano())
			}
			return now
		}
		if t.site.misledSince(time.Unix(0, t.rightAt.Load())) {
			return time.Now()
		}
		return now
	}
}

// misledSince reports whether the site's time could rightly be far ahead at any moment from then on.
func (s *site) misledSince(then time.Time) bool {
	s.checkClocks()
	return s.seenMisledSince(then)
}

func (s *site) seenMisledSince(then time.Time) bool {
	at := s.misledAt.Load()
	return at != nil && then.Sub(*at) <= timeSpreads
}

func (s *site) watchClocks(ctx context.Context) {
	for syncx.Sleep(ctx, lookEvery) {
		s.checkClocks()
	}
}

// checkClocks takes a site for misled from when most of its servers' clocks are far ahead at once,
// until the last of its processes has given that time up. One that is cut off rightly keeps it.
func (s *site) checkClocks() {
	servers, ahead, kept := len(s.machines), 0, false
	for _, m := range s.machines {
		_ = m.locked(func() {
			if m.life != nil && m.life.server != nil {
				// While one joins or leaves, they differ on how many there are.
				if now, known := m.life.server.SiteTime(); known > 0 {
					m.misled, servers = isFarAhead(now), min(servers, known)
				}
			}
			kept = kept || m.installed && m.misled
			if m.installed && m.stores() && (m.conditions.Skew > farAhead || time.Since(m.aheadUntil) <= timeSpreads) {
				ahead++
			}
		})
	}
	if 2*ahead > servers || kept && s.seenMisledSince(time.Now()) {
		s.misledAt.Store(new(time.Now()))
	}
}
