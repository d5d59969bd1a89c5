package pb

import (
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

// A kill from outside looks like one for want of memory, so a subject that is set aside may be sound. It is tried again
// after firstRest. Each try of a deadly one costs a process, so every further death makes the rest restGrowth times longer.
const (
	firstRest   = time.Minute
	restGrowth  = 10
	longestRest = 70 * 24 * time.Hour
)

// Deaths is how many processes are known to have died in a row on trial. t may be nil.
func (t *Trial) Deaths() uint32 { return t.GetCount() - min(t.GetSurvivors(), t.GetCount()) }

// NextTry is when a subject that is set aside gets another trial.
func (t *Trial) NextTry() time.Time { return time.UnixMilli(t.SetAsideUnixMs).Add(t.rest()) }

// TryDue also holds if the clock has gone back by more than the rest, which would else last that much longer.
func (t *Trial) TryDue(now time.Time) bool {
	return now.Sub(time.UnixMilli(t.SetAsideUnixMs)).Abs() >= t.rest()
}

func (t *Trial) rest() time.Duration {
	rest := firstRest
	for deaths := t.Deaths(); deaths > limits.Trials && rest < longestRest; deaths-- {
		rest = min(rest*restGrowth, longestRest)
	}
	return rest
}
