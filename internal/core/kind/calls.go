package kind

import "slices"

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
