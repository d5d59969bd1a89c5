package base

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Policy is all that differs between a tractor's host and that of a server or a worker.
type Policy struct {
	Uplink
	// Provisional means that a step is accepted once it is on the host's own disk, and that its site may yet reject it.
	// Such a host has one subject. Its images are its own, its steps may wait for long, and its clock may be wrong.
	Provisional bool
	// Starter is nil where an accepted step saves its releases, and grants their lease. With one, releases are
	// taken ahead and kept from one try to the next, since the host could get no other offline.
	Starter Starter
	// Marks is nil where shards count the deaths that code has caused.
	Marks Marks
	// Turn ends a turn of slow steps, so that the subject's actions go on beside a backlog.
	Turn time.Duration
	// MayStart reports whether this sort of host may ever start a commitment's action.
	MayStart func(*tesselv1.Commitment) bool
	// OnBoard reports whether a subject fires its own timers, and releases ahead.
	OnBoard func(subject string) bool
}

// ServerPolicy is that of a server or a worker.
func ServerPolicy() Policy {
	return Policy{
		Uplink: ashore{}, Turn: time.Second,
		MayStart: func(c *tesselv1.Commitment) bool { return !c.Promise.OnBoard },
		OnBoard:  func(string) bool { return false },
	}
}

// TractorPolicy has short turns, since a halt waits for one to be owed, and for another to start.
func TractorPolicy(t Tractor) Policy {
	return Policy{
		Uplink: t, Provisional: true, Starter: t, Marks: t, Turn: 10 * time.Millisecond,
		MayStart: func(*tesselv1.Commitment) bool { return true },
		OnBoard:  func(string) bool { return true },
	}
}

// Tractor is a Cluster that accepts a step once it is on the host's own disk.
// Such an answer neither saves a release nor grants a lease, so the host asks these questions as well.
type Tractor interface {
	Cluster
	Uplink
	Starter
	Marks
}

// Uplink answers what depends on a host's link to its site. None of its methods waits.
type Uplink interface {
	Linked() bool
	// MayRelease reports whether a release would be saved soon. One that waited
	// offline would fall in doubt at a reboot, without ever having started.
	MayRelease() bool
	// MoveWaits reports whether a move will come to the inbox once the items that are there now are taken.
	MoveWaits() bool
	// MayExpire reports whether no other host can have started a commitment that this one has not.
	MayExpire(c *tesselv1.Commitment) bool
	// AwaitsTime says how soon a time comes that the host waits for.
	AwaitsTime(wait time.Duration)
	// PutOffHandlers lists the commitments, settled or not, whose handlers the accepted steps have put off.
	PutOffHandlers() []string
	SpoolFull() bool
	// Undated is the present moment while the host's clock may be far behind, and nil from then on.
	Undated() *tesselv1.Uptime
	// Age is the time since such a moment, unless the computer has rebooted.
	Age(then *tesselv1.Uptime) (age time.Duration, known bool)
	// ResumesReplay reports whether an image's snapshot is only a replay's progress, which no other build may use.
	ResumesReplay() bool
	// SiteTime is a time that the site's clock has reached. The host's own may be wrong by any amount.
	SiteTime() time.Time
	// EarlierWait gives the last wait that earlier processes kept.
	EarlierWait(name string) (until time.Time, found bool)
}

// Starter says when a provisional release may be called.
type Starter interface {
	// AwaitStart returns true once the shard has saved a release and the run's
	// lease holds, or for an action that starts offline, once it is flushed. It returns false only when ctx ends.
	AwaitStart(ctx context.Context, released *tesselv1.Commitment) bool
	// AwaitPrior is the same for a flushed step which fulfils the commitment that one follows.
	AwaitPrior(ctx context.Context, id string) bool
	// AwaitFlush is the same for the step at a position.
	AwaitFlush(ctx context.Context, position uint64) bool
	// Confirm puts a question to the shard itself. It returns nil only when ctx ends.
	Confirm(ctx context.Context, confirm *pb.Confirm) *pb.Result
	// KeepWait makes the end of a wait that a destination has asked for, by the site's clock, outlast the process.
	KeepWait(name string, until time.Time)
}

// Marks counts deaths on the host's own disk.
type Marks interface {
	// Deciding comes before a handler runs on an input, which suspect names. It returns a failure to stand in
	// for one that keeps killing the process. The input is blamed for a death until the next, or Decided.
	Deciding(input pb.TrialInput, suspect uint64) *tesselv1.Refusal
	Decided()
	// Encoding and Encoded are the same for the state's encoder, which may run within a step or between two.
	Encoding() *tesselv1.Refusal
	Encoded()
	// Rebuilding and Rebuilt are the same for one snapshot or entry, as the state is rebuilt.
	Rebuilding(suspect uint64) *tesselv1.Refusal
	Rebuilt()
	// Calling and Called come around a performer's call that may have killed before, or code that lingers. Unless it is cleared, its count stays as it was.
	Calling(suspect uint64)
	Called(suspect uint64, cleared bool)
	// RestOfCall says how long such a call must still wait, if some of its deaths are excused.
	RestOfCall(suspect uint64, excused uint32) (deaths uint32, left time.Duration)
}

// ashore is the Uplink of a host that is part of its site.
type ashore struct{}

func (ashore) Linked() bool                               { return true }
func (ashore) MayRelease() bool                           { return true }
func (ashore) MoveWaits() bool                            { return false }
func (ashore) MayExpire(*tesselv1.Commitment) bool        { return true }
func (ashore) AwaitsTime(time.Duration)                   {}
func (ashore) PutOffHandlers() []string                   { return nil }
func (ashore) SpoolFull() bool                            { return false }
func (ashore) Undated() *tesselv1.Uptime                  { return nil }
func (ashore) Age(*tesselv1.Uptime) (time.Duration, bool) { return 0, false }
func (ashore) ResumesReplay() bool                        { return false }
func (ashore) SiteTime() time.Time                        { return time.Time{} }
func (ashore) EarlierWait(string) (time.Time, bool)       { return time.Time{}, false }

// AtSite is the time by which deadlines pass, when the host's clock shows own.
func (p *Policy) AtSite(own time.Time) time.Time {
	if p.Provisional {
		return p.SiteTime()
	}
	return own
}
