package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

// slot is how finely a timeline keeps the times at which requests were due.
const slot = 10 * time.Millisecond

// timeline keeps the longest wait of the requests that were due in each slot, by the server that they were given to.
type timeline struct {
	mu      sync.Mutex
	longest map[string]map[int64]time.Duration
}

func slotOf(t time.Time) int64 { return t.UnixNano() / int64(slot) }

func (t *timeline) add(via string, due, answered time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.longest == nil {
		t.longest = map[string]map[int64]time.Duration{}
	}
	if t.longest[via] == nil {
		t.longest[via] = map[int64]time.Duration{}
	}
	t.longest[via][slotOf(due)] = max(t.longest[via][slotOf(due)], answered.Sub(due))
}

// away is the longest wait that a fault is charged with. A caller that chose the victim itself waits for its own timeout, so it is left out.
func (t *timeline) away(f fault) time.Duration { return t.between(f, -prelude, aftermath) }

func (t *timeline) between(f fault, from, to time.Duration) (longest time.Duration) {
	for via, slots := range t.longest {
		for s := slotOf(f.at.Add(from)); s < slotOf(f.at.Add(to)) && !slices.Contains(f.victims, via); s++ {
			longest = max(longest, slots[s])
		}
	}
	return longest
}

// report prints a line for each fault and each load, and then the median and the worst of each figure.
func report(out io.Writer, faults []fault, callers []*caller, actions *timeline, doubts int) {
	names, lines := []string{"action"}, []*timeline{actions}
	for _, c := range callers {
		names, lines = append(names, c.name), append(lines, &c.waits)
	}
	columns := make([][]time.Duration, len(lines))
	for _, f := range faults {
		fmt.Fprintf(out, "fault at=%s victim=%s led=%d", f.at.UTC().Format("15:04:05.000"), strings.Join(f.victims, ","), f.led)
		for i, line := range lines {
			away := line.away(f)
			fmt.Fprintf(out, " %s_ms=%d", names[i], away.Milliseconds())
			// The loss of a server that led nothing would flatter the figures.
			if f.led > 0 && away > 0 {
				columns[i] = append(columns[i], away)
			}
		}
		// The course of the main load's longest wait tells a slow takeover from survivors that cannot keep up.
		var course []int64
		for at := -2 * prelude; at < aftermath; at += prelude {
			course = append(course, callers[0].waits.between(f, at, at+prelude).Milliseconds())
		}
		fmt.Fprintln(out, " course_ms="+strings.ReplaceAll(fmt.Sprint(course), " ", ","))
	}
	for _, window := range callers[0].figures.Windows {
		fmt.Fprintln(out, window)
	}
	for _, c := range callers {
		f := c.figures
		fmt.Fprintf(out, "load %s saved=%d p50_ms=%.1f p99_ms=%.1f max_ms=%d lag_ms=%d errors=%d wrong=%d\n",
			c.name, f.Stored, f.P50.Seconds()*1e3, f.P99.Seconds()*1e3, f.Max.Milliseconds(), f.Lag.Milliseconds(), f.Errors, f.Wrong)
	}
	fmt.Fprintf(out, "never started and in doubt: %d\n", doubts)
	for i, waits := range columns {
		summarize(out, names[i], waits)
	}
}

// calmWait is the longest wait of a load that is calm.
const calmWait = 100 * time.Millisecond

// calmAfter says how long after a time the last slow request was answered, of those that were due within a span of it.
func (t *timeline) calmAfter(from time.Time, span time.Duration) (took time.Duration) {
	for _, slots := range t.longest {
		for due := -prelude; due < span; due += slot {
			if wait := slots[slotOf(from.Add(due))]; wait > calmWait {
				took = max(took, due+wait)
			}
		}
	}
	return took
}

// reportCalm is for a site that came back whole at some times, and then stayed up for a while.
func reportCalm(out io.Writer, returns []time.Time, up time.Duration, waits *timeline) {
	var took []time.Duration
	for _, at := range returns {
		took = append(took, waits.calmAfter(at, up-2*calmWait))
	}
	summarize(out, "calm", took)
}

func summarize(out io.Writer, name string, waits []time.Duration) {
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Fprintf(out, "%s faults=%d median_ms=%d p90_ms=%d worst_ms=%d\n", name, len(waits),
			waits[len(waits)/2].Milliseconds(), waits[(len(waits)*9-1)/10].Milliseconds(), slices.Max(waits).Milliseconds())
	}
}
