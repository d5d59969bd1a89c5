package checker

import (
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

func between(from, to record.Time) Span {
	if to == never {
		return Forever
	}
	return Span(max(to-from, 0))
}

// stillborn reports whether a step died with its tractor, before it was recorded.
// It counts in no figure, like the steps that were skipped while the tractor was dead.
func (st *step) stillborn() bool {
	return st.is(onboard) && st.is(orphaned) && !st.is(heard|rejected) && st.entry == 0
}

// wait is how long a step took to be acknowledged. One that was recorded
// offline has none, and one that an outage overtook waits only until then.
func (s *subject) wait(st *step) (wait Span, ok bool) {
	end := st.acked
	if st.is(onboard) {
		for _, outage := range s.outages {
			if outage.At <= st.meant && st.meant < outage.until {
				return 0, false
			}
			if outage.At > st.meant {
				end = min(end, outage.At)
			}
		}
	}
	return between(st.meant, end), !st.stillborn()
}

// firstAnswer is how long a step waited for any answer. A caller on board
// does not wait while its own process is frozen or dead.
func (s *subject) firstAnswer(st *step) Span {
	end := st.answered
	if st.is(onboard) {
		for _, f := range s.faults {
			if (f.Verb == "pause" || f.Verb == "kill") && f.until > st.meant && slices.Contains(s.outages, f) {
				end = min(end, f.At)
			}
		}
	}
	return between(st.meant, end)
}

// syncTime is how long after its tractor last came back a provisional step was saved or rejected.
func (s *subject) syncTime(id record.StepID, st *step) (took Span, ok bool) {
	if !st.is(provisional) || len(s.outages) == 0 {
		return 0, false
	}
	back := s.outages[0].until
	for _, outage := range s.outages {
		back = max(back, outage.until)
	}
	end := st.acked
	for a := range s.answers(id, st) {
		if a.Status == record.Rejected {
			end = min(end, a.At)
		}
	}
	return between(back, end), st.meant <= back && (end != never || !s.lostDisk(st))
}

// lags gives, for each reader that was caught up when the step was
// acknowledged, how much later it was given the step, or stopped without it.
func (s *subject) lags(st *step) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for _, r := range s.readers {
			for _, in := range r.caughtUp {
				if st.entry != 0 && uint64(st.entry) >= r.first && in.from <= st.acked && st.acked <= in.to &&
					!yield(between(st.acked, min(r.gotAt(uint64(st.entry)), in.to))) {
					return
				}
			}
		}
	}
}

// away is the time from a fault until the subject saved again. A subject shows
// this only when it is asked. So if it was idle for longer than its first step
// then waited, only that wait counts.
func (s *subject) away(f *fault) (away Span, ok bool) {
	asked, saved, stuck := never, never, f.At
	for _, st := range s.steps() {
		switch {
		case st.stillborn():
		case st.meant >= f.At:
			asked, saved = min(asked, st.meant), min(saved, st.acked)
		case st.acked != never:
			stuck = max(stuck, st.acked)
		}
	}
	if stuck > f.At {
		away, ok = between(f.At, min(stuck, saved)), true
	}
	if asked > f.until {
		return away, ok
	}
	if waited := between(asked, saved); waited < between(f.At, asked) {
		return max(away, waited), true
	}
	return between(f.At, saved), true
}
