package tesseltest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// tractor is how a subject's tractor stands. The zero value is one that holds its subject, and is heard.
type tractor struct {
	silent bool
	// stocking says that it is taking its releases ahead, which a real one has done before it falls silent.
	stocking bool
	// leaseEnd is set while it is silent.
	leaseEnd time.Time
	// A server runs the subject for good after a takeover, and until the tractor is back after a lapse.
	takenOver, lapsed bool
	// hadReleases says that it lost its subject with some while it was silent, so that a server must wait for its lease.
	hadReleases bool
	// reports are on actions that ended in steps which were rejected.
	reports []*tesselv1.Report
}

func (t tractor) ashore() bool { return t.takenOver || t.lapsed }

// offline reports whether the subject goes on with no link.
func (t tractor) offline() bool { return t.silent && !t.ashore() }

func (t tractor) onItsOwn() bool { return t.offline() || t.stocking }

func (t tractor) hasToReportDone(id string) bool {
	return slices.ContainsFunc(t.reports, func(r *tesselv1.Report) bool {
		return r.Commitment == id && r.GetSettled().GetState() == tesselv1.CommitmentState_FULFILLED
	})
}

func (t tractor) mayStart(c *tesselv1.Commitment, now time.Time) bool {
	if t.ashore() {
		return !c.Promise.OnBoard && (!t.hadReleases || !now.Before(t.leaseEnd))
	}
	return !t.silent || c.Promise.StartsOffline
}

// fleet has each subject's tractor. Only the test's goroutine changes it.
type fleet struct {
	mu       sync.Mutex
	tractors map[string]tractor
}

func (f *fleet) of(subject string) tractor {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tractors[subject]
}

func (f *fleet) change(subject string, change func(*tractor)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tractors[subject]
	change(&t)
	f.tractors[subject] = t
}

// where returns the subjects whose tractors match, in order.
func (f *fleet) where(match func(tractor) bool) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.tractors)), func(subject string) bool { return !match(f.tractors[subject]) })
}
