package host

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
)

// leaseCheckWait bounds how long a performer that asks for its lease waits for the site.
const leaseCheckWait = 2 * limits.MaxExtendedLease

// lease is an attempt's leave to start. It is counted from when the host asked for it.
type lease struct {
	// leaseMu is for a performer that asks from several goroutines.
	leaseMu sync.Mutex
	asked   time.Duration
	length  time.Duration
	// saveTook is how long the answer took.
	saveTook time.Duration
	// unconfirmed means that the commitment has been in doubt, so the shard must first say that no ruling or cancel waits.
	unconfirmed bool
}

// awaitLease returns true while the run's lease on the subject holds. Otherwise it returns the shard's denial, if there is one.
func (a *incarnation) awaitLease(ctx context.Context, at *attempt) (holds bool, denied *pb.Result) {
	at.leaseMu.Lock()
	defer at.leaseMu.Unlock()
	if a.table.host.provisional != nil {
		return a.awaitStart(ctx, at)
	}
	for tries := 0; ctx.Err() == nil && a.table.run.Load() == at.commitment.Release.Run; tries++ {
		if !at.unconfirmed && a.uptime() < at.asked+at.length {
			return true, nil
		}
		if tries > 0 {
			await(ctx, time.After(reloadBackoff.After(tries)))
		}
		// A lease must outlast its own answer. One slow answer may be a freeze, so it grows by steps.
		length := max(min(2*at.saveTook, 4*at.length, limits.MaxExtendedLease).Truncate(time.Millisecond), a.table.host.lease())
		confirm := a.confirmation(at)
		confirm.LeaseMs = uint32(length.Milliseconds())
		asked, results := a.uptime(), make(chan *pb.Result, 1)
		a.table.submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}}, func(r *pb.Result) { results <- r })
		if result := await(ctx, results); result == nil || result.Verdict != pb.Verdict_ACCEPTED {
			return false, result
		}
		at.asked, at.length, at.saveTook, at.unconfirmed = asked, length, a.uptime()-asked, false
	}
	return false, nil
}

func (h *Host) lease() time.Duration { return time.Duration(h.self.LeaseMs) * time.Millisecond }

func (a *incarnation) confirmation(at *attempt) *pb.Confirm {
	c := at.commitment
	confirm := &pb.Confirm{Run: c.Release.Run, Subject: a.id}
	if at.unconfirmed {
		confirm.Commitment, confirm.ReleasedAt = c.Id, c.Release.Position
	}
	return confirm
}

var errLeaseLapsed = errors.New("this host's lease on the subject has lapsed")

// checkLease is awaitLease for a performer that is about to send.
func (a *incarnation) checkLease(ctx context.Context, at *attempt) error {
	ctx, cancel := context.WithTimeout(ctx, leaseCheckWait)
	defer cancel()
	if at.wanted != nil {
		defer context.AfterFunc(at.wanted, cancel)()
	}
	if holds, _ := a.awaitLease(ctx, at); holds {
		return nil
	}
	at.lapsed.Store(true)
	return errLeaseLapsed
}

func (a *incarnation) leaseDenied(at *attempt, result *pb.Result) {
	release := at.commitment.Release
	if result != nil && release.Epoch == a.epoch && !a.heedFence(release.Run, result) {
		a.delay(at.commitment.Id)
	}
	a.withdraw(at)
}
