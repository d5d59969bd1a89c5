package executor

import "time"

// crowd is a destination's calls that are under way.
type crowd struct {
	calls int
	// begun numbers them.
	begun uint64
}

// round follows the calls that were under way as it began, until they have ended or stopped ending.
type round struct {
	crowd
	// heardAt is when one of them last ended.
	heardAt time.Duration
	// answered counts those of them that were, and took adds up their times.
	answered int
	took     time.Duration
	// seconds and squares add up the times of all answers meanwhile, and peak is the most calls at once.
	seconds, squares float64
	peak             int
}

func newRound(of crowd, now time.Duration) round {
	return round{crowd: of, heardAt: now, peak: of.calls}
}

func (r *round) add(c *Call, answered bool, now time.Duration) {
	took, member := now-c.beganAt, c.number <= r.begun
	if member {
		r.calls, r.heardAt = r.calls-1, now
	}
	if !answered {
		return
	}
	seconds := max(took, 1).Seconds()
	r.seconds, r.squares = r.seconds+seconds, r.squares+seconds*seconds
	if member {
		r.answered, r.took = r.answered+1, r.took+took
	}
}

// pace is the time of an answer, weighted by that time, so that many quick answers do not hide a queue of the others.
func (r *round) pace() time.Duration {
	return max(time.Duration(r.squares/r.seconds*float64(time.Second)), 1)
}

// ownPace is the same for its own calls alone. They need no weights, since a call is under way in proportion to its time.
func (r *round) ownPace() time.Duration {
	if r.answered == 0 {
		return r.pace()
	}
	return r.took / time.Duration(r.answered)
}
