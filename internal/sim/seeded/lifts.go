package seeded

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// lifterKind has subjects that pass a job on by timers and messages, and at last have a crane lift it.
const lifterKind = "lifter"

// job is lifted once its hops are done.
type job struct {
	Name string
	Hops []hop
}

// hop is a message to a subject, or else a wait.
type hop struct {
	To   string
	Wait time.Duration
}

// lifts is that kind with its crane, which counts by job. The outside system counts by key, and work that is done again has a new one.
type lifts struct {
	hosted kind.Hosted
	do     *tessel.CommandType[job, tessel.None]

	mu     sync.Mutex
	away   bool
	lifted map[string]int
}

func newLifts() *lifts {
	l, lifter := &lifts{lifted: map[string]int{}}, tessel.Define[tessel.None](lifterKind)
	lift := tessel.Action(lifter, "lift", func(*tessel.Decision, tessel.None, tessel.Outcome[string]) {})
	l.do = tessel.Command(lifter, "do", func(d *tessel.Decision, _ tessel.None, j job) error {
		if len(j.Hops) == 0 {
			lift.Owe(d, j.Name)
		} else if next, rest := j.Hops[0], (job{j.Name, j.Hops[1:]}); next.To != "" {
			l.do.Tell(d, next.To, rest)
		} else {
			l.do.Schedule(d, j.Name, d.Now().Add(next.Wait), rest)
		}
		return nil
	})
	bound, err := lifter.Bind(lift.With(tessel.Performer[string]{Do: l.lift}))
	if err != nil {
		panic(err) // Only a mistake in the lines above fails.
	}
	l.hosted = bound.Hosted()
	return l
}

func (l *lifts) lift(_ context.Context, call tessel.Call[string]) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.away {
		return nil, tessel.NotSent(errors.New("the crane is away"))
	}
	l.lifted[call.Payload]++
	return nil, nil
}

func (l *lifts) setAway(away bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.away = away
}

func (l *lifts) counts() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.lifted)
}
