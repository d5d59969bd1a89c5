// Package limp finds out whether this server is much slower than its peers, by link, disk or CPU.
//
// Each server times round trips to a few neighbours. Five times a second it tells each how that one
// compares with the rest. A server that most of its neighbours keep finding slow gives up its work.
// journal/slow-servers.md has the reasons for the figures.
package limp

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// period is what one report covers.
	period = 200 * time.Millisecond

	// A period counts against a server if its time is worseBy times the usual one, and not too short to matter.
	worseBy       = 3
	slowRoundTrip = 20 * time.Millisecond
	slowFlush     = 10 * time.Millisecond

	// A slow period adds slowCost to a score, and another takes one off. So a second of them reaches
	// slowScore, and one in four never does. maxScore lets links that stall at different times add up.
	slowCost  = 3
	slowScore = 5 * slowCost
	maxScore  = 7 * slowCost

	// busyCPU is how much of a period a server may use its cores, and still have room for half as much work again.
	busyCPU = period * 2 / 3
	// longPause is how late a server's timers are when it is short of CPU.
	longPause = slowRoundTrip / 2

	// fewestNeighbours tells a slow server from one slow link.
	fewestNeighbours = 2
	// reportLasts is how many periods a neighbour's word counts for.
	reportLasts = 10
)

// report is what a neighbour says at the end of a period.
type report struct {
	// RoundTrips compares those to this server with those to others. It is a running score, since a bad link loses reports.
	RoundTrips score
	// UsualFlush is the neighbour's own.
	UsualFlush time.Duration
	// Busy says that it has no room for more work.
	Busy bool
}

// busy takes a server's usual CPU time in a period, pause and round trip.
func busy(cpu, pause, roundTrip time.Duration) bool {
	return cpu >= busyCPU || pause >= longPause || roundTrip >= slowRoundTrip
}

// score counts how a neighbour has compared with this server in one respect.
type score struct {
	Points int32
	// Took and Usual are from the last slow period.
	Took, Usual time.Duration
}

// add ignores a period in which either time is unknown.
func (s *score) add(took, usual, least time.Duration) {
	switch {
	case took == 0 || usual == 0:
	case took >= max(worseBy*usual, least):
		*s = score{min(s.Points+slowCost, maxScore), took, usual}
	default:
		s.Points = max(s.Points-1, 0)
	}
}

type scores struct {
	roundTrips, flushes score
	busy                bool
	// age is the periods since the last report.
	age int
}

// judge decides whether this server is slow. It has no clock or lock.
type judge struct {
	neighbours map[string]*scores
	// flush is this server's mean in the last period, or zero. pauses has how late its timers were.
	flush     time.Duration
	pauses    history
	probation Probation
	reason    string
}

func (j *judge) hear(from string, r report) {
	if j.neighbours == nil {
		j.neighbours = map[string]*scores{}
	}
	s := j.neighbours[from]
	if s == nil {
		s = new(scores)
		j.neighbours[from] = s
	}
	s.age, s.busy = 0, r.Busy
	s.roundTrips = r.RoundTrips
	s.flushes.add(j.flush, r.UsualFlush, slowFlush)
}

// endPeriod takes this server's mean flush and longest pause.
func (j *judge) endPeriod(flush, pause time.Duration) {
	j.flush = flush
	j.pauses.add(pause)
	for _, s := range j.neighbours {
		s.age++
	}
	maps.DeleteFunc(j.neighbours, func(_ string, s *scores) bool { return s.age > reportLasts })
	found := j.finding()
	j.probation.Pass(period, found != "")
	// The first reason stays, since each change is news to the whole site.
	if !j.probation.Holds() {
		j.reason = ""
	} else if j.reason == "" {
		j.reason = found
	}
}

// finding says how most neighbours find this server slow, or returns "".
func (j *judge) finding() string {
	link, slowLink := j.majority(func(s *scores) score { return s.roundTrips })
	disk, slowDisk := j.majority(func(s *scores) score { return s.flushes })
	switch pause := j.pauses.usual(); {
	case slowLink && pause >= longPause:
		return fmt.Sprintf("it waits up to %v for a CPU, and round trips to it take %v", round(pause), link)
	case slowLink:
		return fmt.Sprint("round trips to it take ", link)
	case slowDisk:
		return fmt.Sprint("its flushes take ", disk)
	}
	return ""
}

// majority returns the middle one of the scores that are slow, if most are. A busy neighbour cannot start
// a drain, which would overload it, but may prolong one, which is what made it busy.
func (j *judge) majority(of func(*scores) score) (score, bool) {
	var slow []score
	for _, s := range j.neighbours {
		if of(s).Points >= slowScore && (!s.busy || j.probation.Holds()) {
			slow = append(slow, of(s))
		}
	}
	if len(slow) < fewestNeighbours || 2*len(slow) <= len(j.neighbours) {
		return score{}, false
	}
	slices.SortFunc(slow, func(a, b score) int { return cmp.Compare(a.Took, b.Took) })
	return slow[len(slow)/2], true
}

func (s score) String() string {
	return fmt.Sprintf("%v, against %v for other servers", round(s.Took), round(s.Usual))
}

func round(d time.Duration) time.Duration {
	if d < 10*time.Millisecond {
		return d.Round(100 * time.Microsecond)
	}
	return d.Round(time.Millisecond)
}

// history has one time for each of the last periods, newest last. Zero means unknown.
type history [16]time.Duration

func (h *history) add(latest time.Duration) {
	copy(h[:], h[1:])
	h[len(h)-1] = latest
}

func (h *history) latest() time.Duration { return h[len(h)-1] }

// usual is the upper quartile, so that servers which take turns at being slow excuse each other.
// It is unknown if the latest time is, and no less than that, so that it keeps up when all turn slow at once.
func (h *history) usual() time.Duration {
	if h.latest() == 0 {
		return 0
	}
	sorted := *h
	known := slices.DeleteFunc(sorted[:], func(d time.Duration) bool { return d == 0 })
	slices.Sort(known)
	return max(known[len(known)*3/4], h.latest())
}
