// Package slowness finds out whether this server is much slower than its peers, by link, disk or CPU.
//
// Each server times round trips to a few neighbours. Five times a second it tells each how that one
// compares with the rest. A server that most of its neighbours keep finding slow gives up its work.
// journal/slow-servers.md has the reasons for the figures.
package slowness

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
	farWorseBy    = 6
	slowRoundTrip = 20 * time.Millisecond
	slowFlush     = 10 * time.Millisecond

	// A slow period adds slowCost to a score, and another takes one off. So a second of them reaches
	// slowScore, and one in four never does. maxScore lets links that stall at different times add up.
	slowCost  = 3
	slowScore = 5 * slowCost
	maxScore  = 7 * slowCost

	// busyCPU is how much of a period a server may use its cores, and still have room for half as much work again.
	busyCPU       = period * 2 / 3
	overloadedCPU = period * 3 / 4
	// longPause is how late a server's timers are when it is short of CPU.
	longPause = slowRoundTrip / 2
	// A server that is starved falls further behind with every period, so its neighbours need fewer to agree.
	starvedPause, starvedPeriods = 4 * longPause, 3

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
	// Loss is the share of its packets to this server that it repeats, if that matters. UsualLoss is the most on its other links.
	Loss, UsualLoss float32
	Load            load
	// Usage is the neighbour's usual one. Version 6 ends its reports before it.
	Usage usage
}

// usage is how much of a period a server used its cores, and how many it has. Zero is unknown.
type usage struct {
	CPU   time.Duration
	Cores uint32
}

// merelyBusy reports whether a server's own work fills its cores, beside a peer that has no more cores and much the same to do.
// Its round trips are then slow for no fault of its own, and whoever took all its work would be slower still.
func (u usage) merelyBusy(peer usage) bool {
	return u.CPU >= busyCPU && u.Cores >= peer.Cores && u.CPU < worseBy*peer.CPU
}

// load is how much more work a server could take.
type load uint8

const (
	light load = iota
	// A busy server takes a slow one's work only if that is farWorseBy times slower, and an overloaded one never.
	busy
	overloaded
)

// loadOf takes a server's usual CPU time in a period, pause and round trip.
func loadOf(cpu, pause, roundTrip time.Duration) load {
	switch {
	case cpu >= overloadedCPU || pause >= 3*longPause || roundTrip >= 2*slowRoundTrip:
		return overloaded
	case cpu >= busyCPU || pause >= longPause || roundTrip >= slowRoundTrip:
		return busy
	}
	return light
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

// addRoundTrips goes by a period's shortest if that is slow too. Late packets show in it, and the pauses that every busy server has do not.
func (s *score) addRoundTrips(took, usual spread) {
	if usual.shortest > 0 && took.shortest >= max(worseBy*usual.shortest, slowRoundTrip) {
		s.add(took.shortest, usual.shortest, slowRoundTrip)
	} else {
		s.add(took.longest, usual.longest, slowRoundTrip)
	}
}

// spread describes a period's round trips.
type spread struct{ shortest, longest time.Duration }

type scores struct {
	roundTrips, flushes score
	load                load
	usage               usage
	// lossIn and usualLoss are as it reported them, and lossOut is lossIn for the other direction.
	lossIn, lossOut, usualLoss float32
	// age is the periods since the last report.
	age int
}

// judge decides whether this server is slow. It has no clock or lock.
type judge struct {
	neighbours map[string]*scores
	// flush is this server's mean in the last period, or zero. pauses has how late its timers were.
	flush  time.Duration
	pauses history
	// usage is its highest of the last few periods.
	usage     usage
	probation Probation
	reason    string
	// shed says that the server has given up its work.
	shed bool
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
	s.age, s.load, s.usage = 0, r.Load, r.Usage
	s.roundTrips, s.lossIn, s.usualLoss = r.RoundTrips, r.Loss, r.UsualLoss
	s.flushes.add(j.flush, r.UsualFlush, slowFlush)
}

func (j *judge) noteLoss(to string, share float32) {
	if s := j.neighbours[to]; s != nil {
		s.lossOut = share
	}
}

// endPeriod takes this server's mean flush and longest pause. One that is warming up has reason to be slow, and no work to give up.
func (j *judge) endPeriod(flush, pause time.Duration, warmingUp bool) {
	j.flush = flush
	j.pauses.add(pause)
	for _, s := range j.neighbours {
		s.age++
	}
	maps.DeleteFunc(j.neighbours, func(_ string, s *scores) bool { return s.age > reportLasts })
	found := ""
	if !warmingUp {
		found = j.finding()
	}
	j.probation.Pass(period, found != "")
	// The reason for a drain stays, since each change is news to the whole site.
	if !j.probation.Holds() {
		j.reason = ""
	} else if found != "" && !j.shed {
		j.reason = found
	}
}

// finding says how most neighbours find this server slow, or returns "".
func (j *judge) finding() string {
	enough := int32(slowScore)
	if j.starved() {
		enough = starvedPeriods * slowCost
	}
	link, slowLink := j.majority(enough, func(s *scores) score {
		if j.usage.merelyBusy(s.usage) {
			return score{}
		}
		return s.roundTrips
	})
	disk, slowDisk := j.majority(slowScore, func(s *scores) score { return s.flushes })
	switch pause := j.pauses.usual(); {
	case slowLink && pause >= longPause:
		return fmt.Sprintf("it waits up to %v for a CPU, and round trips to it take %v", round(pause), link)
	case slowLink:
		return fmt.Sprint("round trips to it take ", link)
	case slowDisk:
		return fmt.Sprint("its flushes take ", disk)
	}
	return j.loss()
}

// loss says how many packets are lost, if that is so on most links and on no others.
func (j *judge) loss() string {
	var shares []float32
	for _, s := range j.neighbours {
		if share := max(s.lossIn, s.lossOut); share > worseBy*s.usualLoss && (s.load < overloaded || j.shed) {
			shares = append(shares, share)
		}
	}
	if !j.most(len(shares)) {
		return ""
	}
	return fmt.Sprintf("its links lose %.0f%% of their packets", 100*slices.Min(shares))
}

func (j *judge) most(neighbours int) bool {
	return neighbours >= fewestNeighbours && 2*neighbours > len(j.neighbours)
}

// starved reports whether this server waited long for a CPU in each of the last periods. One stall shows in only one.
func (j *judge) starved() bool {
	return slices.Min(j.pauses[len(j.pauses)-starvedPeriods:]) >= starvedPause
}

// majority returns the middle one of the scores that are slow, if most are. A neighbour with no room cannot start
// a drain, which would overload it, but may prolong one, which is what took its room.
func (j *judge) majority(enough int32, of func(*scores) score) (score, bool) {
	var slow []score
	for _, s := range j.neighbours {
		hasRoom := s.load == light || s.load == busy && of(s).Took >= farWorseBy*of(s).Usual
		if of(s).Points >= enough && (hasRoom || j.shed) {
			slow = append(slow, of(s))
		}
	}
	if !j.most(len(slow)) {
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

// recent is the most of the last few periods.
func (h *history) recent() time.Duration { return slices.Max(h[len(h)-starvedPeriods:]) }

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
