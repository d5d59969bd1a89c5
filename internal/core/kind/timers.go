package kind

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// SetTimer sets or cancels a timer. The last of a name is the one that counts, but none may replace a question, whose handler would never run.
func (o *Output) SetTimer(timer *tesselv1.Timer) error {
	// A longer list is likely to be refused, and searching it each time would put that off for minutes.
	if len(o.Timers) <= 2*limits.Timers {
		if i := slices.IndexFunc(o.Timers, func(old *tesselv1.Timer) bool { return old.Name == timer.Name }); i >= 0 {
			if o.Timers[i].Question != nil && timer.Due != nil {
				return NamesAQuestion(timer.Name)
			}
			o.Timers = slices.Delete(o.Timers, i, i+1)
		}
	}
	o.Timers = append(o.Timers, timer)
	return nil
}

// NamesAQuestion is the error of a handler that takes a question's id for a timer's name.
func NamesAQuestion(name string) error {
	return fmt.Errorf("%q is the name of an open question, and not of a timer", name)
}
