package host

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// This file gives each action's breaker its results, its timer and its voice.

// observe tells an attempt's breaker how the call ended, and reports whether that is open.
func (a *incarnation) observe(at *attempt, result kind.Result) (open bool) {
	h, s, now := a.table.host, at.action.starts, at.savedAt+at.took
	if h.withoutBreakers {
		return false
	}
	s.mu.Lock()
	b, before := &s.breaker, s.breaker
	b.saves.Add(at.saveTook, b.backlog && !b.open)
	if result.Ending == kind.Done || result.Ending == kind.Failed {
		s.failing = common{}
		b.answered(at.ticket, s.waiting(), now)
		if h.provisional == nil {
			s.earn(at)
		}
		b.backlog = b.backlog && (b.open || b.window < b.most || s.waiting() > 0)
	} else {
		s.failing.add(a.id, at.commitment.Promise.Data)
		if gap := b.failed(at.ticket, result, now); gap > 0 {
			s.probeAfter(gap)
		}
	}
	if result.RetryAfter > 0 {
		s.holdFor(h.clock, result)
	}
	if b.open && !before.open {
		b.since = h.clock.Now()
	}
	after := *b
	s.mu.Unlock()

	// A target that limits its rate opens the breaker every second, so only a probe that fails is worth a line.
	name := at.commitment.Promise.Action
	if after.open && before.open && after.failedProbes == 1 && before.failedProbes == 0 {
		h.log.Warn("an action's calls fail, so this host holds them back and probes with one at a time", "kind", a.kind.Name(), "action", name, "reason", after.reason)
	} else if before.open && !after.open && before.failedProbes > 0 {
		h.log.Info("an action's calls succeed again", "kind", a.kind.Name(), "action", name, "failed_probes", before.failedProbes)
	}
	return after.open
}

// hold is a target's wish for no calls.
type hold struct {
	until  time.Duration
	since  time.Time
	reason string
}

// holdFor lets no call start for as long as a result asks. The caller holds the lock.
func (s *slots) holdFor(clock env.Clock, result kind.Result) {
	wait := min(result.RetryAfter, longestRetryAfter)
	next := &hold{until: clock.Uptime() + wait, since: clock.Now(), reason: cmp.Or(result.Reason, "its target asked for a wait")}
	if s.hold != nil && s.hold.until >= next.until {
		return
	}
	s.hold = next
	time.AfterFunc(wait, func() {
		s.mu.Lock()
		if s.hold == next {
			s.hold = nil
		}
		s.mu.Unlock()
		s.give(0)
	})
}

// probeAfter sets the time of the next probe. The caller holds the lock.
func (s *slots) probeAfter(gap time.Duration) {
	if s.probeTimer != nil {
		s.probeTimer.Stop()
	}
	s.offers = 0
	var timer *time.Timer
	timer = time.AfterFunc(gap, func() {
		s.mu.Lock()
		if s.probeTimer == timer {
			if s.breaker.probeDue = true; s.breaker.open {
				s.offerProbe()
			}
		}
		s.mu.Unlock()
		s.give(0)
	})
	s.probeTimer = timer
}

// honours reports whether a call may start, though the breaker may have opened since its release.
func (s *slots) honours(t ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hold == nil && (!s.breaker.open || t.era == s.breaker.era)
}

// forgo lets another probe take the place of one that made no call.
func (s *slots) forgo(t ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.breaker.probeDue = s.breaker.probeDue || t.era == s.breaker.era
}

// Breakers lists the actions that are held back. A breaker whose probe nothing wants holds nothing back.
func (h *Host) Breakers() (open []*tesselv1.Breaker) {
	for kindName, k := range h.kinds {
		for name, action := range k.actions {
			s := action.starts
			s.mu.Lock()
			if b := &s.breaker; b.open && (!b.probeDue || s.waiting() > 0) {
				open = append(open, &tesselv1.Breaker{
					Kind: kindName, Action: name, Reason: refusal.Clip(b.reason), FailedProbes: uint32(b.failedProbes), Since: timestamppb.New(b.since),
				})
			} else if s.hold != nil {
				open = append(open, &tesselv1.Breaker{Kind: kindName, Action: name, Reason: refusal.Clip(s.hold.reason), Since: timestamppb.New(s.hold.since)})
			}
			s.mu.Unlock()
		}
	}
	slices.SortFunc(open, func(a, b *tesselv1.Breaker) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Action, b.Action))
	})
	return open
}
