package runner

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/sim/audit"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Job is a scenario to run. Run takes it through every phase; its methods are
// the phases that also work alone, on a cluster that someone else started.
type Job struct {
	// AtRest is as in audit.Auditor.
	AtRest audit.Intervention
	// Name is the title of its reports.
	Name string
	// Text is the scenario file, and Plan what it says.
	Text   []byte
	Plan   *scenario.Plan
	Record *record.Record
	// Progress, if set, is given a line at a time, from any goroutine.
	Progress func(line string)

	// zero is time 0, once it is known.
	zero     atomic.Pointer[time.Time]
	mu       sync.Mutex
	warnings []string
}

// NewJob parses a scenario.
func NewJob(name string, text []byte, evidence *record.Record) (*Job, error) {
	plan, err := scenario.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	job := &Job{Name: name, Text: text, Plan: plan, Record: evidence}
	for _, site := range plan.Sites {
		if len(site.Servers) < leastServers {
			return nil, fmt.Errorf("%s: a site needs at least %d servers, and %s has %d", name, leastServers, site.Name, len(site.Servers))
		}
	}
	job.warnOfLargeSteps()
	return job, nil
}

// warnOfLargeSteps gives the reason for what would otherwise show only as steps that were not saved.
func (j *Job) warnOfLargeSteps() {
	for _, stream := range j.Plan.Streams {
		for _, size := range stream.Sizes {
			if bytes := behaviour.RequestBytes(stream.Events.Max, size.Bytes.Max); bytes > limits.RequestBytes {
				j.warn("a step of line %d can have %d bytes, and the cluster refuses any over %d", stream.Line, bytes, limits.RequestBytes)
			}
		}
	}
}

// leastServers is how many replicas a shard has.
const leastServers = 3

// SaveManifest says in the record what was run. skew is how far the clocks of its writers may differ.
func (j *Job) SaveManifest(start record.Time, skew time.Duration) error {
	return j.Record.SaveManifest(record.Manifest{
		Name: j.Name, Scenario: j.Text, Subjects: j.Plan.SubjectIDs(), Start: start, Duration: j.Plan.Duration, Skew: skew,
	})
}

// Warnings lists what has not gone as the scenario says.
func (j *Job) Warnings() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Clone(j.warnings)
}

func (j *Job) warn(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if warning := fmt.Sprintf(format, args...); !slices.Contains(j.warnings, warning) {
		j.warnings = append(j.warnings, warning)
	}
}

func (j *Job) say(format string, args ...any) {
	if j.Progress == nil {
		return
	}
	when := "set-up"
	if zero := j.zero.Load(); zero != nil {
		when = fmt.Sprintf("%.1fs", max(0, time.Since(*zero).Seconds()))
	}
	j.Progress(fmt.Sprintf("%7s  %s", when, fmt.Sprintf(format, args...)))
}
