package host

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Cluster is a host's way to the shards.
type Cluster interface {
	// Propose takes a batch of encoded commands. It keeps trying until the shard answers, and keeps the order of one
	// shard's commands. done is called once, with a result for each. It does not block, and is not called after shutdown.
	Propose(shard uint32, commands [][]byte, done func([]*pb.Result))
	// Query keeps trying until ctx ends. A refusal in the answer comes back as the error.
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
}

// Config is what a host is made of.
type Config struct {
	// Self.Boot must be new for each Host.
	Self    *tesselv1.Host
	Shards  int
	Kinds   []kind.Hosted
	Cluster Cluster
	Clock   env.Clock
	Log     *slog.Logger
	Memory  Memory
	// Format returns the newest that the site accepts. It must be quick. Nil means this version's.
	Format func() uint32
	// HostOfCommand names a host of the site that has a kind's command, or returns "". It may be nil.
	HostOfCommand func(kind, command string) string
	// MayCall says why no performer may be called now, or returns nil. It must be quick, and may be nil.
	MayCall func() error
	// KeyRules returns what the site knows of who may choose keys. It must be quick. It and its result may be nil.
	KeyRules func() *pb.KeyRules
	// Cores may be nil.
	Cores env.Cores
	// Build names the program, so that a subject which killed one is tried on another.
	Build string
	// MarkTrial leaves a sign that outlasts the process, until unmark is called. It is nil on a host without a disk.
	MarkTrial func(boot, trial uint64) (unmark func() error, _ error)
	// MarkSuspect leaves a sign on this host that stands in for a first trial's note, until unmark is called. It returns nil if the note
	// must be saved, as when a host has died with the same sign. It must be quick, and is nil on a host without a disk.
	MarkSuspect func(digest uint32) (unmark func())
	// DiedIn reports whether some server came back with such a sign. It may be nil.
	DiedIn func(digest uint32) bool
	// Replicas is nil on a host that has none, and so keeps no standbys.
	Replicas Replicas
	// WarmFiles lets those standbys outlast the process. It may be nil.
	WarmFiles *warmfile.Folder
	// Inquire asks another host whether it is AtWork on a commitment. It returns false if that host is not heard, and may be nil.
	Inquire func(ctx context.Context, host, subject, commitment string) bool
	// WithoutBreakers is for rigs in which a test ends each call by hand, and expects the next at once.
	// A real host needs them; see journal/breakers.md.
	WithoutBreakers bool
	// MayStart is for a rig whose one host stands for servers and tractors. It says which actions may be released, until the next Resume. It may be nil.
	MayStart func(*tesselv1.Commitment) bool
	// OnBoard is for the same rig. It says which subjects fire their own timers and release ahead.
	OnBoard func(subject string) bool
}

// Memory says when idle subjects leave memory. A zero field takes its default.
type Memory struct {
	// Bytes is an estimate that includes the collector's room, and defaults to 512 MiB.
	Bytes int64
	// Idle defaults to 10 minutes.
	Idle time.Duration
}

const defaultIdle = 10 * time.Minute

// Stats counts a host's work.
type Stats struct {
	// Totals since the host started.
	StepsSaved, FencedWrites, Loads, Snapshots, HandlerFailures uint64
	// Awake is the number of subjects in memory, and Bytes an estimate of their size.
	Awake, Bytes int64
	// Standbys is the number of subjects that run elsewhere and are kept warm. WarmLoads counts the Loads that started from one.
	Standbys  int64
	WarmLoads uint64
	// Actions is the number of outside actions under way.
	Actions int64
	// Releases is the number of saved releases whose outcome the cluster does not yet have.
	Releases int64
}

// Host runs subjects. It is safe for concurrent use.
type Host struct {
	self          *tesselv1.Host
	cluster       Cluster
	format        func() uint32
	hostOfCommand func(kind, command string) string
	// provisional is nil unless the cluster is one.
	provisional Provisional
	clock       env.Clock
	log         *slog.Logger
	memory      Memory
	kinds       map[string]*hostedKind
	tables      []*table
	// unreadable has the subjects whose events this code does not know, and stopped those that it fails on.
	unreadable, stopped refusal.Recent
	// lacksEvent says that a subject was unreadable for no action's sake.
	lacksEvent atomic.Bool
	// unperformed has those that owe an action which this host has no performer for.
	unperformed refusal.Recent
	// ashore has those that owe an action which only a tractor may start.
	ashore refusal.Recent

	// failedTimers is the set of alarms that a tractor leaves to the inbox.
	failedTimers sync.Map

	mayStart      func(*tesselv1.Commitment) bool
	heardKeyRules func() *pb.KeyRules
	onBoard       func(subject string) bool
	inquire       func(ctx context.Context, host, subject, commitment string) bool
	executor      *executor.Executor

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// helpers counts the goroutines that give turns beyond the first of each table.
	helpers  atomic.Int32
	cores    coreShare
	settling settling
	// kits are lent to the goroutines that give turns.
	kits sync.Pool

	// sweptAt is the uptime at the last sweep. It dates requests without a system call.
	sweptAt  atomic.Int64
	failures failureLog
	hung     atomic.Pointer[tesselv1.Stalled]
	// slowErrands has each errand that has lasted too long, and whether it was given up. hungErrands counts those that were.
	slowErrands sync.Map
	hungErrands atomic.Int32
	// slowLoads counts those that have left their places to others.
	slowLoads atomic.Int32
	// costlyTurns has a token for each costly rebuild under way. It is nil if the cores are not known.
	costlyTurns chan struct{}
	// trialRoom is shared by the trials that follow a death.
	trialRoom   *semaphore.Weighted
	startedAt   time.Duration
	build       string
	markTrial   func(boot, trial uint64) (unmark func() error, _ error)
	markSuspect func(digest uint32) (unmark func())
	diedIn      func(digest uint32) bool

	readers *stateReaders
	// auditor is nil unless a kind has a lineage.
	auditor *auditor

	// follower is nil without Replicas.
	follower     *follower
	standbyBytes atomic.Int64
	warmLoads    atomic.Uint64
	// stashedAt is the Unix time at which states were last written down, or 0 if none are.
	stashedAt atomic.Int64
	// shedTurn picks the shard that sheds the next standby.
	shedTurn atomic.Uint64

	lastCommitment atomic.Uint64
	// queued is the weight of the requests that are not yet answered.
	queued atomic.Int64

	fencedWrites, loads, snapshots atomic.Uint64
	// snapshotting is the bytes of the snapshots that are on their way.
	snapshotting atomic.Int64
	awake, bytes atomic.Int64
}

