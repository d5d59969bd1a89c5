package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const resultVersion = 1

// result is one run, and one line of a results file.
type result struct {
	Version      int
	Terms        terms
	System, Test string
	loadgen.Figures
	// WrittenBytes reached the disk from the first event to the last, whoever wrote them.
	WrittenBytes int64
	// Overloaded means that the offered rate was above the system's peak.
	Overloaded bool
	// Failure, if set, voids the figures.
	Failure string
}

type results []result

// measure is one figure of one test.
type measure struct {
	test, name string
	of         func(result) float64
}

var (
	peakRate = measure{peakTest, "k events/s", func(r result) float64 { return rate(r) / 1e3 }}
	worstP99 = measure{waitsTest, "worst 5s p99 ms", func(r result) float64 { return ms(r.WorstP99) }}
	measures = slices.Concat([]measure{
		peakRate,
		{peakTest, "CPU us/event", cpu},
		{peakTest, "written B/event", func(r result) float64 { return r.perStored(r.WrittenBytes) }},
		{peakTest, "on disk B/event", func(r result) float64 { return r.perStored(r.Cost.DiskBytes) }},
		{waitsTest, "p50 ms", func(r result) float64 { return ms(r.P50) }},
		{waitsTest, "p99 ms", func(r result) float64 { return ms(r.P99) }},
		worstP99,
		{waitsTest, "CPU us/event", cpu},
		{killTest, "away s", away},
		{freezeTest, "away s", away},
	}, commitMeasures(commitTest), commitMeasures(keysTest), commitMeasures(httpTest), commitMeasures(httpKeysTest),
		[]measure{commitRate(overloadTest), afterwards(overloadTest), commitRate(overloadKeysTest), afterwards(overloadKeysTest)})
)

func commitRate(test string) measure { return measure{test, "k commitments/s", peakRate.of} }

func afterwards(test string) measure {
	return measure{test, "afterwards ms", func(r result) float64 { return ms(r.Afterwards) }}
}

func commitMeasures(test string) []measure {
	return []measure{
		commitRate(test),
		{test, "CPU us/commitment", cpu},
		{test, "written B/commitment", func(r result) float64 { return r.perStored(r.WrittenBytes) }},
		{test, "start p50 ms", func(r result) float64 { return ms(r.StartP50) }},
		{test, "known p50 ms", func(r result) float64 { return ms(r.P50) }},
		{test, "known p99 ms", func(r result) float64 { return ms(r.P99) }},
	}
}

// perStored is not a number for a baseline, which does not say what it stored.
func (r result) perStored(bytes int64) float64 { return float64(bytes) / float64(r.Stored) }

func rate(r result) float64      { return float64(r.Saved) / r.Shape.Duration.Seconds() }
func cpu(r result) float64       { return r.Cost.CPU.Seconds() * 1e6 / float64(r.Saved) }
func away(r result) float64      { return r.Away.Seconds() }
func ms(d time.Duration) float64 { return d.Seconds() * 1e3 }

func (r result) String() string {
	line := r.System + " " + r.Test + ":"
	switch {
	case r.Failure != "":
		return line + " FAILED: " + r.Failure
	case r.Overloaded:
		return fmt.Sprintf("%s %d/s is above its peak", line, r.Terms.Rate)
	}
	for _, m := range measures {
		if m.test == r.Test {
			line += fmt.Sprintf(" %s %s,", number(m.of(r)), m.name)
		}
	}
	if r.Behind() {
		line += fmt.Sprintf(" sent up to %.0f ms late,", ms(r.Lag))
	}
	return line + " answers right"
}

func (r result) appendTo(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}

func loadResults(path string, t terms) (all results, err error) {
	text, err := os.ReadFile(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		var r result
		if err := json.Unmarshal(line, &r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if r.Version != resultVersion || r.Terms != t {
			return nil, fmt.Errorf("%s holds runs of another version, or with other settings", path)
		}
		all = append(all, r)
	}
	return all, err
}

func (all results) failures() (n int) {
	for _, r := range all {
		if r.Failure != "" {
			n++
		}
	}
	return n
}
