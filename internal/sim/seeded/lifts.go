package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// lifterKind has subjects that pass a job on by timers, messages and questions, and at last have a crane lift it.
const lifterKind = "lifter"

// job is lifted once its hops are done.
type job struct {
	Name string
	Hops []hop
	// Key is a chosen one, if it is set. The crane accepts a long job, and reports on it later.
	Key  string
	Long bool
}

// hop is a message to a subject, or else a wait.
type hop struct {
	To   string
	Wait time.Duration
	// Within makes the message a question, whose receiver answers after Wait. The job goes on at its asker, however that ends.
	Within time.Duration
}

// rest is a job after its next hop.
func (j job) rest() job { return job{j.Name, j.Hops[1:], j.Key, j.Long} }

// deferred is a question that waits for a timer. Its job is embedded so that a parked item names that.
type deferred struct {
	job
	Question tessel.Question
}

// defineConsulting has the asker go on with each job.
func defineConsulting(lifter *tessel.Kind[tessel.None], goOn func(*tessel.Decision, job)) (consult *tessel.CommandType[job, job]) {
	answer := tessel.Command(lifter, "answer", func(d *tessel.Decision, _ tessel.None, later deferred) error {
		consult.Answer(d, later.Question, later.job)
		return nil
	})
	consult = tessel.CommandWithReply(lifter, "consult", func(d *tessel.Decision, _ tessel.None, j job) (job, error) {
		if wait := j.Hops[0].Wait; wait > 0 {
			q := d.AnswerLater()
			answer.Schedule(d, "answer "+q.ID, d.Now().Add(wait), deferred{j, q})
		}
		return j, nil
	})
	return tessel.OnAnswer(lifter, consult, func(d *tessel.Decision, _ tessel.None, a tessel.Answer[job, job]) { goOn(d, a.Question.rest()) })
}

// lifts is that kind with its crane, which counts by job. The outside system counts by key, and work that is done again has a new one.
type lifts struct {
	hosted kind.Hosted
	do     *tessel.CommandType[job, tessel.None]

	mu    sync.Mutex
	away  bool
	calls []tessel.Call[job]
}

func newLifts() *lifts {
	l, lifter := new(lifts), tessel.Define[tessel.None](lifterKind)
	ended := func(*tessel.Decision, tessel.None, tessel.Outcome[job]) {}
	lift, haul := tessel.Action(lifter, "lift", ended), tessel.Action(lifter, "haul", ended).ReportsWithin(5*time.Second)
	var consult *tessel.CommandType[job, job]
	goOn := func(d *tessel.Decision, j job) {
		if len(j.Hops) == 0 {
			var options []tessel.OweOption
			if j.Key != "" {
				options = append(options, tessel.Key(j.Key))
			}
			if j.Long {
				haul.Owe(d, j, options...)
			} else {
				lift.Owe(d, j, options...)
			}
			return
		}
		switch next := j.Hops[0]; {
		case next.Within > 0:
			consult.Ask(d, next.To, j, next.Within)
		case next.To != "":
			l.do.Tell(d, next.To, j.rest())
		default:
			l.do.Schedule(d, j.Name, d.Now().Add(next.Wait), j.rest())
		}
	}
	consult = defineConsulting(lifter, goOn)
	l.do = tessel.Command(lifter, "do", func(d *tessel.Decision, _ tessel.None, j job) error {
		goOn(d, j)
		return nil
	})
	crane := tessel.Performer[job]{System: "crane", KeyHome: tessel.EachSite, Do: l.lift}
	bound, err := lifter.Bind(lift.With(crane), haul.With(crane))
	if err != nil {
		panic(err) // Only a mistake in the lines above fails.
	}
	l.hosted = bound.Hosted()
	return l
}

func (l *lifts) lift(_ context.Context, call tessel.Call[job]) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.away {
		return nil, tessel.NotSent(errors.New("the crane is away"))
	}
	if l.calls = append(l.calls, call); call.Payload.Long {
		return nil, tessel.Accepted
	}
	return nil, nil
}

func (l *lifts) setAway(away bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.away = away
}

// made lists the calls that were carried out, in order.
func (l *lifts) made() []tessel.Call[job] {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.calls)
}

func (l *lifts) lifted(name string) bool {
	return slices.ContainsFunc(l.made(), func(call tessel.Call[job]) bool { return call.Payload.Name == name })
}

// breaches names the jobs that were lifted twice, and the keys that were used twice.
func (l *lifts) breaches() (err error) {
	jobs, keys := map[string]tessel.Call[job]{}, map[string]bool{}
	for _, call := range l.made() {
		if first, again := jobs[call.Payload.Name]; again {
			err = errors.Join(err, fmt.Errorf("a job was lifted twice: %+v and %+v", first, call))
		} else if keys[call.IdempotencyKey] {
			err = errors.Join(err, fmt.Errorf("two jobs were given the key %s", call.IdempotencyKey))
		}
		jobs[call.Payload.Name], keys[call.IdempotencyKey] = call, true
	}
	return err
}
