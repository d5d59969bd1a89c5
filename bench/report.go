package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// Tessel must save this many times the best peer's rate, with waits this many times shorter.
const (
	rateTarget = 3
	waitTarget = 2
)

// values lists a figure's good runs in order. An overloaded run counts as infinite.
func (all results) values(system string, m measure) (values []float64) {
	for _, r := range all {
		switch {
		case r.System != system || r.Test != m.test || r.Failure != "":
		case r.Overloaded:
			values = append(values, math.Inf(1))
		default:
			values = append(values, m.of(r))
		}
	}
	slices.Sort(values)
	return values
}

func median(sorted []float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

func number(v float64) string {
	switch {
	case math.IsNaN(v):
		return "-"
	case math.IsInf(v, 0):
		return "over"
	case v >= 10:
		return fmt.Sprintf("%.0f", v)
	case v >= 1:
		return fmt.Sprintf("%.1f", v)
	}
	return fmt.Sprintf("%.2f", v)
}

func cell(values []float64) string {
	if len(values) == 0 || values[0] == values[len(values)-1] {
		return number(median(values))
	}
	return fmt.Sprintf("%s (%s-%s)", number(median(values)), number(values[0]), number(values[len(values)-1]))
}

func (all results) table(t terms) string {
	systems := slices.DeleteFunc(slices.Clone(allSystems), func(name string) bool {
		return !slices.ContainsFunc(all, func(r result) bool { return r.System == name })
	})
	var text strings.Builder
	fmt.Fprintf(&text, "Median (range) of %d runs in all. %d subjects, 3 servers of %d cores; CPU and bytes add up all three.\n", len(all), t.Subjects, t.Cores)
	fmt.Fprintf(&text, "Peak held %v (peers %v). Waits at %d/s for %v; over = above its peak. Faults at %d/s.\n", t.Peak, t.PeerPeak, t.Rate, t.Waits, t.FaultRate)
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "\t"+strings.Join(systems, "\t"))
	for _, m := range measures {
		if !slices.ContainsFunc(all, func(r result) bool { return r.Test == m.test }) {
			continue
		}
		row := []string{m.test + " " + m.name}
		for _, system := range systems {
			if isPostgres(system) && (m.test == killTest || m.test == freezeTest) {
				row = append(row, "no failover")
			} else {
				row = append(row, cell(all.values(system, m)))
			}
		}
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	_ = columns.Flush() // A Builder cannot fail.
	return text.String()
}

// best finds the peer with the highest median, or the lowest if sign is -1.
func (all results) best(m measure, sign float64) (name string, value float64) {
	name, value = "no peer", math.NaN()
	for _, system := range allSystems {
		v := median(all.values(system, m))
		if system != tessel && !math.IsNaN(v) && !math.IsInf(v, 0) && (math.IsNaN(value) || sign*v > sign*value) {
			name, value = system, v
		}
	}
	return name, value
}

// verdict is the line of ratios. Above 1, Tessel is ahead.
func (all results) verdict(t terms) (line string, met bool) {
	fastest, peerRate := all.best(peakRate, 1)
	quickest, peerWait := all.best(worstP99, -1)
	rates, waits := median(all.values(tessel, peakRate))/peerRate, peerWait/median(all.values(tessel, worstP99))
	word := "missed"
	if gap := all.gap(t); gap != "" {
		word = "not shown, as " + gap
	} else if met = rates >= rateTarget && waits >= waitTarget; met {
		word = "met"
	}
	ratio := func(v float64) string {
		if math.IsNaN(v) {
			return "-"
		}
		return fmt.Sprintf("%.2f", math.Floor(v*100)/100) // A miss must not round up to the target.
	}
	return fmt.Sprintf("peak_ratio=%s (to %s, needs %d) wait_ratio=%s (to %s, needs %d): targets %s",
		ratio(rates), fastest, rateTarget, ratio(waits), quickest, waitTarget, word), met
}

// gap says why these runs cannot show that the targets are met, if so.
func (all results) gap(t terms) string {
	switch {
	case all.failures() > 0:
		return fmt.Sprintf("%d of the runs failed", all.failures())
	case t.Cores != targetCores || t.Subjects < targetSubjects || t.Rate != targetRate:
		return "the cores, subjects or rate are not theirs"
	case t.Peak < targetHold:
		return fmt.Sprintf("the peak was held for under %v", targetHold)
	}
	for _, system := range usualSystems {
		if len(all.values(system, peakRate)) == 0 || len(all.values(system, worstP99)) == 0 {
			return system + " was not fully measured"
		}
	}
	return ""
}
