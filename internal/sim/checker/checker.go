// Package checker judges the record of a run: first the promises, then the
// scenario's expectations. It shares no logic with the runtime. It takes the
// API's types, and works out hashes and states for itself.
//
// What callers, readers and the outside system saw is loaded first, at 56 bytes
// a step. The audited journals then stream past it, and are not kept.
package checker

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// largeRecord is the number of steps from which Check trades time for memory.
const largeRecord = 2_000_000

// checker is the state of one Check.
type checker struct {
	record.Manifest
	plan     *scenario.Plan // nil without a scenario
	subjects []subject
	byID     map[string]*subject

	mu sync.Mutex // guards what follows, while parts are read
	// gaps says that a part was torn that must not be. What the record lacks
	// then proves nothing.
	gaps       bool
	audited    bool
	incomplete []string
	promises   []Verdict
	faults     []*fault
	lifted     map[uint32]record.Time
	placements map[string][]uint32
	drained    map[string][]record.Time
	usage      []record.Usage
	machine    []record.MachineUse
	keys       map[string]*record.Action
	lateness   distribution
}

// Check judges a record. An error means that the record cannot be read.
func Check(rec *record.Record) (*Result, error) {
	c, err := newChecker(rec)
	if err != nil {
		return nil, err
	}
	parts, err := rec.Parts()
	if err != nil {
		return nil, err
	}
	if err := c.load(rec, parts); err != nil {
		return nil, err
	}
	if c.tableRows() > largeRecord {
		// The tables hold no pointers, so collecting often is cheap, and by default
		// the journals' garbage would grow as large as they are.
		defer debug.SetGCPercent(debug.SetGCPercent(20))
	}
	if err := inParallel(len(parts), func(i int) error { return c.audit(rec, parts[i]) }); err != nil {
		return nil, err
	}
	c.concludeAll()
	c.checkCoverage()
	return c.result(), nil
}

func newChecker(rec *record.Record) (*checker, error) {
	manifest, err := rec.Manifest()
	if err != nil {
		return nil, err
	}
	c := &checker{
		Manifest: manifest, subjects: make([]subject, len(manifest.Subjects)), promises: newVerdicts(), byID: map[string]*subject{},
		lifted: map[uint32]record.Time{}, placements: map[string][]uint32{},
		drained: map[string][]record.Time{}, keys: map[string]*record.Action{},
	}
	for n, id := range manifest.Subjects {
		c.subjects[n].checker, c.subjects[n].number, c.subjects[n].id = c, uint32(n), id
		c.byID[id] = &c.subjects[n]
	}
	if len(manifest.Scenario) == 0 {
		return c, nil
	}
	if c.plan, err = scenario.Parse(manifest.Scenario); err != nil {
		return nil, fmt.Errorf("the record's scenario: %w", err)
	}
	if c.plan.Subjects != len(c.subjects) {
		return nil, fmt.Errorf("the record names %d subjects, but its scenario has %d", len(c.subjects), c.plan.Subjects)
	}
	return c, nil
}

func (c *checker) tableRows() (rows int) {
	for n := range c.subjects {
		for _, in := range c.subjects[n].streams {
			rows += len(in.steps)
		}
	}
	return rows
}

func inParallel(count int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// eachSubject runs do for every subject, on all cores.
func (c *checker) eachSubject(do func(*subject)) {
	var group sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), len(c.subjects))
	for first := range workers {
		group.Go(func() {
			for n := first; n < len(c.subjects); n += workers {
				do(&c.subjects[n])
			}
		})
	}
	group.Wait()
}

// concludeAll makes the checks that need a whole journal.
func (c *checker) concludeAll() {
	c.eachSubject(func(s *subject) {
		if s.journal.complete {
			s.sortGlances()
			s.concludeSteps()
			s.concludeHistory()
			s.concludeCommitments()
			s.concludeRejections()
			s.concludeReaders()
			s.concludeMessages()
			s.concludeTimers()
			s.concludeQuestions()
		}
	})
}

func (c *checker) lacks(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.incomplete = append(c.incomplete, fmt.Sprintf(format, args...))
}

// checkCoverage notes what a whole record would have, and this one does not.
func (c *checker) checkCoverage() {
	if !c.audited {
		c.lacks("the audit did not finish")
	}
	var unread []string
	for n := range c.subjects {
		if s := &c.subjects[n]; !s.journal.complete {
			unread = append(unread, s.id)
		}
	}
	if len(unread) > 0 {
		c.lacks("%d of %d journals were not read to the end, among them %s", len(unread), len(c.subjects), unread[0])
	}
	if unsent := c.unsent(); unsent > 0 {
		c.lacks("%d of the scenario's steps were never sent", unsent)
	}
}

// unsent counts the planned steps that the record lacks. Leaving them out would hide their waits.
func (c *checker) unsent() (count int) {
	if c.plan == nil {
		return 0
	}
	// A tractor that a fault struck may have skipped some of its own.
	steps := c.plan.Generate(func(stream *scenario.Stream, n uint32) bool {
		return !stream.Onboard || len(c.subjects[n].faults)+len(c.subjects[n].outages) == 0
	})
	for planned, ok := steps.Next(); ok; planned, ok = steps.Next() {
		if c.subjects[planned.Subject].sent(record.StepID{Subject: planned.Subject, Stream: planned.Stream, Seq: planned.Seq}) == nil {
			count++
		}
	}
	return count
}
