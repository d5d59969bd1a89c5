package seeded

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// mostServers is the size of the largest site, without its worker.
const mostServers = 6

// author writes one day.
type author struct {
	dice
	day      *Day
	text     strings.Builder
	duration time.Duration
	// hosts has a group for each process, and servers for each that stores something.
	hosts, servers []string
	sites          []string
	yard           *yard
}

// forHistory has dice of its own, which leaves the rest of each seed's day as it was.
const forHistory = 1 << 50

// Draw returns the day of a seed, which may have any of the allowed extras.
func Draw(seed uint64, allowed []Extra) *Day {
	a := &author{dice: newDice(seed, 0), day: &Day{Seed: seed}}
	a.duration = time.Duration(a.between(8, 20)) * time.Second
	if a.oneIn(5) {
		a.duration += placement.RepairAfter
	}
	a.day.Shards = a.between(1, 4)
	a.day.LogBudget = pick[int64](a.dice, 32<<10, 64<<10, 256<<10, 0)
	a.day.Latency = pick(a.dice, 300*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond)
	a.day.Flush = pick(a.dice, 100*time.Microsecond, time.Millisecond, 8*time.Millisecond)
	history := newDice(seed, forHistory)
	a.day.SegmentBytes, a.day.HistoryWait = pick[int64](history, 1<<10, 2<<10, 4<<10, 16<<10, 0), pick(history, time.Second, 35*time.Second, 0)
	a.day.Packs = pick(history, false, false, true)
	a.line("seed: %d\nduration: %v", seed, a.duration)
	if a.drawExtras(allowed); a.day.has(Labels) && !a.day.has(Upgrade) {
		a.line("labels: true")
	}
	if a.day.asks() {
		a.line("questions: true")
	}
	if a.day.has(Stops) {
		a.line("stops: true")
	}
	a.yard = newYard(a)
	a.fleet()
	a.yard.writeGroups()
	a.writeRooms()
	a.load()
	a.yard.writeReaders()
	a.faults()
	a.yard.writeFaults()
	a.extraFaults()
	a.expectations()
	a.yard.writeExpectations()
	slices.SortStableFunc(a.day.Mischief, func(x, y Mischief) int { return cmp.Compare(x.At, y.At) })
	a.day.Scenario = a.text.String()
	return a.day
}

func (a *author) expectations() {
	a.line("expect:")
	overruled := slices.ContainsFunc(a.day.Mischief, func(m Mischief) bool { return m.Kind == Overrule })
	switch {
	case a.day.has(CannotAsk) && !overruled:
		a.line("  - {of: subjects, cancelled: 0%%}")
	case a.day.has(CannotAsk):
		a.line("  - {of: few, cancelled: 0%%}") // The operator meddles only with the hot ones.
	case !overruled:
		a.line("  - {in_doubt: 0%%, once: 100%%, person: 0%%}")
	default:
		a.line("  - {in_doubt: 0%%}")
	}
}

func (a *author) line(format string, args ...any) { fmt.Fprintf(&a.text, format+"\n", args...) }

func (a *author) fleet() {
	founders, joining, working := pick(a.dice, 3, 3, 3, 4, 5, 5), pick(a.dice, 0, 0, 1, 2), pick(a.dice, 0, 0, 0, 1)
	joining = min(joining, mostServers-founders)
	first, subjects := founders+joining+working, a.between(6, 24)
	if a.sites = []string{"site1"}; a.oneIn(6) {
		a.sites = append(a.sites, "site2")
		a.line("fleet: {sites: 2, servers: [%d, %d], subjects: [%d, 4], tractors: [%d, 0], site_rtt: %v, can_ask: %v}",
			first, placement.Copies, subjects, len(a.yard.groups), a.upTo(40*time.Millisecond), !a.day.has(CannotAsk))
	} else {
		a.line("fleet: {servers: %d, subjects: %d, tractors: %d, can_ask: %v}", first, subjects, len(a.yard.groups), !a.day.has(CannotAsk))
	}
	a.line("groups:\n  hot: {subjects: %d, in: site1, history: %d}\n  few: {subjects: 3, history: 0}", a.between(1, 2), pick(a.dice, 1, 1, 300))
	for i := range founders {
		a.host(fmt.Sprint("founder", i+1), "site1")
	}
	for i := range placement.Copies * (len(a.sites) - 1) {
		a.host(fmt.Sprint("abroad", i+1), "site2")
	}
	if joining > 0 {
		a.line("  %s: {servers: %d, in: site1}", joiners, joining)
	}
	for i := range joining {
		a.host(fmt.Sprint("joiner", i+1), joiners)
		a.meddle(Join, a.upTo(a.duration/2), 0)
	}
	if a.servers = slices.Clone(a.hosts); working > 0 {
		a.host(workers, "site1")
	}
	for range a.between(0, founders+joining-placement.Copies) {
		a.meddle(Remove, a.upTo(a.duration), 0)
	}
}

