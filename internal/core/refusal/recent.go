package refusal

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// recentFor is how long a subject is listed after it was last wanted. One with work pending is wanted every few seconds.
	recentFor = 30 * time.Second
	maxRecent = 1000
)

// Recent lists the subjects that were lately wanted and could not run, for status. Its times are uptimes.
type Recent struct {
	mu       sync.Mutex
	subjects map[string]noted
}

type noted struct {
	why string
	at  time.Duration
}

// Note lists a subject, or renews it.
func (r *Recent) Note(subject, why string, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.subjects == nil {
		r.subjects = map[string]noted{}
	}
	if _, listed := r.subjects[subject]; listed || len(r.subjects) < maxRecent {
		r.subjects[subject] = noted{why, now}
	}
}

// Forget takes a subject off the list, if it is there.
func (r *Recent) Forget(subject string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.subjects, subject)
}

// Reasons is by subject.
func (r *Recent) Reasons(now time.Duration) map[string]string {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.subjects, func(_ string, n noted) bool { return now-n.at > recentFor })
	reasons := make(map[string]string, len(r.subjects))
	for subject, n := range r.subjects {
		reasons[subject] = n.why
	}
	return reasons
}

// Summary gives the same example each time, since a new one is news to the whole site.
func (r *Recent) Summary(now time.Duration) (count uint64, example string) {
	reasons := r.Reasons(now)
	if len(reasons) == 0 {
		return 0, ""
	}
	first := slices.Min(slices.Collect(maps.Keys(reasons)))
	return uint64(len(reasons)), fmt.Sprintf("%s: %.200s", first, reasons[first])
}
