package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/report"
	"github.com/tessel-freight/tessel/internal/sim/runner"
)

// reportFlags are for the commands that judge a record.
type reportFlags struct {
	json bool
	html string
}

func (f *reportFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.json, "json", false, "print the full report as JSON, and the verdict on standard error")
	cmd.Flags().StringVar(&f.html, "html", "", "write the report as a web page to this `file`")
}

func checkCommand() *cobra.Command {
	var f reportFlags
	cmd := &cobra.Command{
		Use: "check RECORD", Short: "Judge the record of a run, with the exit codes of run", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.judge(cmd, record.Dir(args[0]), runner.Outcome{})
		},
	}
	f.add(cmd)
	return cmd
}

func (f *reportFlags) judge(cmd *cobra.Command, evidence *record.Record, outcome runner.Outcome) error {
	result, err := checkUnlessStopped(cmd.Context(), evidence)
	if err != nil {
		return err
	}
	words := cmd.OutOrStdout()
	if f.json {
		if err := writeJSON(words, result, outcome); err != nil {
			return err
		}
		words = cmd.ErrOrStderr()
	}
	summarise(words, result, outcome)
	if f.html != "" {
		var page bytes.Buffer
		if err = report.WriteHTML(&page, result); err == nil {
			err = os.WriteFile(f.html, page.Bytes(), 0o644)
		}
	}
	fmt.Fprintln(words, report.Verdict(result))
	if code := report.ExitCode(result); code != report.ExitPassed {
		return verdictCode(code)
	}
	return err
}

// checkUnlessStopped leaves the check running if ctx ends, since the process is then about to.
func checkUnlessStopped(ctx context.Context, evidence *record.Record) (*checker.Result, error) {
	var result *checker.Result
	checked := make(chan error, 1)
	go func() {
		var err error
		result, err = checker.Check(evidence)
		checked <- err
	}()
	select {
	case err := <-checked:
		return result, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// writeJSON adds the outcome's members to the report's.
func writeJSON(w io.Writer, result *checker.Result, outcome runner.Outcome) error {
	var judged bytes.Buffer
	if err := report.WriteJSON(&judged, result); err != nil {
		return err
	}
	observed, err := json.Marshal(outcome)
	if err != nil {
		return err
	}
	members := map[string]json.RawMessage{}
	for _, object := range [][]byte{judged.Bytes(), observed} {
		if err := json.Unmarshal(object, &members); err != nil {
			return err
		}
	}
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(members)
}

func summarise(w io.Writer, result *checker.Result, outcome runner.Outcome) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	f := result.Figures
	line("saved", "%d of %d steps, %.0f events/s; %d commitments, %d unsettled", f.SavedSteps, f.Steps, f.EventsPerSecond, f.Commitments, f.Unsettled)
	line("owed", "%v", f.Endings)
	if fates := f.Fates(); fates != "" {
		line("unsaved", "%s", fates)
	}
	line("waits", "p50 %v, p99 %v, p99.9 %v, max %v", f.Waits.P50, f.Waits.P99, f.Waits.P999, f.Waits.Max)
	if f.PeakBytes > 0 {
		line("servers", "%v of CPU an event, peak memory %d MiB, disk flush %v", f.CPUPerEvent, f.PeakBytes>>20, f.DiskFlush)
	}
	if f.Machine != nil {
		line("machine", "%v", f.Machine)
	}
	if f.TractorPeakBytes > 0 {
		line("tractors", "%d provisional events, %d rejected, longest sync %v; peak memory %.1f MiB",
			f.ProvisionalEvents, f.RejectedEvents, f.Sync, float64(f.TractorPeakBytes)/(1<<20))
	}
	if f.Sync > 0 {
		line("synced", "half of the tractors in %v, nine in ten in %v, all in %v", f.HalfSynced, f.MostSynced, f.Sync)
	}
	for _, site := range result.Bystanders {
		if len(result.Faults) > 0 && site.Steps > 0 {
			line(site.Site, "p99 of bystanders %v, in %s", site.P99, site.Window)
			if site.Machine != nil {
				line("", "with %v", site.Machine)
			}
		}
	}
	if outcome.FencedWrites != nil {
		line("fenced", "%d writes of stale incarnations were refused", *outcome.FencedWrites)
	}
	for _, fault := range result.Faults {
		if fault.Away != nil {
			line("fault", "%s %s at %v: %d subjects, time away %v", fault.Verb, strings.Join(fault.Targets, ", "), fault.At, fault.Subjects, *fault.Away)
		}
	}
	for _, e := range result.Expectations {
		line(map[bool]string{true: "met", false: "missed"}[e.Met], "line %d: %s of %s is %s, against %s", e.Line, e.Figure, e.Of, e.Measured, e.Limit)
	}
	for _, warning := range outcome.Warnings {
		line("warning", "%s", warning)
	}
	for _, broken := range result.Broken() {
		line("broken", "%s, %d times: %s (%s)", broken.Promise, broken.Breaches, broken.Shortest.Summary, broken.Shortest.Subject)
		for _, fact := range broken.Shortest.History {
			when := "audit"
			if fact.At != nil {
				when = fact.At.String()
			}
			line("", "%8s  %s", when, fact.Text)
		}
	}
}
