package client

import (
	"time"

	"github.com/tessel-freight/tessel/internal/api/settle"
)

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
