package host

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/host/standby"
)

// runner holds one shard's subjects that are in memory. It carries mail to them, gives them turns, and carries out their effects.
type runner struct {
	*base.Shard
	host *Host
	// byKind goes by kinds.Kind.Index.
	byKind   []kindTotals
	actors   *actor.Shard
	calls    *calls.Shard
	guard    *crashguard.Shard
	standbys *standby.Shard
	loads    *load.Shard
	// fetcher has the one goroutine that works on fetches.
	reads, fetcher *base.Pool
	fetches        fetches

	// yielding counts the yields that the shard has yet to answer. Until then its leader takes this host for the holder, and has not chosen it anew.
	yielding atomic.Int32
	// pinned has the subjects that may be pinned to this host.
	pinned    sync.Map
	listeners listeners
	receipts  receipts
	// clockMovedAt is an uptime.
	clockMovedAt atomic.Int64

	mu        sync.Mutex
	subjects  roll
	unweighed []string
	arrivals  []arrival
	workers   workers
	outgoing  outgoing
	answered  answered
	spares    actor.Spares
	// sweptAt is a clock that is good enough for idle times, and costs no system call.
	sweptAt time.Duration
	// now is zero, or a reading of the wall clock that is later than all mail, and about as young as helpAfter at most.
	now    time.Time
	closed bool
}

func newRunner(h *Host, shard uint32, shards int) *runner {
	t := &runner{host: h, sweptAt: h.Clock.Uptime(), subjects: newRoll(), reads: base.NewPool(maxShardReads, &h.Goroutines)}
	t.Shard = &base.Shard{Env: h.Env, Number: shard, Runner: t}
	t.byKind = make([]kindTotals, len(h.Kinds))
	t.fetcher = base.NewPool(1, &h.Goroutines)
	t.guard = h.guard.For(t.Shard)
	t.standbys = h.standbys.Add(t.guard, t)
	t.loads = h.loader.Add(shards, t.guard, t.standbys, t)
	t.calls = &calls.Shard{Shard: t.Shard, Shards: uint32(shards), Inquire: h.inquire, AtWork: h.AtWork}
	t.actors = &actor.Shard{Shard: t.Shard, Host: h.actors, Guard: t.guard, Calls: t.calls, States: t.loads, Cores: h.cores}
	t.workers.wake = make(chan struct{}, 1)
	t.receipts.asking = make(chan struct{}, receiptsAtOnce)
	t.Run.Store(h.Self.Boot)
	return t
}

// EndRun replaces a run that the shard has ended, unless that is already done.
func (t *runner) EndRun(run uint64) {
	if t.Run.CompareAndSwap(run, rand.Uint64()|1) {
		t.Log.Warn("the shard fenced this host's run", "shard", t.Number, "run", run)
		t.listeners.clear()
		t.forgetFailures()
	}
}

// forgetFailures is for the end of a run. The next host shows what still fails.
func (t *runner) forgetFailures() {
	t.host.executor.ForgetSubjects(func(id string) bool { return t.host.runnerOf(id) == t })
}

// wake is Host.Wake.
func (t *runner) wake(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.rouse(id); a != nil {
		a.Mail().Invited, a.Mail().Woken = t.Run.Load(), true
	}
}

// Remind makes sure that a subject which this host holds is seeing to its unsettled commitments.
// Unlike Wake, it reads nothing if the subject is in memory, and begins no epoch. It never blocks.
func (h *Host) Remind(subject string) {
	t := h.runnerOf(subject)
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.rouse(subject); a != nil {
		a.Mail().Add(actor.Remind{})
	}
}

// rouse schedules a subject. It returns nil if too many wait to be loaded, and the leader will then ask again.
func (t *runner) rouse(id string) *resident {
	if t.subjects.find(id) == nil && t.loads.Backlog() >= maxWakeBacklog {
		return nil
	}
	a, refused := t.open(id)
	if refused == nil {
		t.schedule(a)
	}
	return a
}

// visit gives a subject an event, whether or not it is in memory.
func (t *runner) visit(id string, e actor.Event) *tesselv1.Refusal {
	t.mu.Lock()
	defer t.mu.Unlock()
	a, refused := t.open(id)
	if refused == nil {
		t.post(a, e)
	}
	return refused
}

// visitIfAwake gives one to a subject that is in memory, even once the host has left its shard.
func (t *runner) visitIfAwake(id string, e actor.Event) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(id)
	if a == nil || t.closed {
		return false
	}
	t.post(a, e)
	return true
}

// Audited implements load.Awake.
func (t *runner) Audited(id string, found *tesselv1.Provenance) {
	t.visitIfAwake(id, actor.Audited{Found: found})
}

// open finds a subject or adds it. The caller must schedule it.
func (t *runner) open(id string) (*resident, *tesselv1.Refusal) {
	if t.closed {
		return nil, refusal.New(refusal.Unavailable, "host %s is shutting down", t.Self.Name)
	}
	if t.Left.Load() {
		return nil, refusal.New(refusal.Moving, "host %s is stopping", t.Self.Name)
	}
	if a := t.subjects.find(id); a != nil {
		return a, nil
	}
	parsed, err := subject.Parse(id)
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	hosted := t.Kinds[parsed.Kind]
	if hosted == nil {
		return nil, refusal.New(refusal.NoHost, "host %s does not run subjects of kind %q", t.Self.Name, parsed.Kind)
	}
	// The id may point into a whole batch of requests.
	a := &resident{runner: t}
	a.Init(t.actors, strings.Clone(id), hosted, a)
	t.subjects.add(a)
	t.host.awake.Add(1)
	return a, nil
}

func (t *runner) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for t.subjects.oldest() != nil {
		t.evict(t.subjects.oldest())
	}
	for a := range t.subjects.all() {
		t.schedule(a)
	}
	t.dismissWorkers()
	t.loads.Close()
	t.reads.Close()
	t.fetcher.Close()
}