// New starts a host.
func New(config Config) *Host {
	h := &Host{
		self: config.Self, cluster: config.Cluster, format: config.Format, hostOfCommand: config.HostOfCommand, clock: config.Clock,
		log:   cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		kinds: map[string]*hostedKind{},
		memory: Memory{
			Bytes: cmp.Or(config.Memory.Bytes, 512<<20),
			Idle:  cmp.Or(config.Memory.Idle, defaultIdle),
		},
	}
	h.failures.lines = rate.NewLimiter(failureLinesPerSecond, failureLinesBurst)
	h.trialRoom, h.startedAt, h.build, h.markTrial = semaphore.NewWeighted(mostTrials), h.clock.Uptime(), config.Build, config.MarkTrial
	h.mayStart, h.onBoard = config.MayStart, config.OnBoard
	h.markSuspect, h.diedIn = config.MarkSuspect, config.DiedIn
	h.inquire, h.readers = config.Inquire, newStateReaders()
	if config.Cores != nil {
		h.cores.read, h.cores.places = config.Cores, map[coreLane][]*corePlace{}
		h.cores.count, _ = config.Cores()
		h.costlyTurns = make(chan struct{}, max(h.cores.count/2, 1))
	}
	h.heardKeyRules = config.KeyRules
	h.provisional, _ = config.Cluster.(Provisional)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.executor = executor.New(executor.Config{Clock: h.clock, Log: h.log, Go: h.goroutines.Go, OnBoard: h.provisional != nil, Unguarded: config.WithoutBreakers})
	for _, hosted := range config.Kinds {
		h.kinds[hosted.Kind.Name()] = newHostedKind(hosted, h.executor, config.MayCall)
		h.kinds[hosted.Kind.Name()].lineage = newLineage(hosted, h.provisional != nil)
		h.kinds[hosted.Kind.Name()].warnOfUnknownSystems(h.log)
	}
	for shard := range config.Shards {
		h.tables = append(h.tables, newTable(h, uint32(shard), config.Shards))
	}
	h.sweptAt.Store(int64(h.clock.Uptime()))
	h.startAuditor()
	if config.Replicas != nil {
		h.startFollowing(config.Replicas, config.WarmFiles)
	}
	h.goroutines.Go(h.sweep)
	h.goroutines.Go(h.weighChanged)
	h.goroutines.Go(h.watchHandlers)
	return h
}

// Handle runs a request. The shard's leader chose this host, so it begins an
// epoch if the subject is vacant. It never blocks; done is called once and must not block.
func (h *Host) Handle(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	h.table(req.Subject).arrive(arrival{requests: []*tesselv1.SendRequest{req}, replyTo: reply.Func(done), placed: true})
}

// Offer runs a batch of one shard's requests, and never begins an epoch. A request whose subject is not in
// memory and held here gets a nil receipt. It never blocks, and has read the list before its first reply.
func (h *Host) Offer(shard uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	h.tables[shard].arrive(arrival{requests: requests, replyTo: replyTo})
}

// Wake makes a subject see to its inbox and its unsettled commitments. Like
// Handle, it begins an epoch if the subject is vacant, and never blocks.
func (h *Host) Wake(subject string) { h.table(subject).wake(subject) }

// Format is the newest that the host may write. It can rise at any moment.
func (h *Host) Format() uint32 {
	if h.format == nil {
		return version.Current
	}
	return h.format()
}

// Runs returns the current run, by shard.
func (h *Host) Runs() []uint64 {
	runs := make([]uint64, len(h.tables))
	for shard, t := range h.tables {
		runs[shard] = t.run.Load()
	}
	return runs
}

// Stats returns the counters.
func (h *Host) Stats() Stats {
	stats := Stats{
		StepsSaved: h.stepsSaved(), FencedWrites: h.fencedWrites.Load(), Loads: h.loads.Load(), Snapshots: h.snapshots.Load(), HandlerFailures: h.failures.total.Load(),
		Awake: h.awake.Load(), Bytes: h.bytes.Load(), WarmLoads: h.warmLoads.Load(),
	}
	for _, t := range h.tables {
		stats.Actions, stats.Releases = stats.Actions+t.ending.actions.Load(), stats.Releases+t.ending.releases.Load()
	}
	for _, k := range h.kinds {
		stats.Standbys += k.standing.count.Load()
	}
	return stats
}

// Close stops the host as a crash would: it hands nothing over and reports
// nothing. It cancels the actions under way and answers every open request.
func (h *Host) Close() {
	for _, t := range h.tables {
		t.close()
	}
	h.cancel()
	h.executor.Close()
	stopped := make(chan struct{})
	go func() {
		h.goroutines.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(closeWait):
		h.log.Warn("closing without waiting for a handler or an action that does not return")
	}
}

func (h *Host) table(id string) *table { return h.tables[subject.Shard(id, len(h.tables))] }
