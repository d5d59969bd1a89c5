package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/tractorhost"
)

const (
	starters = 8
	crewPoll = 100 * time.Millisecond
)

// Crew is a tractorhost.Crew, through all the lives of its process.
type Crew interface {
	Start(scenario.Disk) error
	Kill()
	Failure() error
	// Begin and Finish hold for later lives too. They do not wait.
	Begin(start record.Time) error
	Finish() error
	// Standing is that of its present life, with the counts of all. One that is down is busy.
	Standing() tractorhost.Standing
}

// Crews is the tractors that are run from here.
type Crews []Crew

func (cs Crews) each(ctx context.Context, do func(Crew) error) error {
	return reach.Each(ctx, starters, cs, func(_ context.Context, _ int, c Crew) error { return do(c) })
}

// standing adds the crews up.
func (cs Crews) standing() tractorhost.Standing {
	all := tractorhost.Standing{Begun: true, Finished: true}
	for _, c := range cs {
		s := c.Standing()
		all.Add(s.Progress)
		all.History += s.History
		all.Begun, all.Finished = all.Begun && s.Begun, all.Finished && s.Finished
		if all.Busy == "" {
			all.Busy = s.Busy
		}
	}
	return all
}

// await fails if ctx ends, or if no step of history is saved for readyPatience.
func (cs Crews) await(ctx context.Context, ready func(tractorhost.Standing) bool) error {
	var history int64
	for since := time.Now(); ; {
		s := cs.standing()
		if s.History != history {
			history, since = s.History, time.Now()
		}
		switch {
		case ready(s):
			return nil
		case time.Since(since) > readyPatience, !syncx.Sleep(ctx, crewPoll):
			return fmt.Errorf("the tractors are not done: %s", s.Busy)
		}
	}
}

func (cs Crews) awaitIdle(ctx context.Context) error {
	return cs.await(ctx, func(s tractorhost.Standing) bool { return s.Busy == "" })
}

func (cs Crews) awaitSettled(ctx context.Context) error {
	return cs.await(ctx, func(s tractorhost.Standing) bool { return s.Begun && s.Busy == "" })
}

func (cs Crews) finish(ctx context.Context) error {
	if err := cs.each(ctx, Crew.Finish); err != nil {
		return err
	}
	return cs.await(ctx, func(s tractorhost.Standing) bool { return s.Finished })
}

// progress is that of the callers and the tractors together.
func (cs Crews) progress(traffic *load.Traffic) load.Progress {
	p := cs.standing().Progress
	p.Add(traffic.Progress())
	return p
}