func (a *author) host(group, in string) {
	a.hosts = append(a.hosts, group)
	a.line("  %s: {servers: 1, in: %s}", group, in)
}

func (a *author) load() {
	stream := func(to string, rate int, more string) {
		a.line("  - {to: %s, rate: %d, commit: %d%%, action: 1ms..%v, repeat: %d%%, events: 1..3, size: %s%s}", to, rate,
			pick(a.dice, 5, 30, 80), pick(a.dice, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second), pick(a.dice, 5, 30),
			pick(a.dice, "10B..100B", "10B..1KiB", "{50B: 97%, 16KiB: 3%}"), more)
	}
	a.line("load:")
	stream("subjects", a.between(10, 40), fmt.Sprint(", skew: ", pick(a.dice, 0, 1)))
	stream("hot", a.between(5, 30), "")
	burst := a.upTo(a.duration - time.Second)
	stream("hot", 300, fmt.Sprintf(", during: %v..%v", burst, burst+a.upTo(time.Second)))
	a.yard.writeLoad()
	a.extraLoad()
	a.line("readers:\n  - {of: hot, count: 2}\n  - {of: subjects, count: 2, replay: true}")
}

func (a *author) meddle(kind MischiefKind, at, lasts time.Duration) {
	a.day.Mischief = append(a.day.Mischief, Mischief{Kind: kind, At: at, For: min(lasts, a.duration-at), Dice: a.Uint64()})
}

// strike adds one fault of some kind to the day.
type strike func(at, lasts time.Duration)

// faults come in clusters, so that one strikes while the last is being dealt
// with. Each day leaves some kinds out, which lets the others go deeper.
func (a *author) faults() {
	var kinds []strike
	all := a.faultKinds()
	if len(a.servers) > placement.Copies*len(a.sites) && a.oneIn(2) {
		// A change of members is over in moments, and would seldom meet a fault by chance.
		kinds = append(kinds, a.mischief(Ambush), a.mischief(Ambush), a.mischief(Ambush), a.mischief(Dither))
	}
	for range a.between(2, len(all)) {
		kinds = append(kinds, pick(a.dice, all...))
	}
	a.line("faults:")
	lasts := a.lasting()
	if a.duration > placement.RepairAfter {
		lasts += placement.RepairAfter
	}
	a.kill(a.upTo(5*time.Second), lasts, pick(a.dice, a.hosts...))
	calm := pick(a.dice, time.Second, 3*time.Second, 6*time.Second)
	for at := a.upTo(calm); at < a.duration; at += a.upTo(pick(a.dice, 20*time.Millisecond, 400*time.Millisecond, calm, calm)) {
		pick(a.dice, kinds...)(at, a.lasting())
	}
}

func (a *author) lasting() time.Duration {
	return a.upTo(pick(a.dice, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 5*time.Second))
}

func (a *author) faultKinds() []strike {
	plain := func(verb scenario.Verb, rest func() string) strike {
		return func(at, lasts time.Duration) { a.line("  - {at: %v, for: %v, %s: %s}", at, lasts, verb, rest()) }
	}
	host := func() string { return pick(a.dice, a.hosts...) }
	return []strike{
		func(at, lasts time.Duration) { a.kill(at, lasts, a.victims()) },
		func(at, lasts time.Duration) { a.kill(at, lasts, pick(a.dice, a.victims(), pick(a.dice, a.sites...))) },
		plain(scenario.Pause, a.victims),
		plain(scenario.Cut, a.victims),
		plain(scenario.Cut, func() string { return pick(a.dice, host(), "hot", "outside") + ", from: " + a.victims() }),
		plain(scenario.Stall, func() string { return fmt.Sprintf("%s, by: %v", a.victims(), a.lasting()) }),
		plain(scenario.Clock, func() string {
			return fmt.Sprintf("%s, by: %v", a.victims(), pick[time.Duration](a.dice, -1, 1)*pick(a.dice, time.Second, time.Minute, 48*time.Hour))
		}),
		plain(scenario.Drain, func() string { return pick(a.dice, a.servers...) }),
		plain(scenario.Takeover, func() string { return pick(a.dice, "hot", "few") }),
		a.mischief(OneWayCut), a.mischief(SlowLink), a.mischief(Move), a.mischief(Restart),
		a.mischief(Ambush), a.mischief(FullDisk), a.mischief(Damage), a.mischief(Overrule), a.mischief(Dither),
	}
}

func (a *author) mischief(kind MischiefKind) strike {
	return func(at, lasts time.Duration) { a.meddle(kind, at, lasts) }
}

// victims names one process, two, or those that run the hot subjects.
func (a *author) victims() string {
	one, other := pick(a.dice, a.hosts...), pick(a.dice, a.hosts...)
	return pick(a.dice, one, one, one, "hot", fmt.Sprintf("[%s, %s]", one, other))
}

func (a *author) kill(at, lasts time.Duration, victims string) {
	a.line("  - {at: %v, for: %v, kill: %s, disk: %s}", at, lasts, victims, pick(a.dice, disks...))
}
