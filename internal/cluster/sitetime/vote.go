package sitetime

import (
	"slices"
	"time"
)

// agreement is how near two clocks must be to agree.
const agreement = time.Second

// vote returns the bounds of the median of a process's own clock and at least one other, and whether most clocks agree on it.
func vote(own time.Time, others []bounds) (median estimate, agreed bool) {
	median = medianBounds(others)
	at, votes := median.clamp(own), 0
	near := bounds{at.Add(-agreement), at.Add(agreement)}
	for _, clock := range append(others, bounds{own, own}) {
		if near.clamp(clock.clamp(at)).Equal(clock.clamp(at)) {
			votes++
		}
	}
	if 2*votes <= len(others)+1 {
		return median, false
	}
	// Beside a wrong clock the median's bounds are wide, and would let this one jump too.
	return estimate{bounds{near.clamp(median.earliest), near.clamp(median.latest)}, earlier(at, median.reached)}, true
}

// medianBounds returns the range within which a clock is the lower median of itself and the others.
func medianBounds(others []bounds) estimate {
	var earliest, latest []time.Time
	for _, other := range others {
		earliest, latest = append(earliest, other.earliest), append(latest, other.latest)
	}
	slices.SortFunc(earliest, time.Time.Compare)
	slices.SortFunc(latest, time.Time.Compare)
	middle := len(others) / 2
	if middle == 0 {
		return estimate{bounds{latest: latest[0]}, earliest[0]}
	}
	return estimate{bounds{earliest[middle-1], latest[middle]}, earliest[middle]}
}
