package kind

import (
	"slices"
	"time"
)

// ShareCalls divides a number of calls at once evenly among all the kinds' actions,
// so that one slow outside system holds up no other. Zero changes nothing.
func ShareCalls(kinds []Hosted, calls int) []Hosted {
	actions := 0
	for _, hosted := range kinds {
		actions += len(hosted.Performers)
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
	// MaxCalls caps a host's calls at once to each destination. Zero leaves that to the host.
	MaxCalls int
	// Timeout is how long a call can last, or zero if that is not known.
	Timeout time.Duration
}
