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
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/host/standby"
)

// table holds one shard's subjects that are in memory, and carries mail to them.
type table struct {
	// endingActions keeps every turn to one step, since a tractor's stop waits for what is in the mail.
	endingActions atomic.Bool
	// endingHalts follows once the calls that the stop waits for have ended.
	endingHalts atomic.Bool

	*base.Shard
	host     *Host
	guard    *crashguard.Shard
	standbys *standby.Shard
	loads    *load.Shard
	reads    *base.Pool
	// yielding counts the yields that the shard has yet to answer. Until then its leader takes this host for the holder, and has not chosen it anew.
	yielding  atomic.Int32
	ending    runEnding
	listeners listeners
	leases    leaseGauge
	receipts  receipts
	// clockMovedAt is an uptime.
	clockMovedAt atomic.Int64

	mu          sync.Mutex
	subjects    roll
	unweighed   []string
	arrivals    []arrival
	crew        crew
	outgoing    outgoing
	spareWork   spares[work]
	spareDuties spares[duties]
	// sweptAt is a clock that is good enough for idle times, and costs no system call.
	sweptAt time.Duration
	// now is zero, or a reading of the wall clock that is later than all mail, and about as young as helpAfter at most.
	now    time.Time
	closed bool
}

// mail is what has come for a subject since its last turn.
type mail struct {
	requests requestList
	// called has the attempts whose calls have ended.
	called attemptList
	grants grantList
	// notes run in the subject's turn.
	notes []func()
	// invited is the run during which Handle or Wake was last called.
	invited uint64
	woken   bool
	// hurried means that a hand-over waits.
	hurried bool
}

func newTable(h *Host, shard uint32, shards int) *table {
	t := &table{host: h, sweptAt: h.Clock.Uptime(), subjects: newRoll(), reads: base.NewPool(maxShardReads, &h.Goroutines)}
	t.Shard = &base.Shard{Env: h.Env, Number: shard, Runner: t}
	t.guard = h.guard.For(t.Shard)
	t.standbys = h.standbys.Add(t.guard, t)
	t.loads = h.loader.Add(shards, t.guard, t.standbys, t)
	t.crew.wake = make(chan struct{}, 1)
	t.receipts.asking = make(chan struct{}, receiptsAtOnce)
	t.Run.Store(h.Self.Boot)
	return t
}

// EndRun replaces a run that the shard has ended, unless that is already done.
func (t *table) EndRun(run uint64) {
	if t.Run.CompareAndSwap(run, rand.Uint64()|1) {
		t.Log.Warn("the shard fenced this host's run", "shard", t.Number, "run", run)
		t.listeners.clear()
		t.forgetFailures()
	}
}

// forgetFailures is for the end of a run. The next host shows what still fails.
func (t *table) forgetFailures() {
	t.host.executor.ForgetSubjects(func(id string) bool { return t.host.table(id) == t })
}

func (t *table) wake(id string) {
	t.rouse(id, func(a *incarnation) { a.mail.invited, a.mail.woken = t.Run.Load(), true })
}

// Remind makes sure that a subject which this host holds is seeing to its unsettled commitments.
// Unlike Wake, it reads nothing if the subject is in memory, and begins no epoch. It never blocks.
func (h *Host) Remind(subject string) {
	h.table(subject).rouse(subject, func(a *incarnation) {
		a.mail.notes = append(a.mail.notes, func() { a.woken = a.woken || a.view == nil })
	})
}

// rouse leaves mail for a subject, unless too many wait to be loaded.
func (t *table) rouse(id string, leave func(*incarnation)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.subjects.find(id) == nil && t.loads.Backlog() >= maxWakeBacklog {
		return // The leader will ask again.
	}
	if a, refused := t.open(id); refused == nil {
		t.schedule(a)
		leave(a)
	}
}

// visit runs a note in a subject's turn, whether or not it is in memory.
func (t *table) visit(id string, note func(*incarnation)) *tesselv1.Refusal {
	t.mu.Lock()
	defer t.mu.Unlock()
	a, refused := t.open(id)
	if refused == nil {
		t.schedule(a)
		a.mail.notes = append(a.mail.notes, func() { note(a) })
	}
	return refused
}

// open finds a subject or adds it. The caller must schedule it.
func (t *table) open(id string) (*incarnation, *tesselv1.Refusal) {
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
	a := &incarnation{table: t, kind: hosted, id: strings.Clone(id)}
	t.subjects.add(a)
	t.host.awake.Add(1)
	return a, nil
}

func (t *table) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for t.subjects.oldest() != nil {
		t.evict(t.subjects.oldest())
	}
	for a := range t.subjects.all() {
		t.schedule(a)
	}
	t.dismissCrew()
	t.loads.Close()
	t.reads.Close()
}
