// Package report presents a checked run: as an exit code, a one-line verdict,
// JSON and a web page.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/checker"
)

// The exit codes of a run.
const (
	ExitPassed = 0
	// ExitMissed means that every promise held, but an expectation did not.
	ExitMissed = 1
	ExitBroken = 2
	// ExitNoRun is for a bad file, a run that could not be made, or an incomplete record.
	ExitNoRun = 3
)

// version is the format of the JSON report.
const version = 1

// behind is the p99 of generator lag from which a verdict mentions it.
const behind = checker.Span(10 * time.Millisecond)

// ExitCode gives the worst that a result shows. A breach stands even in an incomplete record.
func ExitCode(r *checker.Result) int {
	switch {
	case len(r.Broken()) > 0:
		return ExitBroken
	case len(r.Incomplete) > 0:
		return ExitNoRun
	case len(r.Missed()) > 0:
		return ExitMissed
	}
	return ExitPassed
}

// Verdict sums a result up in one line, which starts with PASSED, MISSED, BROKEN or INCOMPLETE.
func Verdict(r *checker.Result) string {
	line := outcome(r)
	if empty := r.Unmeasured(); len(empty) > 0 {
		line += fmt.Sprintf("; %d of the expectations had NOTHING TO MEASURE, first line %d: %s of %s", len(empty), empty[0].Line, empty[0].Figure, empty[0].Of)
	}
	if len(r.Unfinished) > 0 {
		line += fmt.Sprintf("; %d of the faults were UNFINISHED, first %s", len(r.Unfinished), r.Unfinished[0])
	}
	if lag := r.Figures.GeneratorLag; lag.P99 >= behind {
		line += fmt.Sprintf("; the load generator fell behind (p99 %v, at most %v), and the waits include that", lag.P99, lag.Max)
	}
	return strings.Join(strings.Fields(line), " ")
}

func outcome(r *checker.Result) string {
	switch ExitCode(r) {
	case ExitBroken:
		var names []string
		for _, v := range r.Broken() {
			names = append(names, string(v.Promise))
		}
		first := r.Broken()[0].Shortest
		return fmt.Sprintf("BROKEN: %s: %s (%s)", strings.Join(names, ", "), first.Summary, first.Subject)
	case ExitNoRun:
		return "INCOMPLETE: " + strings.Join(r.Incomplete, "; ")
	case ExitMissed:
		e := r.Missed()[0]
		return fmt.Sprintf("MISSED: every promise held, but %d of %d expectations did not; line %d: %s of %s is %s, against %s",
			len(r.Missed()), len(r.Expectations), e.Line, e.Figure, e.Of, e.Measured, e.Limit)
	}
	f, fates := r.Figures, r.Figures.Fates()
	if fates != "" {
		fates = " (" + fates + ")"
	}
	return fmt.Sprintf("PASSED: every promise held, and %d of %[1]d expectations; %d of %d steps saved%s, %.0f events/s, p99 wait %v",
		len(r.Expectations), f.SavedSteps, f.Steps, fates, f.EventsPerSecond, f.Waits.P99)
}

// WriteJSON writes the full report.
func WriteJSON(w io.Writer, r *checker.Result) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(struct {
		Version  int    `json:"version"`
		Verdict  string `json:"verdict"`
		ExitCode int    `json:"exit_code"`
		*checker.Result
	}{version, Verdict(r), ExitCode(r), r})
}
