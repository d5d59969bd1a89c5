package calls

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// leaseCheckWait bounds how long a performer that asks for its lease waits for the site.
const leaseCheckWait = 2 * limits.MaxExtendedLease

const (
	// A step asks for a lease of savesPerLease times the slowest recent save, but for no more than longestUnaskedLease.
	savesPerLease       = 3
	longestUnaskedLease = 2 * time.Second
	// saveMemory is how long a slow save counts.
	saveMemory = time.Second
)

// leaseGauge keeps the slowest recent save of a shard's releases. Its writers may race, since a lease that
// comes out too short costs a Confirm, and one that is too long costs a successor's time.
type leaseGauge struct {
	run         atomic.Uint64
	took, until atomic.Int64
}

func (g *leaseGauge) note(run uint64, asked, took time.Duration) {
	if now := asked + took; took >= g.slowest(run, now) {
		g.run.Store(run)
		g.took.Store(int64(took))
		g.until.Store(int64(now + max(saveMemory, 4*took)))
	}
}

// slowest forgets an earlier run's saves, which may have sat through the freeze that ended it.
func (g *leaseGauge) slowest(run uint64, now time.Duration) time.Duration {
	if g.run.Load() != run || int64(now) > g.until.Load() {
		return 0
	}
	return time.Duration(g.took.Load())
}

// lease is a call's leave to start. It is counted from when the host asked for it.
type lease struct {
	// leaseMu is for a performer that asks from several goroutines.
	leaseMu sync.Mutex
	asked   time.Duration
	length  time.Duration
	// saveTook is how long the answer took.
	saveTook time.Duration
	// unconfirmed means that the commitment has been in doubt or may have been cancelled, so the shard must first say that no ruling, cancel or report waits.
	unconfirmed bool
	// priorFulfilled is as in the commitment, for one that was released ahead.
	priorFulfilled bool
}

// awaitLease returns true while the run's lease on the subject holds. Otherwise it returns the shard's denial, if there is one.
func (at *Call) awaitLease(ctx context.Context) (holds bool, denied *pb.Result) {
	at.leaseMu.Lock()
	defer at.leaseMu.Unlock()
	if at.Shard.Policy.Starter != nil {
		return at.awaitStart(ctx)
	}
	for tries := 0; ctx.Err() == nil && at.Shard.Run.Load() == at.Commitment.Release.Run && at.inTime(); tries++ {
		if at.covers(at.uptime()) {
			return true, nil
		}
		if tries > 0 {
			base.Await(ctx, time.After(base.Backoff.After(tries)))
		}
		// A lease must outlast its own answer. One slow answer may be a freeze, so it grows by steps.
		length := max(min(2*at.saveTook, max(4*at.length, longestUnaskedLease), limits.MaxExtendedLease).Truncate(time.Millisecond), at.Shard.Lease())
		confirm := at.confirmation()
		confirm.LeaseMs = uint32(length.Milliseconds())
		asked := at.uptime()
		if result := at.Shard.Confirm(ctx, confirm); result == nil || result.Verdict != pb.Verdict_ACCEPTED {
			return false, result
		}
		at.asked, at.length, at.saveTook, at.unconfirmed = asked, length, at.uptime()-asked, false
	}
	return false, nil
}

// leaseHolds is awaitLease for the usual case, in which there is nothing to wait for.
func (at *Call) leaseHolds() bool {
	if at.Shard.Policy.Starter != nil || !at.leaseMu.TryLock() {
		return false
	}
	defer at.leaseMu.Unlock()
	return at.Shard.Run.Load() == at.Commitment.Release.Run && at.inTime() && at.covers(at.uptime())
}

func (at *Call) uptime() time.Duration { return at.Shard.Clock.Uptime() }

func (l *lease) covers(now time.Duration) bool { return !l.unconfirmed && now < l.asked+l.length }

func (at *Call) confirmation() *pb.Confirm {
	c := at.Commitment
	confirm := &pb.Confirm{Run: c.Release.Run, Subject: c.Subject}
	if at.unconfirmed {
		confirm.Commitment, confirm.ReleasedAt = c.Id, c.Release.Position
	}
	return confirm
}

