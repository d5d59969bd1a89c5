package loadgen

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// behindAfter is the lag from which the generator counts as having fallen behind.
const behindAfter = 50 * time.Millisecond

// Figures is the result of a run.
type Figures struct {
	Shape Shape
	// Saved counts the events acknowledged in the measured time.
	Saved                         int64
	P50, P99, P999, WorstP99, Max time.Duration
	// Windows holds the waits of each 5 s of the measured time.
	Windows []Window
	// Stored counts all acknowledged events, with those of creation and warm-up.
	Stored int64
	// Errors counts requests and reads that failed, and Wrong answers that broke a promise.
	Errors, Wrong int64
	// Problems puts the first few of each in words.
	Problems []string
	// Lag is the most by which an open loop sent a request late. The waits include it.
	Lag time.Duration
	// Away is the longest wait after a fault, if there was one.
	Away    time.Duration
	Faulted bool
	// With an action: the waits until it started, and how many commitments a fault left in doubt. The other figures leave those out.
	StartP50, StartP99, StartMax time.Duration
	Doubts                       int64
	// With patience: the requests that were refused in the measured time, and those that ran out of time. The waits leave both out.
	Refused, Late int64
	// Afterwards is how long a few more commitments took, once the load had ended.
	Afterwards time.Duration
	// Cost is nil unless the servers could be measured.
	Cost *Cost
}

// Window is the waits of the requests that were due in one stretch of the measured time.
type Window struct {
	Start          time.Time
	Requests       int64
	P50, P99, P999 time.Duration
	Max            time.Duration
}

// String gives the start by the wall clock, so that a window can be found in the servers' logs and metrics.
func (w Window) String() string {
	return fmt.Sprintf("window=%s requests=%d p50_ms=%.3f p99_ms=%.3f p999_ms=%.3f max_ms=%.3f",
		w.Start.UTC().Format(time.RFC3339), w.Requests, w.P50.Seconds()*1e3, w.P99.Seconds()*1e3, w.P999.Seconds()*1e3, w.Max.Seconds()*1e3)
}

// Cost is what the servers consumed.
type Cost struct {
	// CPU is for all servers, over the measured time.
	CPU time.Duration
	// PeakMemoryBytes is that of the largest server.
	PeakMemoryBytes int64
	// DiskBytes is for all servers, at the end.
	DiskBytes int64
}

// Behind reports whether the generator failed to keep to its schedule.
func (f Figures) Behind() bool { return f.Lag >= behindAfter }

// Err is nil only if every request was saved and every check passed.
func (f Figures) Err() error {
	if f.Errors == 0 && f.Wrong == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers and %d errors, among them:\n%s", f.Wrong, f.Errors, strings.Join(f.Problems, "\n"))
}

// String is the line of figures. Scripts compare it across versions, so a key
// never moves, goes or changes its meaning; a new one joins at the end.
func (f Figures) String() string {
	var line []string
	put := func(key string, applies bool, format string, value any) {
		if !applies {
			format, value = "%s", "-"
		}
		line = append(line, key+"="+fmt.Sprintf(format, value))
	}
	wait := func(key string, applies bool, span time.Duration) { put(key, applies, "%.3f", span.Seconds()*1e3) }
	s, open, cost := f.Shape, f.Shape.Rate > 0, cmp.Or(f.Cost, &Cost{})

	put("offered", open, "%d", s.Rate)
	put("concurrency", !open, "%d", s.Concurrency)
	put("subjects", true, "%d", s.Subjects)
	put("size", true, "%d", s.Size)
	put("skew", true, "%g", s.Skew)
	put("seconds", true, "%g", s.Duration.Seconds())
	put("saved", true, "%d", f.Saved)
	put("rate", true, "%.0f", float64(f.Saved)/s.Duration.Seconds())
	wait("p50_ms", true, f.P50)
	wait("p99_ms", true, f.P99)
	wait("p999_ms", true, f.P999)
	wait("worst_p99_ms", true, f.WorstP99)
	wait("max_ms", true, f.Max)
	put("errors", true, "%d", f.Errors)
	put("wrong", true, "%d", f.Wrong)
	wait("lag_ms", open, f.Lag)
	put("behind", open, "%t", f.Behind())
	wait("away_ms", f.Faulted, f.Away)
	put("cpu_us_per_event", f.Cost != nil && f.Saved > 0, "%.2f", cost.CPU.Seconds()*1e6/float64(f.Saved))
	put("peak_memory_bytes", f.Cost != nil, "%d", cost.PeakMemoryBytes)
	put("disk_bytes", f.Cost != nil, "%d", cost.DiskBytes)
	if s.Action != NoAction {
		put("action", true, "%s", s.Action)
		put("keys", true, "%t", s.Keys)
		wait("start_p50_ms", true, f.StartP50)
		wait("start_p99_ms", true, f.StartP99)
		wait("start_max_ms", true, f.StartMax)
		put("in_doubt", true, "%d", f.Doubts)
	}
	if s.Patience > 0 {
		put("refused", true, "%d", f.Refused)
		put("late", true, "%d", f.Late)
		wait("afterwards_ms", s.Action != NoAction, f.Afterwards)
	}
	return strings.Join(line, " ")
}
