package kind

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// SetTimer sets or cancels a timer. The last of a name is the one that counts.
func (o *Output) SetTimer(timer *tesselv1.Timer) {
	// A longer list is likely to be refused, and searching it each time would put that off for minutes.
	if len(o.Timers) <= 2*limits.Timers {
		o.Timers = slices.DeleteFunc(o.Timers, func(old *tesselv1.Timer) bool { return old.Name == timer.Name })
	}
	o.Timers = append(o.Timers, timer)
}
