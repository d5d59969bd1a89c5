package seeded

import (
	"fmt"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// forTractors is the first part of a seed's dice that tractors use.
const forTractors = 1 << 16

// yard writes the tractors' part of a day. It has dice of its own, so the servers' day is the same without it.
type yard struct {
	*author
	dice
	// groups has one for each tractor. All are in the first site.
	groups []string
}

func newYard(a *author) *yard {
	y := &yard{author: a, dice: newDice(a.day.Seed, forTractors)}
	for i := range pick(y.dice, 0, 0, 1, 2, 4) {
		y.groups = append(y.groups, fmt.Sprint("cab", i+1))
	}
	return y
}

func (y *yard) writeGroups() {
	for _, group := range y.groups {
		y.line("  %s: {tractors: 1, history: %d}", group, pick(y.dice, 0, 1, 1, 300))
	}
}

func (y *yard) writeLoad() {
	if len(y.groups) == 0 {
		return
	}
	for _, onboard := range []bool{true, false} {
		y.line("  - {to: tractors, onboard: %v, rate: %d, commit: %d%%, action: 1ms..%v, repeat: %d%%, events: 1..3, size: %s}",
			onboard, y.between(3, 30), pick(y.dice, 5, 30, 80), pick(y.dice, 20*time.Millisecond, 2*time.Second), pick(y.dice, 5, 30),
			pick(y.dice, "10B..1KiB", "{50B: 90%, 16KiB: 10%}"))
	}
}

func (y *yard) writeReaders() {
	if len(y.groups) > 0 {
		y.line("  - {of: tractors, count: 2, replay: true}")
	}
}

// writeFaults aims some faults at tractors. On half of the days none of them loses a disk or takes a subject over.
func (y *yard) writeFaults() {
	if len(y.groups) == 0 {
		return
	}
	kinds := []string{
		"cut: %s", "cut: %s, backlog: 10s", "cut: %s, from: " + pick(y.dice, y.hosts...), "cut: outside, from: %s", "pause: %s",
		"kill: %s", "kill: %s, disk: synced", "dock: %s", "dock: %s", "stall: %s, by: 400ms", "clock: %s, by: " + pick(y.dice, "-48h", "1s", "48h"),
	}
	if y.oneIn(2) {
		kinds = append(kinds, "takeover: %s", "takeover: %s", "kill: %s, disk: old", "kill: %s, disk: empty")
	}
	for at := y.upTo(3 * time.Second); at < y.duration; at += y.upTo(pick(y.dice, 20*time.Millisecond, 400*time.Millisecond, 3*time.Second, 6*time.Second)) {
		lasts := y.upTo(pick(y.dice, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 5*time.Second, 2*limits.MinTractorLease))
		victim := pick(y.dice, pick(y.dice, y.groups...), pick(y.dice, y.groups...), "tractors")
		y.line("  - {at: %v, for: %v, %s}", at, lasts, strings.Replace(pick(y.dice, kinds...), "%s", victim, 1))
	}
}

// writeExpectations chooses the lease. It is short if a successor may have to wait it out,
// and on some other days so that it lapses. With a long one, nothing may be rejected.
func (y *yard) writeExpectations() {
	plan, err := scenario.Parse([]byte(y.text.String()))
	if err != nil || plan.Tractors == 0 { // Whoever runs the day reports the error.
		return
	}
	y.day.Lease = pick(y.dice, limits.MinTractorLease, limits.TractorLease, limits.TractorLease)
	for _, f := range plan.Faults {
		if len(f.Target.Tractors) > 0 && (f.Verb == scenario.Takeover || f.Disk == scenario.DiskOld || f.Disk == scenario.DiskEmpty) {
			y.day.Lease = limits.MinTractorLease
		}
	}
	if y.day.Lease == limits.TractorLease {
		y.line("  - {rejected: 0%%}")
	}
}
