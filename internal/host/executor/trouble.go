package executor

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// A commitment keeps failing once it has done so failuresShown times, over at least shownAfter.
	failuresShown = 3
	shownAfter    = 10 * time.Second
	// failureLife is longer than the gap between two tries, so a failure that old is of a commitment that has left.
	failureLife = 2 * time.Minute
	// mostFailures bounds the commitments that are followed.
	mostFailures = 100_000
	// A run of cancelsShown is shown for cancelsLife, since it may be over before anyone looks.
	cancelsShown = 10
	cancelsLife  = 10 * time.Minute
	// slowAfter is how long a subject may wait for a slot before that is shown.
	slowAfter = time.Minute
	// longestCall is how long a performer's call may last before it is shown, unless it declares otherwise.
	longestCall = 2 * time.Minute
	// mostListed bounds the destinations that are named, for each action and sort of trouble.
	mostListed = 16
	// logEvery spaces the lines about commitments that keep failing.
	logEvery = time.Minute
)

// failures follows the commitments whose last call or check failed.
type failures struct {
	count atomic.Int32

	mu        sync.Mutex
	latest    map[failureKey]*failure
	bySubject map[string]map[failureKey]bool
	loggedAt  map[*Pool]time.Duration
}

type failureKey struct {
	commitment  string
	check, stop bool
}

type failure struct {
	at                 *destination
	subject, reason    string
	times              int
	since, last, until time.Duration
}

func (f *failure) shown(now time.Duration) bool {
	return f.times >= failuresShown && now-f.since >= shownAfter
}

func (f *failures) note(d *destination, c *tesselv1.Commitment, result kind.Result, now time.Duration) {
	f.noteAs(failureKey{commitment: c.Id, check: d.pool.checks}, d, c, result, now)
}

func (f *failures) noteAs(key failureKey, d *destination, c *tesselv1.Commitment, result kind.Result, now time.Duration) {
	if answered(result) {
		f.forget(key)
		return
	}
	f.mu.Lock()
	if f.latest == nil {
		f.latest, f.bySubject, f.loggedAt = map[failureKey]*failure{}, map[string]map[failureKey]bool{}, map[*Pool]time.Duration{}
	}
	failed := f.latest[key]
	if failed == nil {
		if failed = (&failure{at: d, subject: c.Subject, since: now}); len(f.latest) < mostFailures {
			if f.bySubject[c.Subject] == nil {
				f.bySubject[c.Subject] = map[failureKey]bool{}
			}
			f.latest[key], f.bySubject[c.Subject][key] = failed, true
			f.count.Add(1)
		}
	}
	failed.times, failed.reason, failed.last, failed.until = failed.times+1, Reason(result), now, now+result.RetryAfter+failureLife
	last := f.loggedAt[d.pool]
	logs := failed.shown(now) && (last == 0 || now-last >= logEvery)
	if logs {
		f.loggedAt[d.pool] = now
	}
	f.mu.Unlock()
	if logs {
		d.log().Warn("a commitment keeps failing", "check", key.check, "subject", c.Subject, "commitment", c.Id, "reason", Reason(result))
	}
}

func (f *failures) forget(keys ...failureKey) {
	if f.count.Load() == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		f.remove(key)
	}
}

// Forget is for a commitment that is settled.
func (e *Executor) Forget(commitment string) {
	e.failures.forget(failureKey{commitment: commitment}, failureKey{commitment: commitment, check: true})
}

// ForgetSubject is for one that has left the host.
func (e *Executor) ForgetSubject(subject string) {
	f := &e.failures
	if f.count.Load() == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for key := range f.bySubject[subject] {
		f.remove(key)
	}
}

// ForgetSubjects is for all that have left together, in memory or not.
func (e *Executor) ForgetSubjects(left func(subject string) bool) {
	f := &e.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, failed := range f.latest {
		if left(failed.subject) {
			f.remove(key)
		}
	}
}

