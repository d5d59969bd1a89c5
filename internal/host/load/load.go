// Package load builds subjects' states from standbys, snapshots and entries: for their holders, for readers, and to audit snapshots.
package load

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/standby"
)

const (
	// hostLoads is shared out among the shards, so that one with no leader cannot use it all. A server of a large
	// site runs the subjects of only two or three shards, so each share must be enough by itself.
	hostLoads     = 768
	minShardLoads = 2
	maxShardLoads = 32
	// maxSlowLoads is how many may leave their places to others, because their kinds' code is slow.
	maxSlowLoads = 256
)

// Loader is one host's. It is safe for concurrent use.
type Loader struct {
	*base.Env
	shards []*Shard
	// Loads counts those that began, WarmLoads those of them that started from a standby, and Snapshots those that were saved.
	Loads, WarmLoads, Snapshots atomic.Uint64
	// slowLoads counts those that have left their places to others.
	slowLoads atomic.Int32
	// costlyTurns has a token for each costly rebuild under way. It is nil if the cores are not known.
	costlyTurns chan struct{}
	// snapshotting is the bytes of the snapshots that are on their way.
	snapshotting atomic.Int64
	readers      *stateReaders
	// auditor is nil unless a kind has a lineage.
	auditor *auditor
}

// Awake is a shard's subjects that are in memory.
type Awake interface {
	// Audited gives a subject, if it is there, the provenance that a late audit has found. That is nil if the audit failed.
	Audited(id string, found *tesselv1.Provenance)
}

// Shard loads one shard's subjects.
type Shard struct {
	*base.Shard
	loader    *Loader
	guard     *crashguard.Shard
	standbys  *standby.Shard
	awake     Awake
	pool      *base.Pool
	enrolment enrolment
	// stateReads has a token for each read of a state under way, and stateReaders counts those who wait for one.
	stateReads   chan struct{}
	stateReaders atomic.Int32
	// snapshotting is this shard's part of the host's.
	snapshotting atomic.Int64
}

// New returns a loader with no shards.
func New(host *base.Env) *Loader {
	h := &Loader{Env: host, readers: newStateReaders()}
	if host.Cores.Read != nil {
		h.costlyTurns = make(chan struct{}, max(host.Cores.Count/2, 1))
	}
	return h
}

// Add adds the next of so many shards, before StartAudits.
func (h *Loader) Add(shards int, guard *crashguard.Shard, standbys *standby.Shard, awake Awake) *Shard {
	s := &Shard{
		Shard: guard.Shard, loader: h, guard: guard, standbys: standbys, awake: awake, stateReads: make(chan struct{}, stateReadsAtOnce),
		pool: base.NewPool(min(max(hostLoads/shards, minShardLoads), maxShardLoads), &h.Goroutines),
	}
	h.shards = append(h.shards, s)
	return s
}

func (h *Loader) shardOf(id string) *Shard { return h.shards[subject.Shard(id, len(h.shards))] }

// Owner is the subject that a load is for.
type Owner interface {
	// Loaded takes a load that has ended. It must not block.
	Loaded(*Load)
}

// Load fetches and restores a subject, outside its turn and within the host's budget.
type Load struct {
	Subject string
	Kind    *kinds.Kind
	Owner   Owner
	// Strict asks for an image that is not stale, and Bare for no state.
	Strict, Bare bool
	// Repeats means that it is for work which may have been tried on another host.
	Repeats bool

	// These are its result. Image is nil if none was read.
	Run        uint64
	Image      *pb.Image
	ShardClock ShardClock
	// ReadAt is the uptime at which the shard read the image's inbox.
	ReadAt time.Duration
	// View is nil if the subject is neither this run's nor free for it.
	View *decide.View
	Tail decide.Tail
	Err  error

	shard *Shard
	// started guards a load that was queued again as urgent.
	started atomic.Bool
	// probe is set once one covers the rebuilding of the state.
	probe *crashguard.Probe
	// suspect is the snapshot or entry that the kind's code has last been given.
	suspect  atomic.Uint64
	progress progress
}

// ShardClock tells a shard's clock from this host's, as of a load. It is zero on a tractor, whose steps may wait.
type ShardClock struct {
	AheadMS int64
	Term    uint64
}

// Start queues a load. One that is not urgent goes behind all that are, and may be started again as urgent.
func (t *Shard) Start(l *Load, urgent bool) {
	if l.shard == nil {
		l.shard = t
	}
	if urgent {
		t.pool.Submit(l)
	} else {
		t.pool.SubmitBackground(l)
	}
}

// Backlog is the number of loads that wait and are not urgent.
func (t *Shard) Backlog() int { return t.pool.Backlog() }

// Close ends the idle workers.
func (t *Shard) Close() { t.pool.Close() }

// Do implements base.Job.
func (l *Load) Do() {
	if !l.started.Swap(true) {
		l.shard.loader.Loads.Add(1)
		l.try()
	}
}

func (l *Load) try() {
	if l.Err = l.fetch(); errors.Is(l.Err, errAwaitsProbe) {
		l.resumeWithProbe()
		return
	}
	if l.probe != nil {
		l.shard.guard.Conclude(l.probe)
	}
	l.Owner.Loaded(l)
}

// checkReadable stops a subject that needs newer code, and lists it.
func (l *Load) checkReadable(needs kind.Forms) error {
	t, why := l.shard, kind.CannotRead(l.Kind.Code, needs)
	if why == "" {
		return nil
	}
	if !slices.ContainsFunc(needs, (*tesselv1.Form).GetAction) {
		t.LacksEvent.Store(true)
	}
	t.Unreadables.Note(l.Subject, why, t.Clock.Uptime())
	return refusal.New(refusal.Stopped, "%s cannot read %s: %s", t.Self.Name, l.Subject, why)
}

// stop stops a subject whose code fails to rebuild its state, and lists it.
func (l *Load) stop(format string, args ...any) error {
	why := refusal.New(refusal.Stopped, format, args...)
	l.shard.Stopped.Note(l.Subject, why.Reason, l.shard.Clock.Uptime())
	return why
}
