package kind

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

// ShareCalls divides a number of calls at once evenly among all the kinds' actions,
// so that one slow outside system holds up no other. An action's stops have a share of their own. Zero changes nothing.
func ShareCalls(kinds []Hosted, calls int) []Hosted {
	actions := 0
	for _, hosted := range kinds {
		actions += len(hosted.Performers) - len(hosted.Aliases)
		for name, performer := range hosted.Performers {
			if hosted.Aliases[name] == "" && StopperOf(performer) != nil {
				actions++
			}
		}
	}
	if calls == 0 || actions == 0 {
		return kinds
	}
	kinds = slices.Clone(kinds)
	for i := range kinds {
		kinds[i].CallsAtOnce = max(calls/actions, 1)
	}
	return kinds
}

// Limits bounds one action's calls.
type Limits struct {
	// A host's limit on calls at once to each destination stays between these. Zero leaves either to the host.
	MinCalls, MaxCalls int
	// TotalCalls bounds the calls to all of a target's destinations together, unless it is zero.
	TotalCalls int
	// Timeout is how long a call can last, or zero if that is not known. A call without one is shown after LongestCall, or a default.
	Timeout, LongestCall time.Duration
}

// Valid reports whether the bounds on calls can both hold.
func (l Limits) Valid() bool {
	within := func(most int) bool { return most == 0 || l.MinCalls <= most }
	return l.MinCalls >= 0 && within(l.MaxCalls) && within(l.TotalCalls) && l.LongestCall >= 0
}

// CheckReportWithin checks a value for Hosted.ReportWithin.
func CheckReportWithin(within time.Duration) error {
	if within < limits.MinReportWithin || within > limits.MaxReportWithin {
		return fmt.Errorf("%v is not from %v to %v", within, limits.MinReportWithin, limits.MaxReportWithin)
	}
	return nil
}