func (f *failures) remove(key failureKey) {
	failed := f.latest[key]
	if failed == nil {
		return
	}
	if delete(f.bySubject[failed.subject], key); len(f.bySubject[failed.subject]) == 0 {
		delete(f.bySubject, failed.subject)
	}
	delete(f.latest, key)
	f.count.Add(-1)
}

// byDestination has, for each, the commitments that keep failing.
func (f *failures) byDestination(now time.Duration) map[*destination]*tesselv1.Breaker {
	f.mu.Lock()
	defer f.mu.Unlock()
	type tally struct {
		count      uint32
		since      time.Duration
		commitment string
		last       *failure
	}
	tallies := map[*destination]tally{}
	for key, failed := range f.latest {
		if now > failed.until {
			f.remove(key)
			continue
		}
		if !failed.shown(now) {
			continue
		}
		t := tallies[failed.at]
		if t.last == nil || failed.last > t.last.last {
			t.commitment, t.last = key.commitment, failed
		}
		t.count, t.since = t.count+1, min(cmp.Or(t.since, now), failed.since)
		tallies[failed.at] = t
	}
	found := map[*destination]*tesselv1.Breaker{}
	for d, t := range tallies {
		b := d.trouble(tesselv1.Breaker_CALLS_FAIL, t.last.reason, t.since)
		if d.pool.checks {
			b.Trouble = tesselv1.Breaker_CHECKS_FAIL
		}
		b.Commitments, b.Subject, b.Commitment, found[d] = t.count, t.last.subject, t.commitment, b
	}
	return found
}

// cancelRun counts the calls in a row that were refused for good.
type cancelRun struct {
	length int
	since  time.Duration
	// shown is the latest long one, until a time.
	shown *tesselv1.Breaker
	until time.Duration
}

// countCancels counts for the whole action too, whose commitments may each have a destination of their own.
func (d *destination) countCancels(c *tesselv1.Commitment, result kind.Result, now time.Duration) {
	if c.Promise.LooksUp != "" {
		return // Its refusal is an answer.
	}
	for _, run := range [...]*cancelRun{&d.cancels, &d.pool.cancels} {
		if result.Ending != kind.Failed {
			run.length = 0
			continue
		}
		if run.length++; run.length == 1 {
			run.since = now
		}
		if run.length >= cancelsShown {
			run.shown, run.until = d.trouble(tesselv1.Breaker_CANCELS, result.Reason, run.since), now+cancelsLife
			run.shown.Commitments, run.shown.Subject, run.shown.Commitment = uint32(run.length), c.Subject, c.Id
		}
	}
}

func (d *destination) trouble(sort tesselv1.Breaker_Trouble, reason string, since time.Duration) *tesselv1.Breaker {
	p := d.pool
	return &tesselv1.Breaker{
		Kind: p.kind, Action: p.action, Destination: d.name, Trouble: sort, Reason: refusal.Shorten(reason, limits.FailureBytes),
		Since: timestamppb.New(p.executor.Clock.Now().Add(since - p.executor.now()).Round(time.Second)),
	}
}

func (d *destination) log() *slog.Logger {
	log := d.pool.executor.Log.With("kind", d.pool.kind, "action", d.pool.action)
	if d.name != "" {
		return log.With("destination", d.name)
	}
	return log
}

// Troubles lists what keeps failing or waiting, in order of kind, action, sort and destination.
func (e *Executor) Troubles() (all []*tesselv1.Breaker) {
	now := e.now()
	failing := e.failures.byDestination(now)
	for _, p := range e.pools {
		all = append(all, p.troubles(failing, now)...)
	}
	all = slices.AppendSeq(all, maps.Values(failing))
	sameSort := func(a, b *tesselv1.Breaker) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Action, b.Action), cmp.Compare(a.Trouble, b.Trouble))
	}
	slices.SortFunc(all, func(a, b *tesselv1.Breaker) int {
		return cmp.Or(sameSort(a, b), cmp.Compare(a.Destination, b.Destination))
	})
	var listed []*tesselv1.Breaker
	for _, b := range all {
		if count := len(listed); count < mostListed || sameSort(listed[count-mostListed], b) != 0 {
			listed = append(listed, b)
		} else {
			listed[count-1].Unlisted++
			listed[count-1].Commitments += b.Commitments
		}
	}
	return listed
}

