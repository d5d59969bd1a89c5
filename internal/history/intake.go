package history

import (
	"math"
	"sync"
	"time"
)

const (
	// Sealing gives way to callers, down to a little more than the tapes have grown by over longMemory.
	// So it falls behind in a burst, but not for good.
	longMemory    = 2 * time.Minute
	leastSealRate = 4 << 20
	// overIntake also allows for reading back what this server leads.
	overIntake = 2
	// While the tapes grow faster than that and than burstRate, over shortMemory, sealing goes no faster. Saves that
	// are slow all the time look usual, so they would not hold it back. See journal/holding-the-peak.md.
	burstRate   = 32 << 20
	shortMemory = 2 * time.Second
)

// intake follows how fast a server's tapes grow. It is safe for concurrent use.
type intake struct {
	mu sync.Mutex
	// taped is how much they had grown by at seenAt.
	taped  int64
	seenAt time.Duration
	// long and short are bytes a second.
	long, short float64
}

// sealRates takes how much the tapes have grown by in all, and returns the bytes a second between which sealing should go.
func (in *intake) sealRates(now time.Duration, taped int64) (least, most float64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	passed, grown := max(now-in.seenAt, 0), max(taped-in.taped, 0)
	in.seenAt, in.taped = in.seenAt+passed, in.taped+grown
	average := func(rate float64, memory time.Duration) float64 {
		return rate*math.Exp(-passed.Seconds()/memory.Seconds()) + float64(grown)/memory.Seconds()
	}
	in.long, in.short = average(in.long, longMemory), average(in.short, shortMemory)
	least = min(leastSealRate+overIntake*in.long, mostRate)
	// A throttle delivers less than its rate on full cores. So a load that has lasted is no burst, or sealing might never catch up.
	if in.short > max(burstRate, least) {
		return least, least
	}
	return least, mostRate
}
