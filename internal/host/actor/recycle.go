package actor

// Requests and attempts are the largest records of a commitment, and new memory is in no cache. So one whose step
// was accepted is used again, unless something may still refer to it. All others are left to the collector.

const (
	// A worker keeps attemptsAtHand for the steps of a turn.
	attemptsAtHand = 8
	// mostSpares bounds each sort for a shard.
	mostSpares = 8 << 10
	// mostPending bounds those parts of subjects for a scratch.
	mostPending = 1 << 10
)

// recycled has a scratch's records.
type recycled struct {
	requests spares[Request]
	attempts spares[attempt]
	pending  spares[pending]
}

// recycle takes the cause of a step that was accepted, or nil.
func (s *Scratch) recycle(cause any) {
	switch spent := cause.(type) {
	case *Request:
		if spent.lookups == 0 {
			*spent = Request{}
			s.recycled.requests.give(spent)
		}
	case *attempt:
		if bound, reusable := spent.Reusable(); reusable {
			*spent = attempt{}
			spent.Reuse(bound)
			s.recycled.attempts.give(spent)
		}
	}
}

func (s *Scratch) newAttempt() *attempt { return s.recycled.attempts.takeWarm() }

// NewRequest returns an empty one.
func (s *Spares) NewRequest() *Request { return s.requests.take() }

// Trade takes the records that a scratch has been left with, and gives it those that its next turn may need.
func (s *Spares) Trade(with *Scratch) {
	own := &with.recycled
	for len(own.requests) > 0 {
		if spent := own.requests.takeWarm(); len(s.requests) < mostSpares {
			s.requests.give(spent)
		}
	}
	for len(own.attempts) > attemptsAtHand {
		if spent := own.attempts.takeWarm(); len(s.attempts) < mostSpares {
			s.attempts.give(spent)
		}
	}
	for len(own.attempts) < attemptsAtHand && len(s.attempts) > 0 {
		own.attempts.give(s.attempts.take())
	}
}
