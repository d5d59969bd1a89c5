// Package tractorhost is the tractors of one process, for one life of it: the
// product's tractor hosts, and the on-board software that gives each its
// history and its load. Each tractor has connections and a spool of its own.
package tractorhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Config describes a crew.
type Config struct {
	Plan   *scenario.Plan
	Record *record.Record
	Seats  []Seat
	// Life counts the earlier starts of these tractors. The first life gives them their histories.
	Life int
	// Mortal says that a fault may kill the crew.
	Mortal bool
	// APIs has the API address of each of the plan's servers.
	APIs           []string
	OutsideAddress string
	// Operator is the credential with which the tractors are docked and read, or nil without TLS.
	Operator *pki.Keys
	// Lease is 0 for the product's default.
	Lease time.Duration
	// These are set if history expires.
	Recall reach.Recall
	Asking *reach.Asking
	Log    *slog.Logger
}

// Seat is one tractor's machine.
type Seat struct {
	Number  uint32
	Env     env.Env
	DataDir string
	TLS     pki.Files
	// LiftTime may be nil.
	LiftTime behaviour.LiftTime
}

// Standing is how a crew's work stands.
type Standing struct {
	load.Progress
	// History counts the steps of set-up that are saved.
	History int64
	// Busy says what is left of set-up or, once it has begun, of the timeline and its steps.
	// It is empty only while every tractor is online, holds its subject and has synced.
	Busy string
	// Begun and Finished say that Begin and Finish have been called.
	Begun, Finished bool
}

// Crew is running tractors. It is safe for concurrent use.
type Crew struct {
	Config
	tractors map[uint32]*tractor
	steps    *scenario.Generator
	part     *record.Writer
	// callers ends with Finish, and watchers with Close.
	callers, watchers *syncx.Group
	failed            syncx.Failure
	booted            record.Time

	counts load.Counts
	// tasks counts the histories, recoveries and timelines that are under way.
	tasks, history  atomic.Int64
	begun, finished atomic.Bool
}

// now is the time for the record. No fault moves this clock.
func now() record.Time { return record.TimeOf(time.Now()) }

// Start starts the tractors from their disks.
func Start(cfg Config) (c *Crew, err error) {
	c = &Crew{Config: cfg, tractors: map[uint32]*tractor{}, callers: syncx.NewGroup(), watchers: syncx.NewGroup(), failed: syncx.NewFailure()}
	role := record.Live
	if cfg.Mortal {
		role = record.Mortal
	}
	if c.part, err = cfg.Record.Create(fmt.Sprintf("%s-%d", cfg.Plan.TractorName(cfg.Seats[0].Number), cfg.Life+1), role); err != nil {
		return nil, err
	}
	for _, seat := range cfg.Seats {
		t, err := c.startTractor(seat)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", cfg.Plan.TractorName(seat.Number), err), c.Close())
		}
		c.tractors[seat.Number] = t
	}
	c.steps = cfg.Plan.Generate(func(stream *scenario.Stream, subject uint32) bool {
		return stream.Onboard && c.tractors[subject] != nil
	})
	c.booted = now()
	return c, nil
}

func (c *Crew) task(do func(context.Context) error) {
	c.tasks.Add(1)
	c.callers.Go(func(ctx context.Context) {
		if err := do(ctx); err == nil {
			c.tasks.Add(-1)
		} else if ctx.Err() == nil {
			c.failed.Report(err)
		}
	})
}

// Failed delivers the error after which the crew cannot go on.
func (c *Crew) Failed() <-chan error { return c.failed }

// Begin lets the on-board load run, with time 0 at start. Only the first call counts.
func (c *Crew) Begin(start record.Time) {
	if c.begun.Load() {
		return
	}
	c.task(func(ctx context.Context) error { return c.generate(ctx, start) })
	c.begun.Store(true)
}

func (c *Crew) generate(ctx context.Context, start record.Time) error {
	sleepUntil := func(at record.Time) bool {
		if left := time.Duration(at - now()); left > 0 {
			return syncx.Sleep(ctx, left)
		}
		return ctx.Err() == nil
	}
	for step, more := c.steps.Next(); more; step, more = c.steps.Next() {
		meant := start.Add(step.At)
		if c.Life > 0 && meant < c.booted {
			continue
		}
		if !sleepUntil(meant) {
			break
		}
		if t := c.tractors[step.Subject]; t.works(step.At) {
			t.send(&step, meant)
		}
	}
	sleepUntil(start.Add(c.Plan.Duration))
	return ctx.Err()
}

// Standing says how the crew stands.
func (c *Crew) Standing() Standing {
	s := Standing{Begun: c.begun.Load(), Finished: c.finished.Load(), History: c.history.Load()}
	tasks := c.tasks.Load()
	s.Progress = c.counts.Progress()
	for _, seat := range c.Seats {
		if trouble := c.tractors[seat.Number].trouble(); trouble != "" {
			s.Busy = c.Plan.TractorName(seat.Number) + " " + trouble
			return s
		}
	}
	if tasks > 0 || s.Waiting > 0 {
		s.Busy = "the on-board software of " + c.Plan.TractorName(c.Seats[0].Number) + ", or of a tractor in its process, has not finished"
	}
	return s
}

// NoteMemory records the peak memory of a process that runs one tractor.
func (c *Crew) NoteMemory(bytes uint64) {
	c.part.Write(&record.Footprint{Subject: c.Seats[0].Number, PeakBytes: bytes})
}

// Finish stops the on-board software and ends the crew's part of the record. The tractors run on.
func (c *Crew) Finish() error {
	c.callers.Stop()
	err := c.part.Close()
	c.finished.Store(err == nil)
	return err
}

// Crash leaves the record as a kill would, for a crew that is not a process. From then on it sends no new step.
func (c *Crew) Crash() { c.part.Tear() }

// Close stops the tractors.
func (c *Crew) Close() error {
	c.Crash()
	c.callers.Stop()
	c.watchers.Stop()
	var closing sync.WaitGroup
	errs := make([]error, len(c.Seats))
	for i, seat := range c.Seats {
		if t := c.tractors[seat.Number]; t != nil {
			closing.Go(func() { errs[i] = t.close() })
		}
	}
	closing.Wait()
	return errors.Join(errs...)
}
