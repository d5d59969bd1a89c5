package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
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
	if len(values) == 0 || math.IsNaN(values[0]) || values[0] == values[len(values)-1] {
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
