package loadgen

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// window is the span over which the worst p99 is taken. The last one takes in any remainder.
const window = 5 * time.Second

// tally collects the waits of one generator's requests.
type tally struct {
	mu sync.Mutex
	// windows holds waits in microseconds, by intended send time.
	windows []*hdrhistogram.Histogram
	// starts holds the waits until actions started.
	starts  *hdrhistogram.Histogram
	longest time.Duration
	away    time.Duration
	// saved counts the events acknowledged in the measured time, whenever they were sent.
	saved int64
	// refused and late count the same for a load with patience.
	refused, late int64
}

// Two digits keep a quantile within 1% of the truth, and never under it.
func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxDuration.Microseconds(), 2)
}

// add records a wait. That of a failed request counts too.
func (t *tally) add(l *Load, intended, answered time.Duration, saved bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if saved && answered >= l.start && answered < l.end {
		t.saved++
	}
	if fault := time.Duration(l.faultAt.Load()); fault != 0 {
		t.away = max(t.away, answered-max(intended, fault))
	}
	if intended < l.start || intended >= l.end {
		return
	}
	wait := answered - intended
	t.longest = max(t.longest, wait)
	i := min((intended-l.start)/window, max(0, l.Duration/window-1))
	_ = t.window(int(i)).RecordValue(min(wait, maxDuration).Microseconds()) // It is in range.
}

// addUnserved counts a request that was refused or late. Its wait would only show the load's patience.
func (t *tally) addUnserved(l *Load, answered time.Duration, answer Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case answered < l.start || answered >= l.end:
	case answer.Refused:
		t.refused++
	default:
		t.late++
	}
}

// addStart records when an action started, by the wall clock of the machine that ran it.
func (t *tally) addStart(l *Load, intended, started time.Duration) {
	if intended < l.start || intended >= l.end {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.starts == nil {
		t.starts = newHistogram()
	}
	_ = t.starts.RecordValue(min(max(started-intended, 0), maxDuration).Microseconds()) // It is in range.
}

func (t *tally) window(i int) *hdrhistogram.Histogram {
	for len(t.windows) <= i {
		t.windows = append(t.windows, newHistogram())
	}
	return t.windows[i]
}

func (l *Load) figures(generators []*generator) Figures {
	f := Figures{Shape: l.Shape, Errors: l.ledger.errors, Wrong: l.ledger.wrong, Problems: l.ledger.problems, Faulted: l.faultAt.Load() != 0}
	for i := range l.ledger.accounts {
		f.Stored += int64(l.ledger.accounts[i].saved)
	}
	all := tally{starts: newHistogram()}
	for _, g := range generators {
		f.Saved, f.Refused, f.Late = f.Saved+g.tally.saved, f.Refused+g.tally.refused, f.Late+g.tally.late
		f.Max, f.Away, f.Lag = max(f.Max, g.tally.longest), max(f.Away, g.tally.away), max(f.Lag, g.lag)
		if g.tally.starts != nil {
			all.starts.Merge(g.tally.starts)
		}
		for i, waits := range g.tally.windows {
			all.window(i).Merge(waits)
		}
	}
	quantile := func(waits *hdrhistogram.Histogram, percent float64) time.Duration {
		return min(f.Max, time.Duration(waits.ValueAtPercentile(percent))*time.Microsecond)
	}
	whole := newHistogram()
	for i, waits := range all.windows {
		whole.Merge(waits)
		f.Windows = append(f.Windows, Window{
			Start: l.origin.Add(l.start + time.Duration(i)*window), Requests: waits.TotalCount(),
			P50: quantile(waits, 50), P99: quantile(waits, 99), P999: quantile(waits, 99.9), Max: quantile(waits, 100),
		})
		f.WorstP99 = max(f.WorstP99, quantile(waits, 99))
	}
	f.P50, f.P99, f.P999 = quantile(whole, 50), quantile(whole, 99), quantile(whole, 99.9)
	f.StartP50, f.StartP99, f.StartMax, f.Doubts = quantile(all.starts, 50), quantile(all.starts, 99), quantile(all.starts, 100), l.doubts.Load()
	return f
}
