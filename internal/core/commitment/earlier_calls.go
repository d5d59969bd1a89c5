package commitment

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Each call of a harmless long action may start work of its own, and the first may be the only one that did.
// So an acceptance names the latest call that is known to be at work, and only an earlier one's failure settles nothing.

// HearsEarlierCalls is the first format in which more than its success counts for a call that was repeated.
const HearsEarlierCalls = 6

func isEarlierCall(c *tesselv1.Commitment, release *tesselv1.Release) bool {
	return c.Repeats > 0 && release.GetPosition() >= c.OpenedAt && release.GetPosition() < c.Release.GetPosition()
}

// earlierCallSpeaks is speaksFor, for such a call of any action.
func earlierCallSpeaks(c *tesselv1.Commitment, call *tesselv1.Release, state tesselv1.CommitmentState, format uint32) bool {
	switch {
	case c.Promise.GetRepeat() == tesselv1.Repeat_DEDUPLICATED:
		return true // A system that drops repeats has one piece of work for all of them.
	case c.EchoMs > 0:
		return false // A harmless echo is released anew, so an earlier position may be one of the lost steps.
	case state == tesselv1.CommitmentState_FULFILLED:
		return true
	default:
		return format >= HearsEarlierCalls && (!state.Settled() || call.Position >= callAtWork(c).GetPosition())
	}
}

// callAtWork is nil unless the work is accepted.
func callAtWork(c *tesselv1.Commitment) *tesselv1.Release {
	if c.Acceptance == nil {
		return nil
	}
	return cmp.Or(c.Acceptance.Call, c.Release)
}

// acceptingCall is accepting for word of a call that may not be the present one. A check names none, by an empty release.
func acceptingCall(c *tesselv1.Commitment, call *tesselv1.Release, by, reason string, format uint32) *Change {
	change := accepting(c.Id, by, reason)
	if known := callAtWork(c); known.GetPosition() > call.GetPosition() {
		call = known
	}
	if format >= HearsEarlierCalls && c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS && c.Repeats > 0 && !SameRelease(call, c.Release) {
		change.GetAccept().Call = call
	}
	return change
}
