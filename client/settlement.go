package client

import (
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel/internal/api/settle"
)

const (
	// waiterGap is the mean time between the retries of the requests that waited at one server, whichever clients sent them.
	waiterGap = 200 * time.Microsecond
	// freshTicks covers an attempt that was sent to a server which was already silent, or just before.
	freshTicks = silentTicks + overtakenTicks
)

// leave takes a call off its link, and returns how long it should wait before its next attempt. A server holds far more
// requests for settlements than a site can take at once. Their steps are saved by now, so new requests go first.
func (c *Client) leave(k *call, why string, now time.Time) (pause time.Duration) {
	if k.tag != 0 && c.ticks-k.sentAt > freshTicks {
		if span := min(time.Duration(k.link.awaiting)*waiterGap, k.awaitUntil.Sub(now)); span > tick {
			pause = rand.N(span)
		}
	}
	c.withdraw(k, why)
	return pause
}

// beginAwaiting fits the wait for settlements within the call's deadline.
func (k *call) beginAwaiting() {
	if k.awaitMs = settle.Within(k.original, k.deadline); k.awaitMs > 0 {
		k.awaitUntil = time.Now().Add(k.await())
	}
}

func (k *call) await() time.Duration { return time.Duration(k.awaitMs) * time.Millisecond }

// awaitLeftMs is what an attempt asks for as it is sent. It is at least 1, so that the receipt still says how the commitments stand.
func (k *call) awaitLeftMs(now time.Time) uint32 {
	if k.awaitUntil.IsZero() {
		return 0
	}
	return settle.Milliseconds(max(k.awaitUntil.Sub(now), time.Millisecond))
}
