package relay

import (
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

// Waits that vary for other reasons, as on a shared disk, would hold credit at its least for the whole of a storm.
// So a backlog also has a schedule, and gets the least credit that keeps to it. See journal/pacing-a-storm.md.
const (
	// syncAim is how soon after it joins the line a tractor should have synced. One that is late has leastLeft more.
	syncAim   = 35 * time.Second
	leastLeft = 2 * time.Second
	// hurriedTolerance takes the place of tolerance for that credit. Beyond it, the backlog waits.
	hurriedTolerance = 20 * time.Millisecond
	// paceWeight is the number of reviews over which the worth of a credit is averaged.
	paceWeight = 10
	// rough falls by one of roughSteps, and rises by roughOdds of them.
	roughSteps, roughOdds = 50, 9
)

// pace measures how many uploads a credit is good for.
type pace struct {
	// repaid counts the uploads that have ended since the last review.
	repaid int
	// These are means for a review.
	uploads, credits float64
}

// followRough learns only from reviews that a storm cannot have slowed. It moves by a share, so that one stall counts for little.
func (b *budget) followRough(latency time.Duration) {
	if b.limit > minCredits {
		return
	}
	if b.rough = max(b.rough, b.calm); latency > b.rough {
		b.rough = min(latency, b.rough+b.rough*roughOdds/roughSteps)
	} else {
		b.rough -= b.rough / roughSteps
	}
}

// onSchedule is called at each review. It returns the credit with which each tractor in line would sync in time.
func (b *budget) onSchedule() int {
	p := &b.pace
	p.uploads += (float64(p.repaid) - p.uploads) / paceWeight
	p.credits += (float64(b.out) - p.credits) / paceWeight
	p.repaid = 0
	var needed float64
	for _, a := range b.line {
		a.age += uplink.Beat
		needed += float64(a.backlog) / uplink.CreditBytes * float64(uplink.Beat) / float64(max(syncAim-a.age, leastLeft))
	}
	if needed == 0 || p.uploads == 0 {
		return minCredits
	}
	return int(min(math.Ceil(needed*p.credits/p.uploads), maxCredits))
}
