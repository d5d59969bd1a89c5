package sitetime

import (
	"slices"
	"time"
)

// agreement is how near two clocks must be to agree.
const agreement = time.Second

// vote returns the bounds of the median of some servers' clocks and, if it counts, a process's own.
// If most of those agree on it, it also says how many do.
func vote(own time.Time, counts bool, others []bounds) (median estimate, votes int) {
	median, clocks := medianBounds(others, counts), others
	if counts {
		clocks = append(clocks, bounds{own, own})
	}
	at := median.clamp(own)
	near := bounds{at.Add(-agreement), at.Add(agreement)}
	for _, clock := range clocks {
		if near.clamp(clock.clamp(at)).Equal(clock.clamp(at)) {
			votes++
		}
	}
	if 2*votes <= len(clocks) {
		return median, 0
	}
	// Beside a wrong clock the median's bounds are wide, and would let this one jump too.
	return estimate{bounds{near.clamp(median.earliest), near.clamp(median.latest)}, earlier(at, median.reached)}, votes
}

// medianBounds returns the range within which a clock is the lower median of itself and the others, or else that of the others' own.
func medianBounds(others []bounds, withOwn bool) estimate {
	var earliest, latest []time.Time
	for _, other := range others {
		earliest, latest = append(earliest, other.earliest), append(latest, other.latest)
	}
	slices.SortFunc(earliest, time.Time.Compare)
	slices.SortFunc(latest, time.Time.Compare)
	if middle := (len(others) - 1) / 2; !withOwn {
		return estimate{bounds{earliest[middle], latest[middle]}, earliest[middle]}
	}
	middle := len(others) / 2
	if middle == 0 {
		return estimate{bounds{latest: latest[0]}, earliest[0]}
	}
	return estimate{bounds{earliest[middle-1], latest[middle]}, earliest[middle]}
}