var (
	errLeaseLapsed = errors.New("this host's lease on the subject has lapsed")
	errOvertaken   = errors.New("a cancel, a ruling or a report has overtaken the call")
)

// checkLease is awaitLease for a performer that is about to send.
func (at *Call) checkLease(ctx context.Context) error {
	if err := at.lateRepeat(); err != nil {
		return err
	}
	holds := !at.overtaken.Load() && ctx.Err() == nil && (at.leaseHolds() || at.renewLease(ctx))
	why := errLeaseLapsed
	if at.overtaken.Load() {
		why = errOvertaken
	} else if holds {
		return nil
	}
	at.lapsed.Store(true)
	return why
}

// renewLease also asks the shard whether a cancel waits, since the subject may be too busy to have taken it.
func (at *Call) renewLease(ctx context.Context) bool {
	if at.Shard.Policy.Starter == nil {
		at.leaseMu.Lock()
		at.unconfirmed = !at.covers(at.uptime())
		at.leaseMu.Unlock()
	}
	ctx, cancel := context.WithTimeout(ctx, leaseCheckWait)
	defer cancel()
	if at.kept != nil {
		defer context.AfterFunc(at.kept.wanted, cancel)()
	}
	holds, _ := at.awaitLease(ctx)
	return holds
}

// LongerLease is the lease that a step should ask for, in milliseconds, or 0 if the host's own will do.
func (s *Shard) LongerLease() uint32 {
	if savesPerLease*time.Duration(s.leases.took.Load()) <= s.Lease() || s.Policy.Starter != nil {
		return 0 // The usual step reads no clock.
	}
	wanted := min(savesPerLease*s.leases.slowest(s.Run.Load(), s.Clock.Uptime()), longestUnaskedLease)
	if wanted <= s.Lease() {
		return 0
	}
	return uint32(wanted.Milliseconds())
}

// Round times the saving of one proposal's releases. Their leases all count from before the first was proposed.
type Round struct {
	run         uint64
	asked, took time.Duration
}

// BeginRound comes before a proposal leaves.
func (s *Shard) BeginRound(run uint64) *Round { return &Round{run: run, asked: s.Clock.Uptime()} }

// EndRound comes before any of its steps has a result.
func (s *Shard) EndRound(r *Round) {
	r.took = s.Clock.Uptime() - r.asked
	s.leases.note(r.run, r.asked, r.took)
}

// awaitStart is awaitLease for a provisional cluster.
func (at *Call) awaitStart(ctx context.Context) (holds bool, denied *pb.Result) {
	p := at.Shard.Policy.Starter
	ctx, cancel := at.untilTooLate(ctx)
	defer cancel()
	for p.AwaitStart(ctx, at.Commitment) {
		if at.unconfirmed {
			if result := p.Confirm(ctx, at.confirmation()); result == nil || result.Verdict != pb.Verdict_ACCEPTED {
				return false, result
			}
			at.unconfirmed = false
		} else if at.awaitTerms(ctx) {
			return true, nil
		}
	}
	return false, nil
}

// leased is a Do's context. A performer may keep it for longer than its call's memory lasts.
type leased struct {
	context.Context
	call *Call
	// checks counts those under way, and is negative once the call is out of reach.
	checks atomic.Int64
}

// Value implements context.Context.
func (l *leased) Value(key any) any {
	if key == (kind.LeaseKey{}) {
		return l
	}
	return l.Context.Value(key)
}

var errEnded = errors.New("the action has ended")

// Check implements kind.Lease.
func (l *leased) Check(ctx context.Context) error {
	defer l.checks.Add(-1)
	if l.checks.Add(1) < 0 {
		return errEnded
	}
	return l.call.checkLease(ctx)
}

// detach reports false if a check is under way.
func (l *leased) detach() bool { return l.checks.CompareAndSwap(0, math.MinInt64) }
