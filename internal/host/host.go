package host

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/host/permit"
	"github.com/tessel-freight/tessel/internal/host/standby"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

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
	// AlwaysBusy is for rigs that are too small to make a shard busy. Each then acts as if it were.
	AlwaysBusy bool
}

// These are what a host is given.
type (
	// Cluster is a host's way to the shards.
	Cluster = base.Cluster
	// Provisional is the Cluster of a tractor.
	Provisional = base.Tractor
	// Replicas is a server's own copies of shards, which its standbys follow.
	Replicas = standby.Replicas
	// Memory says when idle subjects leave memory.
	Memory = base.Memory
)

// Host runs subjects. It is safe for concurrent use.
type Host struct {
	*base.Env
	cancel   context.CancelFunc
	runners  []*runner
	guard    *crashguard.Guard
	standbys *standby.Set
	loader   *load.Loader
	executor *executor.Executor
	// atHand is nil unless the host's Replicas are that.
	atHand AtHand

	actors  *actor.Host
	cores   *permit.Cores
	inquire func(ctx context.Context, host, subject, commitment string) bool

	// began is where the stopwatch of handlers starts.
	began time.Time
	// alwaysBusy is as in Config.
	alwaysBusy bool
	// scratches are lent to the goroutines that give turns.
	scratches sync.Pool
	failures  failureLog
	hung      atomic.Pointer[tesselv1.Stalled]

	_ cpu.CacheLinePad
	// queued is the weight of the requests that are not yet answered.
	queued       atomic.Int64
	fencedWrites atomic.Uint64
	awake        atomic.Int64
}

// New starts a host.
func New(config Config) *Host {
	h := &Host{Env: newEnv(config), began: time.Now(), inquire: config.Inquire, alwaysBusy: config.AlwaysBusy}
	h.Ctx, h.cancel = context.WithCancel(context.Background())
	h.failures.lines = rate.NewLimiter(failureLinesPerSecond, failureLinesBurst)
	h.cores = permit.NewCores(h.Cores)
	h.executor = executor.New(executor.Config{Clock: h.Clock, Log: h.Log, Go: h.Goroutines.Go, OnBoard: h.Policy.Starter != nil, Unguarded: config.WithoutBreakers})
	h.actors = &actor.Host{Executor: h.executor, KeyRules: config.KeyRules, HostOfCommand: config.HostOfCommand, ChecksInvariants: testing.Testing()}
	for _, hosted := range config.Kinds {
		h.Kinds[hosted.Kind.Name()] = kinds.New(hosted, h.executor, config.MayCall, h.Policy.Provisional)
	}
	for i, k := range slices.Collect(maps.Values(h.Kinds)) {
		k.Index = i
	}
	h.guard = crashguard.New(h.Env, crashguard.Disk{MarkProbe: config.MarkTrial, MarkSuspect: config.MarkSuspect, DiedIn: config.DiedIn, Following: config.Replicas})
	h.atHand, _ = config.Replicas.(AtHand)
	h.standbys, h.loader = standby.New(h.Env, h.guard, h.overfull), load.New(h.Env)
	for shard := range config.Shards {
		h.runners = append(h.runners, newRunner(h, uint32(shard), config.Shards))
	}
	h.loader.StartAudits()
	if config.Replicas != nil {
		h.standbys.Start(config.Replicas, config.WarmFiles)
	}
	h.Goroutines.Go(h.sweep)
	h.Goroutines.Go(h.weighChanged)
	h.Goroutines.Go(h.watchHandlers)
	return h
}

func newEnv(config Config) *base.Env {
	e := &base.Env{
		Self: config.Self, Cluster: config.Cluster, Clock: config.Clock, Log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		Policy: policyOf(config), Kinds: map[string]*kinds.Kind{}, Cores: base.NewCores(config.Cores), Build: config.Build, Format: config.Format,
		Memory: Memory{Bytes: cmp.Or(config.Memory.Bytes, 512<<20), Idle: cmp.Or(config.Memory.Idle, defaultIdle)},
	}
	if e.Format == nil {
		e.Format = func() uint32 { return version.Current }
	}
	e.SweptAt.Store(int64(e.Clock.Uptime()))
	return e
}

const defaultIdle = 10 * time.Minute

func policyOf(config Config) base.Policy {
	policy := base.ServerPolicy()
	if tractor, is := config.Cluster.(Provisional); is {
		policy = base.TractorPolicy(tractor)
	} else if config.OnBoard != nil {
		policy.OnBoard = config.OnBoard
	}
	if config.MayStart != nil {
		policy.MayStart = config.MayStart
	}
	return policy
}

// ReadState builds a copy of a subject's state from what its cluster has accepted. Any host that has the kind can answer.
func (h *Host) ReadState(ctx context.Context, req *tesselv1.GetStateRequest) (*tesselv1.SubjectState, error) {
	return h.loader.ReadState(ctx, req)
}

// SaveBeginning adds the state to an Expire that has one beginning, and saves that.
func (h *Host) SaveBeginning(ctx context.Context, expire *pb.Expire) error {
	return h.loader.SaveBeginning(ctx, expire)
}

// Handle runs a request. The shard's leader chose this host, so it begins an
// epoch if the subject is vacant. It never blocks; done is called once and must not block.
func (h *Host) Handle(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	h.runnerOf(req.Subject).arrive(arrival{requests: []*tesselv1.SendRequest{req}, replyTo: reply.Func(done), placed: true})
}

// Place is Handle for a batch of one shard's requests. It has read the list before its first reply.
func (h *Host) Place(shard uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	h.runners[shard].arrive(arrival{requests: requests, replyTo: replyTo, placed: true})
}

// Offer runs a batch of one shard's requests, and never begins an epoch. A request whose subject is not in
// memory and held here gets a nil receipt. It never blocks, and has read the list before its first reply.
func (h *Host) Offer(shard uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	h.runners[shard].arrive(arrival{requests: requests, replyTo: replyTo})
}

// Wake makes a subject see to its inbox and its unsettled commitments. Like
// Handle, it begins an epoch if the subject is vacant, and never blocks.
func (h *Host) Wake(subject string) { h.runnerOf(subject).wake(subject) }

// Close stops the host as a crash would: it hands nothing over and reports
// nothing. It cancels the actions under way and answers every open request.
func (h *Host) Close() {
	for _, t := range h.runners {
		t.close()
	}
	h.cancel()
	h.executor.Close()
	stopped := make(chan struct{})
	go func() {
		h.Goroutines.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(closeWait):
		h.Log.Warn("closing without waiting for a handler or an action that does not return")
	}
}

func (h *Host) runnerOf(id string) *runner { return h.runners[subject.Shard(id, len(h.runners))] }
