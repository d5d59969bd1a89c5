package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// keptDir has what the last run left: the output of its failures, their list, and its costs.
	keptDir = "bin/ci"
	// So many failures have their output printed and kept, and so much of the end of each.
	keptFailures, keptBytes = 100, 16 << 20
	// A test that passes gets a line of its own if it takes so long.
	notableTime = 30 * time.Second
)

// A tally counts what ran in one part.
type tally struct {
	jobs, failed, tests, subtests, skipped int
	cpu, held                              time.Duration
}

// A report prints results as they come, and sums them up.
type report struct {
	out      io.Writer
	kept     string
	began    time.Time
	parts    map[string]*tally
	failures []string
	failed   []string // the ids of jobs
	passed   int
	costs    costs
	// ran has each test's best result: a skip counts only if the test ran nowhere else.
	ran map[testID]testResult
}

func newReport(out io.Writer, kept string) (*report, error) {
	r := &report{out: out, kept: kept, began: time.Now(), parts: map[string]*tally{}, costs: costs{}, ran: map[testID]testResult{}}
	return r, errors.Join(os.RemoveAll(kept), os.MkdirAll(kept, 0o755))
}

func (r *report) say(format string, args ...any) {
	fmt.Fprintf(r.out, "[%4.0fs] %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *report) add(ended result) {
	log, err := os.Open(ended.log)
	if err != nil {
		r.fail(ended.id(), err.Error(), ended.repeat)
		return
	}
	defer log.Close()
	tests, excerpt := readOutput(log, ended.pkg)
	if ended.failure == "" && ended.test != "" && len(tests) == 0 {
		ended.failure = "it ran no test"
	}
	t := r.count(ended, tests)
	r.costs.note(ended)
	figures := fmt.Sprintf("%.0fs, %.0fs of CPU, %d MiB", ended.wall.Seconds(), ended.cpu.Seconds(), ended.memory>>20)
	if ended.failure == "" {
		if r.passed++; ended.test == "" || ended.fuzzFor > 0 || ended.wall >= notableTime {
			r.say("ok %s (%s)", ended.id(), figures)
		}
		return
	}
	t.failed++
	r.say("FAILED %s (%s): %s\n\t%s", ended.id(), figures, ended.failure, ended.repeat)
	for _, test := range tests {
		if test.verdict == fail && test.name != ended.test && len(ended.failure) < excerptWidth {
			ended.failure += ", " + test.name
		}
	}
	if len(r.failures) < keptFailures {
		fmt.Fprint(r.out, excerpt)
		ended.failure += "; " + r.keep(log)
	}
	r.fail(ended.id(), ended.failure, ended.repeat)
}

func (r *report) count(ended result, tests []testResult) *tally {
	t := r.parts[ended.part]
	if t == nil {
		t = &tally{}
		r.parts[ended.part] = t
	}
	t.jobs++
	t.cpu += ended.cpu
	t.held += ended.wall * time.Duration(max(ended.cores, 1))
	for _, test := range tests {
		switch {
		case test.verdict == skip:
			t.skipped++
		case strings.Contains(test.name, "/"):
			t.subtests++
		default:
			t.tests++
		}
		if best, seen := r.ran[test.testID]; !seen || best.verdict == skip && (test.verdict != skip || strings.Contains(best.said, "-tags long")) {
			r.ran[test.testID] = test
		}
	}
	return t
}

// keep copies the end of a failure's output, and says where to.
func (r *report) keep(log *os.File) string {
	if _, err := log.Seek(-keptBytes, io.SeekEnd); err != nil {
		_, _ = log.Seek(0, io.SeekStart) // It is shorter.
	}
	text, err := io.ReadAll(log)
	path := filepath.Join(r.kept, fmt.Sprint(len(r.failures)+1, ".log"))
	if err := errors.Join(err, os.WriteFile(path, text, 0o644)); err != nil {
		return "its output is lost: " + err.Error()
	}
	return "its output is in " + path
}

func (r *report) fail(id, why, repeat string) {
	r.failed = append(r.failed, id)
	r.failures = append(r.failures, fmt.Sprintf("FAILED %s: %s\n\t%s", id, why, repeat))
}

// account demands that each test of the source ran in some job.
func (r *report) account(source []testID) {
	ran := 0
	for _, test := range source {
		switch best, seen := r.ran[test]; {
		case !seen:
			r.fail("count "+test.String(), "no job ran this test", ".ci/run")
		case best.verdict == skip:
			fmt.Fprintf(r.out, "only skipped: %s: %s\n", test, best.said)
		default:
			ran++
		}
	}
	r.say("the source has %d tests, examples and fuzz tests in Go, of which %d ran to their end", len(source), ran)
}

// close prints the sums and the failures. If there are any, it also prints the advice.
func (r *report) close(advice string) error {
	const row = "%-10v %6v %6v %7v %8v %7v %8v %8v\n"
	fmt.Fprintf(r.out, row, "part", "jobs", "failed", "tests", "subtests", "skipped", "CPU s", "core s")
	for _, name := range slices.Sorted(maps.Keys(r.parts)) {
		t := r.parts[name]
		fmt.Fprintf(r.out, row, name, t.jobs, t.failed, t.tests, t.subtests, t.skipped, int(t.cpu.Seconds()), int(t.held.Seconds()))
	}
	err := errors.Join(
		os.WriteFile(filepath.Join(r.kept, "costs"), []byte(r.costs.String()), 0o644),
		os.WriteFile(filepath.Join(r.kept, "failed"), []byte(strings.Join(r.failed, "\n")), 0o644))
	if len(r.failures) > 0 {
		fmt.Fprintf(r.out, "%s\n%s\n", strings.Join(r.failures, "\n"), advice)
		err = errors.Join(err, errFailed)
	}
	r.say("done")
	fmt.Fprintf(r.out, "%d passed, %d failed\n", r.passed, len(r.failures))
	return err
}
