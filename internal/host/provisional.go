package host

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Provisional is a Cluster that accepts a step once it is on the host's own
// disk. Such an answer neither saves a release nor grants a lease, so the host
// asks these questions as well.
type Provisional interface {
	Cluster
	// MayRelease reports whether a release would be saved soon. One that waited
	// offline would fall in doubt at a reboot, without ever having started.
	MayRelease() bool
	// MoveWaits reports whether a move will come to the inbox once the items that are there now are taken.
	MoveWaits() bool
	// AwaitStart returns true once the shard has saved a release and the run's
	// lease holds, or for an action that starts offline, once it is flushed. It returns false only when ctx ends.
	AwaitStart(ctx context.Context, released *tesselv1.Commitment) bool
	// AwaitPrior is the same for a flushed step which fulfils the commitment that one follows.
	AwaitPrior(ctx context.Context, id string) bool
	// MayExpire reports whether no other host can have started a commitment that this one has not.
	MayExpire(c *tesselv1.Commitment) bool
	// AwaitsTime says how soon a time comes that the host waits for.
	AwaitsTime(wait time.Duration)
	// PutOffHandlers lists the commitments, settled or not, whose handlers the accepted steps have put off.
	PutOffHandlers() []string
	Linked() bool
	SpoolFull() bool
	// SiteTime is a time that the site's clock has reached. The host's own may be wrong by any amount.
	SiteTime() time.Time
	// Undated is the present moment while the host's clock may be far behind, and nil from then on.
	Undated() *tesselv1.Uptime
	// Age is the time since such a moment, unless the computer has rebooted.
	Age(then *tesselv1.Uptime) (age time.Duration, known bool)
	// Confirm puts a question to the shard itself. It returns nil only when ctx ends.
	Confirm(ctx context.Context, confirm *pb.Confirm) *pb.Result
	// ResumesReplay reports whether an image's snapshot is only a replay's progress, which no other build may use.
	ResumesReplay() bool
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
	// KeepWait makes the end of a wait that a destination has asked for, by the site's clock, outlast the process.
	// EarlierWait gives the last that earlier processes kept.
	KeepWait(name string, until time.Time)
	EarlierWait(name string) (until time.Time, found bool)
}

// Resume makes a subject look again for commitments to release.
func (h *Host) Resume(subject string) {
	_ = h.table(subject).visit(subject, func(a *incarnation) { a.choresDue, a.woken = true, true })
}

// EndRun gives up the run that has a subject's shard, as if the shard had
// fenced it, and returns the next. Once it returns, the old run starts nothing.
func (h *Host) EndRun(subject string) (next uint64) {
	t := h.table(subject)
	t.endRun(t.run.Load())
	done := make(chan struct{})
	if t.visit(subject, func(*incarnation) { close(done) }) == nil {
		await(h.ctx, done)
	}
	return t.run.Load()
}

// awaitStart is awaitLease for a provisional cluster.
func (at *attempt) awaitStart(ctx context.Context) (holds bool, denied *pb.Result) {
	p := at.table.host.provisional
	ctx, cancel := at.untilTooLate(ctx)
	defer cancel()
	for p.AwaitStart(ctx, at.commitment) {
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
