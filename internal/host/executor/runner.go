package executor

import (
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A release holds a slot while it is being saved. For a quick action that is most of the time, so its slots would
// limit its rate long before its target does. It earns more, and its calls then take turns; see journal/cost-of-a-commitment.md.
const (
	// mostAhead is how many more releases than calls at once a destination can earn, for each of those calls.
	mostAhead = 15
	// While the slots are half idle, one is lost for every idleCallsPerSlot calls. Releases come in bursts,
	// and one that finds no slot costs a step of its own.
	idleCallsPerSlot = 8
	// longestQueue is how long a saved release may wait for its call. It is then handed back, since a crash would put it in doubt.
	longestQueue = 250 * time.Millisecond
)

// Job is a saved release.
type Job interface {
	// Slot returns its call, and how long its release took to save.
	Slot() (*Call, time.Duration)
	// Perform checks that the action may still start, and then calls Begin and Do.
	Perform()
	// Withdraw comes in place of Perform, and must not block.
	Withdraw()
	// Chain has JobDepths. It may read only what its subject leaves alone once it is started.
	prefetch.Chain
}

// JobDepths is how many a Job has, as a prefetch.Chain.
const JobDepths = 4

// runner keeps a destination's calls at once within its limit.
type runner struct {
	// running counts the goroutines, and starting says that one has yet to look at what is ready.
	running  int
	starting bool
	ready    fifo.Queue[Job]
	// While expiring is set, a timer will run withdrawStale.
	expiring bool
	// ahead is how many slots it has earned.
	ahead    int
	instants instants
}

// earn counts a call that its target has answered.
func (d *destination) earn(c *Call, now time.Duration) {
	calls := d.limit.calls
	switch {
	case d.catchUp.on:
		d.ahead = 0
	case now-c.savedAt >= c.saveTook:
		d.ahead--
	case d.used >= (calls+d.ahead)/2:
		d.ahead++
	case c.number%idleCallsPerSlot == 0:
		d.ahead--
	}
	if now-c.beganAt < c.saveTook {
		calls = d.limit.declared // How many such calls run at once says nothing of the slots that they need.
	}
	d.ahead = max(min(d.ahead, mostAhead*calls), 0)
}

// Start makes the calls of some saved releases, each as soon as its destination has room. A tractor has Call.Enter instead.
func Start[J Job](jobs []J) { start(jobs, false) }

// StartOrLend is Start for a goroutine that can make some calls itself. It must Make those that it is lent, and any may still block.
func StartOrLend[J Job](jobs []J) Lent { return start(jobs, true) }

// Lent is a place among the goroutines of a destination whose calls have been instant, or none.
type Lent struct{ at *destination }

// Make returns once no call waits.
func (l Lent) Make() {
	if l.at != nil {
		l.at.run()
	}
}

func start[J Job](jobs []J, mayLend bool) (lent Lent) {
	var d *destination
	var now time.Duration
	for _, job := range jobs {
		c, saveTook := job.Slot()
		if c.permit.at != d {
			if d != nil {
				d.unlock()
			}
			d = c.permit.at
			now = d.pool.executor.now()
			d.lock()
			if mayLend && d.instants.usual() && !d.starting && d.running < d.calls() {
				d.running, d.starting, lent, mayLend = d.running+1, true, Lent{d}, false
			}
		}
		c.savedAt, c.saveTook = now, saveTook
		d.saving.remove(c)
		d.ready.Push(job)
		d.staff()
	}
	if d != nil {
		d.unlock()
	}
	return lent
}

// staff sees that what is ready is served. It starts one goroutine at a time, and that one starts the next only if calls still
// wait once it has taken its own. So quick calls share a goroutine, and none waits for a slow one.
func (d *destination) staff() {
	switch {
	case d.ready.Len() == 0 || d.starting:
	case d.running > 0 && d.instants.usual():
		d.helpLater()
	case d.running < d.calls():
		d.addGoroutine()
	case !d.expiring:
		d.expiring = true
		time.AfterFunc(longestQueue, d.withdrawStale)
	}
}

func (d *destination) addGoroutine() {
	d.running, d.starting = d.running+1, true
	d.pool.executor.workers.run(d.run)
}

func (d *destination) run() {
	var job Job
	defer func() {
		if job != nil { // A performer has ended its goroutine.
			d.lock()
			defer d.unlock()
			d.running--
			d.staff()
		}
	}()
	for job = d.nextJob(true); job != nil; job = d.nextJob(false) {
		job.Perform()
	}
}

// nextJob returns nil if the goroutine is to end.
func (d *destination) nextJob(first bool) Job {
	d.pool.mu.Lock()
	defer d.pool.mu.Unlock()
	d.starting = d.starting && !first
	var job Job
	if d.ready.Len() > 0 && d.running <= d.calls() {
		if first {
			prefetch.Front(d.ready.Items(), JobDepths)
		}
		prefetch.Ahead(d.ready.Items(), JobDepths)
		job, d.instants.taken = d.ready.Pop(), d.instants.taken+1
	} else {
		d.running--
	}
	if d.ready.Len() == 0 {
		d.instants.needNoHelp()
	}
	d.staff()
	return job
}

// withdrawStale hands back what is ready once that has stopped moving, and takes away what the destination had earned.
func (d *destination) withdrawStale() {
	var stale []Job
	d.lock()
	if d.expiring = d.ready.Len() > 0; d.expiring {
		first, _ := d.ready.First().Slot()
		if left := first.savedAt + longestQueue - d.pool.executor.now(); left > 0 {
			time.AfterFunc(left, d.withdrawStale)
		} else {
			stale, d.runner = d.ready.Items(), runner{running: d.running, starting: d.starting, instants: instants{timer: d.instants.timer}}
		}
	}
	d.unlock()
	for _, job := range stale {
		job.Withdraw()
	}
}