// troubles takes out of failing the destinations that are held back, which says more.
func (p *Pool) troubles(failing map[*destination]*tesselv1.Breaker, now time.Duration) (found []*tesselv1.Breaker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	cancels := false
	for _, d := range append(slices.Collect(maps.Values(p.named)), p.unnamed) {
		overlong := d.overlong(now)
		if overlong != nil {
			found = append(found, overlong)
		}
		if held := d.heldBack(now); held != nil {
			found = append(found, held)
			delete(failing, d)
		} else if d.queue.Len() > 0 && now-d.queue.First().queuedAt >= slowAfter && !p.checks && overlong == nil {
			found = append(found, d.trouble(tesselv1.Breaker_SLOW, d.slowness(), d.queue.First().queuedAt))
		}
		if now < d.cancels.until {
			found, cancels = append(found, d.cancels.shown.CloneVT()), true
		}
	}
	if now < p.cancels.until && !cancels {
		found = append(found, p.cancels.shown.CloneVT())
	}
	return found
}

// heldBack is nil for a breaker whose probe nothing wants, and for a tractor's brief wait, which may be how it keeps time.
func (d *destination) heldBack(now time.Duration) *tesselv1.Breaker {
	if b := &d.breaker; b.open && (now < b.probeAt || d.queue.Len()+d.offered > 0) {
		held := d.trouble(tesselv1.Breaker_HELD_BACK, b.reason, b.since)
		held.FailedProbes = uint32(b.failedProbes)
		return held
	}
	if h := &d.hold; now < h.until && (!d.pool.executor.OnBoard || h.until-h.since >= shownAfter) {
		return d.trouble(tesselv1.Breaker_HELD_BACK, h.reason, h.since)
	}
	return nil
}

// slowness names the bound that makes them wait.
func (d *destination) slowness() string {
	p, bound := d.pool, "Its calls are slow, so it gets few at once; if it can take more, raise its min_calls"
	switch {
	case d.running < d.calls() && d.load < p.load:
		bound = fmt.Sprintf("Its destinations share a limit of %d calls at once; if it is a target that can take more, raise its total_calls", p.most)
	case d.limit.calls == d.limit.most:
		bound = "That is its limit; if it can take more, raise its max_calls"
	}
	return fmt.Sprintf("%d calls are under way, and %d subjects wait for their turns. %s", d.running, d.queue.Len(), bound)
}

// overlong names the oldest of the calls that should have ended by now. Nothing else would show one that hangs. A target's time out.
func (d *destination) overlong(now time.Duration) *tesselv1.Breaker {
	longest, oldest := cmp.Or(d.pool.limits.LongestCall, longestCall), d.crowd.oldest
	if oldest == nil || now-oldest.beganAt < longest || !d.limit.untimed {
		return nil
	}
	reason := fmt.Sprintf("a call has not ended after %v. If it hangs, give it a timeout, and restart its host. If that is sound, raise the action's LongestCall", longest)
	b := d.trouble(tesselv1.Breaker_SLOW, reason, oldest.beganAt)
	b.Subject, b.Commitment = oldest.subject, oldest.commitment
	for c := oldest; c != nil && now-c.beganAt >= longest; c = c.newer {
		b.Commitments++
	}
	if !oldest.logged {
		oldest.logged = true
		d.log().Warn("a call has not ended", "subject", b.Subject, "commitment", b.Commitment, "after", longest)
	}
	return b
}
