package multiraft

import "time"

// A follower that is far behind would be sent all that it lacks at once, ahead of callers' steps.
// So while its group saves without it, it gains on the others at a steady rate.
const (
	// catchUpRate is in bytes a second, and is shared out among a server's groups that have such a follower.
	catchUpRate = 16 << 20
	// The last homeStretch bytes, shared out likewise, go at homeStretchRate. That troubles callers for a second at most,
	// and a server that only restarted is soon fit for the next failure. See journal/ready-for-the-next-failure.md.
	homeStretch, homeStretchRate = 96 << 20, 96 << 20
	// farBehind is also the most that is sent in one go.
	farBehind = 128 << 10
	// A group that has saved nothing for catchUpPause is idle, or needs that follower.
	// One that has only its applying left to do is overloaded, and keeps the limit for applyPause.
	catchUpPause, applyPause = 50 * time.Millisecond, time.Second
	// Those entries are read on the loop, which every step waits for. So a pass stops reading after readSlice,
	// and followers gain nothing while reading takes over one part in readShare of the time. See journal/a-gentle-return.md.
	readSlice = 500 * time.Microsecond
	readShare = 8
)

// readBudget is the loop's time for followers that are far behind.
type readBudget struct {
	inPass time.Duration
	// paidUntil is when the reading so far has had its share.
	paidUntil time.Time
}

func (b *readBudget) charge(began time.Time) {
	took := time.Since(began)
	if b.inPass += took; b.paidUntil.Before(began) {
		b.paidUntil = began
	}
	// A debt of more would only hold back the next return.
	if b.paidUntil = b.paidUntil.Add(took * readShare); b.paidUntil.Sub(began) > catchUpPause {
		b.paidUntil = began.Add(catchUpPause)
	}
}

// sliceUsed takes the time of a read that is under way.
func (b *readBudget) sliceUsed(more time.Duration) bool { return b.inPass+more >= readSlice }

func (b *readBudget) overdrawn() bool { return time.Until(b.paidUntil) > readSlice*readShare }

// catchUp is a leader's allowance for followers that are far behind.
type catchUp struct {
	bytes int64
	// saved is the log's size up to the commit index, when that was last seen to grow, at savedAt.
	saved   uint64
	savedAt time.Duration
}

// catchUpAllowance says how many bytes of entries, from an index on, may be read now, if there is a limit.
// Raft asks again with each proposal and heartbeat.
func (g *Group) catchUpAllowance(from uint64) (bytes int64, limited bool) {
	// Whatever is applied is read only for followers.
	if !g.leads() || from > g.applied.index || g.log.totalAt(g.applied.index)-g.log.totalAt(from-1) <= farBehind {
		return 0, false
	}
	var behind, keepingUp int64
	for _, f := range g.published.status.Load().Followers {
		if !f.CaughtUp {
			behind++
		}
		// One that is only a little late must not lift the limit, which would make it later still.
		if (f.CaughtUp || f.Match >= from) && g.members.isVoter(f.ID) && !g.engine.suspect(f.ID) {
			keepingUp++
		}
	}
	c, saved, now := &g.leading.catchUp, g.log.totalAt(g.applied.index), g.engine.now
	if saved != c.saved {
		rate, groups := float64(catchUpRate), g.engine.groupsCatchingUp()
		if int64(saved-g.log.totalAt(from-1)) <= g.engine.homeStretch/groups {
			rate = homeStretchRate
		}
		if g.engine.reading.overdrawn() {
			rate = 0
		}
		earned := int64(saved-c.saved) + int64(min(now-c.savedAt, catchUpPause).Seconds()*rate)/groups
		// What was saved before it asked for the first time is no part of the allowance.
		if now-c.savedAt >= catchUpPause {
			earned, c.bytes = farBehind, 0
		}
		c.bytes, c.saved, c.savedAt = min(c.bytes, farBehind)+earned*max(behind, 1), saved, now
	}
	if bytes = c.bytes; g.engine.reading.sliceUsed(0) {
		bytes = 0
	}
	pause := now - c.savedAt
	return bytes, keepingUp > 0 && (pause < catchUpPause || g.applied.index < g.log.commit && pause < applyPause)
}

// groupsCatchingUp is at least one. It is counted once for each poll.
func (e *Engine) groupsCatchingUp() int64 {
	if e.catchingUp == 0 || e.catchingUpAt != e.now {
		e.catchingUp, e.catchingUpAt = 0, e.now
		for _, g := range e.ordered {
			if g.leads() && g.leading.catchUp.saved > 0 && e.now-g.leading.catchUp.savedAt < catchUpPause {
				e.catchingUp++
			}
		}
	}
	return max(e.catchingUp, 1)
}
