// Package seeded runs a whole small cluster in one process, on the fake time of
// testing/synctest. A seed draws its fleet, its load and a bad day of faults.
// Package checker judges the promises, and this package demands progress once the
// faults have been lifted.
package seeded

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Groups of a day's scenario that give servers a part to play. Both are in the first site.
const (
	// joiners are not among the founders, and are installed during the day.
	joiners = "joiners"
	// workers store nothing.
	workers = "workers"
)

// Day is all that a seed decides.
type Day struct {
	Seed uint64
	// Scenario has the fleet, the load, and the faults that a scenario file can express.
	Scenario string
	Shards   int
	// LogBudget is small on most days, so that logs are trimmed and shards copied.
	LogBudget int64
	// SegmentBytes is tiny on most days, so that faults meet every stage of sealing and repair.
	SegmentBytes int64
	// Packs has leaders pack their proposals, as they otherwise do only at loads that no day has.
	Packs bool
	// CacheBytes, if set, is dealt out to the servers in turn. Their rows are then compared at the end.
	CacheBytes  []int64
	HistoryWait time.Duration
	// Latency is the slowest trip over the network, and Flush the time of a healthy disk.
	Latency, Flush time.Duration
	// Lease is the tractors'.
	Lease time.Duration
	// LocalHistory is each server's limit, on a day with an archive.
	LocalHistory     int64
	ContinuousBackup bool
	// KeepHistory is the period, on a day with expiry. ExpiresEarlyBy plants a fault: the servers are given a shorter one.
	KeepHistory, ExpiresEarlyBy time.Duration
	// Mischief is the other faults.
	Mischief []Mischief
	// Extras is what it has on top of the plain day of its seed.
	Extras []Extra
}

// Mischief is a fault that a scenario file cannot express.
type Mischief struct {
	Kind    MischiefKind
	At, For time.Duration
	// Dice seeds the choice of its victims.
	Dice uint64
}

func (d *Day) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s# %d shards, log budget %d, latency %v, flush %v, lease %v\n", d.Scenario, d.Shards, d.LogBudget, d.Latency, d.Flush, d.Lease)
	fmt.Fprintf(&text, "# segments of %d bytes, history waits %v, packs %v\n", d.SegmentBytes, d.HistoryWait, d.Packs)
	fmt.Fprintf(&text, "# extras: %v\n", d.Extras)
	if d.has(Archive) {
		fmt.Fprintf(&text, "# local history %d, continuous backup %v\n", d.LocalHistory, d.ContinuousBackup)
	}
	if d.has(Expiry) {
		fmt.Fprintf(&text, "# history is kept for %v\n", d.KeepHistory)
	}
	for _, m := range d.Mischief {
		fmt.Fprintf(&text, "# at %v: %s for %v\n", m.At, m.Kind, m.For)
	}
	return text.String()
}

// dice draws the choices of one part of a run.
type dice struct{ *rand.Rand }

func newDice(seed, part uint64) dice { return dice{rand.New(rand.NewPCG(seed, part))} }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) between(least, most int) int { return least + d.IntN(most-least+1) }

// upTo returns whole milliseconds, and at least one.
func (d dice) upTo(most time.Duration) time.Duration {
	return time.Duration(1+d.Int64N(most.Milliseconds())) * time.Millisecond
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
