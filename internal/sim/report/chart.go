package report

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/checker"
)

// The plot's size, in the units of page.html's viewBox.
const (
	plotWidth  = 880
	plotHeight = 200
	// labelRoom is the width that a fault's label needs.
	labelRoom = 56
)

type chart struct {
	Title  string
	Lines  []line
	XTicks []tick
	YTicks []tick
	Bands  []band
}

// line is one series. Its name is also its class in the style sheet.
type line struct{ Name, Path string }

type tick struct {
	At    float64
	Label string
}

// band marks a fault.
type band struct {
	X, Width   float64
	Label, Tip string
}

// charts draws waits and throughput over the timeline.
func charts(r *checker.Result) []chart {
	if len(r.Timeline) == 0 {
		return nil
	}
	all := []chart{waitChart(r), throughputChart(r)}
	for i := range all {
		all[i].XTicks, all[i].Bands = timeTicks(r), bands(r)
	}
	return all
}

func x(r *checker.Result, at checker.Span) float64 {
	return math.Round(10*plotWidth*min(max(float64(at)/float64(r.Duration), 0), 1)) / 10
}

// plot joins the intervals' heights, from 0 to 1, and leaves a gap where height gives none.
func plot(r *checker.Result, name string, height func(checker.Interval) (float64, bool)) line {
	var path strings.Builder
	joined := false
	for _, in := range r.Timeline {
		h, ok := height(in)
		if ok {
			pen := "M"
			if joined {
				pen = "L"
			}
			fmt.Fprintf(&path, "%s%.1f %.1fH%.1f", pen, x(r, in.From), plotHeight*(1-h), x(r, in.To))
		}
		joined = ok
	}
	return line{name, path.String()}
}

// waitChart has a logarithmic scale. Steps that were never saved are drawn a decade above the rest.
func waitChart(r *checker.Result) chart {
	const floor = 100 * time.Microsecond
	decade := func(s checker.Span) float64 { return math.Log10(max(float64(s)/float64(floor), 1)) }
	top, forever := 2.0, false
	for _, in := range r.Timeline {
		for _, wait := range []checker.Span{in.Waits.P50, in.Waits.P99, in.Waits.Max} {
			if wait == checker.Forever {
				forever = true
			} else {
				top = max(top, math.Ceil(decade(wait)))
			}
		}
	}
	c, decades := chart{Title: "Waits, by when the step was meant to be sent"}, top
	if forever {
		top++
		c.YTicks = append(c.YTicks, tick{0, "never saved"})
	}
	for d := 0.0; d <= decades; d++ {
		c.YTicks = append(c.YTicks, tick{plotHeight * (1 - d/top), checker.Span(float64(floor) * math.Pow(10, d)).String()})
	}
	add := func(name string, pick func(checker.Spread) checker.Span) {
		c.Lines = append(c.Lines, plot(r, name, func(in checker.Interval) (float64, bool) {
			return min(decade(pick(in.Waits))/top, 1), in.Waits.Count > 0
		}))
	}
	add("max", func(s checker.Spread) checker.Span { return s.Max })
	add("p99", func(s checker.Spread) checker.Span { return s.P99 })
	add("p50", func(s checker.Spread) checker.Span { return s.P50 })
	return c
}

func throughputChart(r *checker.Result) chart {
	most := 1.0
	for _, in := range r.Timeline {
		most = max(most, in.Offered, in.Saved)
	}
	step := roundStep(most / 4)
	top := step * math.Ceil(most/step)
	c := chart{Title: "Events a second", Lines: []line{
		plot(r, "offered", func(in checker.Interval) (float64, bool) { return in.Offered / top, true }),
		plot(r, "saved", func(in checker.Interval) (float64, bool) { return in.Saved / top, true }),
	}}
	for v := 0.0; v <= top; v += step {
		c.YTicks = append(c.YTicks, tick{plotHeight * (1 - v/top), grouped(v)})
	}
	return c
}

// roundStep is the first of 1, 2, 5, 10, 20 and so on that is at least least.
func roundStep(least float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if step >= least {
				return step
			}
		}
	}
}

func timeTicks(r *checker.Result) (ticks []tick) {
	seconds := time.Duration(r.Duration).Seconds()
	for at := 0.0; at <= seconds; at += roundStep(seconds / 12) {
		ticks = append(ticks, tick{x(r, checker.Span(at*float64(time.Second))), grouped(at) + "s"})
	}
	return ticks
}

func bands(r *checker.Result) (all []band) {
	free := 0.0
	for _, f := range r.Faults {
		b := band{X: x(r, f.At), Width: max(x(r, f.Until)-x(r, f.At), 1), Tip: fmt.Sprintf("%s %s, %v to %v", f.Verb, targets(f.Targets), f.At, f.Until)}
		if b.X >= free {
			b.Label, free = f.Verb, b.X+labelRoom
		}
		all = append(all, b)
	}
	return all
}
