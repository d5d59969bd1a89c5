package executor

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// strikesToOpen is how many commitments must fail in a row.
	strikesToOpen = 3
	// A destination that refuses some payloads and takes others may refuse up to mostPatience more, for patienceLife after it last showed that.
	// An answer that may mean the payload gets as many from the start.
	mostPatience, patienceLife = 64, time.Minute
	// A breaker that closes after fewer failed probes than this had opened in vain.
	probesInVain = 5
)

// breaker is closed, or open with one probe at a time. See journal/breakers.md.
type breaker struct {
	open bool
	// era changes as it opens or closes, so that calls from before say nothing.
	era int
	// doubts are the strikes that may have been carried out. They get no patience.
	strikes, doubts, failedProbes int
	// patience is twice the longest recent run of strikes that a success ended.
	patience       int
	patientUntil   time.Duration
	since, probeAt time.Duration
	reason         string
	// These say whether the last probe went out of turn, and what waited then.
	outOfTurn bool
	hope      hope
}

// hope is the best that can be said of the commitments which wait.
type hope uint8

const (
	allTried hope = iota
	someUntried
	someUnlike
)

// failed counts a call that its target did not answer for good.
func (b *breaker) failed(c *Call, result kind.Result, now time.Duration) (opened bool) {
	switch {
	case c.era != b.era:
		return false
	case b.open:
		b.failedProbes++
	default:
		// One that has failed before may be at fault itself, and has its own back-off.
		if !c.retried {
			if b.strikes++; result.Ending != kind.NotSent {
				b.doubts++
			}
		}
		if result.Refused {
			b.patience = mostPatience
		} else if now > b.patientUntil {
			b.patience = 0
		}
		if b.strikes < strikesToOpen+b.patience && b.doubts < strikesToOpen && result.RetryAfter <= 0 {
			return false
		}
		opened, *b = true, breaker{open: true, era: b.era + 1, since: now, strikes: b.strikes, patience: b.patience, patientUntil: b.patientUntil}
	}
	b.probeAt = now + max(Backoff.After(b.failedProbes+1), result.RetryAfter)
	b.reason = Reason(result)
	return opened
}

// forgo lets another probe take the place of one that has told nothing.
func (b *breaker) forgo(c *Call) {
	if c.probe && c.era == b.era {
		b.probeAt, c.probe = 0, false
	}
}

// answered counts a call of this era that its target carried out, or refused for good.
func (b *breaker) answered(now time.Duration) {
	if b.strikes > 0 && b.failedProbes < probesInVain {
		b.patience, b.patientUntil = min(max(b.patience, 2*b.strikes), mostPatience), now+patienceLife
	}
	if b.strikes, b.doubts = 0, 0; b.open {
		*b = breaker{era: b.era + 1, patience: b.patience, patientUntil: b.patientUntil}
	}
}

// probesOutOfTurn reports whether a probe goes to the most promising commitment. Every other one does, and the first of a more hopeful sort need not wait for that.
func (b *breaker) probesOutOfTurn(now hope) bool {
	b.outOfTurn, b.hope = !b.outOfTurn || now > b.hope, now
	return b.outOfTurn
}

// Reason says briefly why a call or a check failed.
func Reason(result kind.Result) string {
	unsaid := "the outcome is unknown"
	if result.Ending == kind.NotSent {
		unsaid = "the call was not sent"
	}
	return refusal.Shorten(cmp.Or(result.Reason, unsaid), limits.FailureBytes)
}

// logChange is silent about an opening, since a target that limits its rate causes one every second.
func (d *destination) logChange(before, after breaker) {
	if after.failedProbes == 1 && before.failedProbes == 0 {
		d.log().Warn("an action's calls fail, so this host holds them back and probes with one at a time", "reason", after.reason)
	} else if !after.open && before.failedProbes > 0 {
		d.log().Info("an action's calls succeed again", "failed_probes", before.failedProbes)
	}
}

// hold is a target's wish for no calls. It outlasts whatever the breaker does meanwhile.
type hold struct {
	since, until time.Duration
	reason       string
}

func (h *hold) extend(result kind.Result, now time.Duration) {
	if now >= h.until {
		h.since = now
	}
	if until := now + result.RetryAfter; until > h.until {
		h.until, h.reason = until, cmp.Or(result.Reason, "its target asked for a wait")
	}
}

func (d *destination) isHeld() bool {
	if d.hold.until != 0 && d.pool.executor.now() >= d.hold.until {
		d.hold = hold{}
	}
	return d.hold.until != 0
}
