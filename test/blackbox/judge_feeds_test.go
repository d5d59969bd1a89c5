//go:build long && linux

package blackbox

import (
	"slices"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

func (f *feed) covers(subject string) bool {
	return siteOf(subject) == f.Site && (len(f.Kinds) == 0 || slices.Contains(f.Kinds, kindOf(subject)))
}

func (j *judgement) feeds() {
	for _, f := range j.Feeds {
		if !j.holds(f.Refusal == "" && len(f.Pages) > 0 && f.Pages[len(f.Pages)-1].CaughtUp, "a feed can resume", "%s: %s", f.Site, f.Refusal) {
			continue
		}
		reached := j.startOf(f)
		for _, page := range f.Pages {
			for _, e := range page.Entries {
				j.holds(f.covers(e.Subject) && e.Position == reached[e.Subject]+1, "a feed has no gap or repeat", "%+v after %d", e, reached[e.Subject])
				j.holds(j.isSaved(e), "a feed gives only what is saved", "%+v against %v", e, j.at(e.Subject, e.Position))
				reached[e.Subject] = e.Position
			}
			for subject, h := range j.horizons {
				if page.CaughtUp && f.covers(subject) {
					known := h.before(page.Start)
					j.holds(reached[subject] >= known, "a feed that has caught up lacks nothing", "%s at %d of %d, in %+v", subject, reached[subject], known, page.span)
				}
			}
		}
	}
}

func (j *judgement) isSaved(e fed) bool {
	saved := j.at(e.Subject, e.Position)
	return saved != nil && e == fedOf(e.Subject, saved.Entry, saved.Hash)
}

// startOf gives the position in each journal after which a feed began.
func (j *judgement) startOf(f *feed) map[string]uint64 {
	start := map[string]uint64{}
	if !f.FromNow {
		return start
	}
	for subject, end := range j.Endings {
		start[subject] = uint64(len(end.Journal))
	}
	for _, page := range f.Pages {
		for _, e := range page.Entries {
			start[e.Subject] = min(start[e.Subject], e.Position-1)
		}
	}
	first := f.Pages[0]
	for subject, position := range start {
		if f.covers(subject) {
			j.holds(position >= j.horizons[subject].before(first.Start) && !j.sentAfter(subject, position, first.End),
				"a feed from now starts now", "%s after %d, in %+v", subject, position, first.span)
		}
	}
	return start
}

// sentAfter reports whether any step up to a position is that of a request which was first sent after a moment.
func (j *judgement) sentAfter(subject string, position uint64, t time.Duration) bool {
	journal := j.Endings[subject].Journal
	return slices.ContainsFunc(journal[:min(position, uint64(len(journal)))], func(e *pb.JournalEntry) bool {
		tries := j.attempts[tagOf(e.Entry)]
		return len(tries) > 0 && tries[0].Start > t
	})
}
