package seeded

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/behaviour/serving"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/test/errand"
)

const (
	outsideAddress = nemesis.Outside + ":1"
	dataDir        = "/data"
)

// fleet is a day's machines and network. Make it inside a synctest bubble.
type fleet struct {
	day      *Day
	plan     *scenario.Plan
	log      *slog.Logger
	network  *fault.MemNetwork
	archive  *fault.Archive
	lifts    *lifts
	bookings *bookings
	mishaps  *mishaps
	// These are nil on a day without expiry.
	scribe   *scribe
	asking   *reach.Asking
	machines []*machine
	sites    []*site
	// spoke has a channel for each topic of log lines. It offers each process as
	// it logs one, to whoever is listening just then.
	spoke [topics]chan *machine
	// lives counts the processes that have not wound down.
	lives sync.WaitGroup
}

func newFleet(day *Day, plan *scenario.Plan, log *slog.Logger) *fleet {
	f := &fleet{day: day, plan: plan, log: log, lifts: newLifts(), bookings: newBookings(), mishaps: newMishaps(), archive: fault.NewArchive(day.Seed), network: fault.NewMemNetwork(day.Seed, day.Latency/5, day.Latency)}
	for topic := range f.spoke {
		f.spoke[topic] = make(chan *machine)
	}
	if day.has(Expiry) {
		f.scribe, f.asking = newScribe(day.KeepHistory-frozenFor(plan)), new(reach.Asking)
	}
	nemesis.SetDistances(plan, &f.network.Cuts)
	var peers []string
	for number := range uint32(plan.Servers) {
		peers = append(peers, plan.ServerName(number)+":1")
	}
	others := map[string]node.OtherSite{}
	for _, planned := range plan.Sites {
		s := &site{name: planned.Name}
		var founders []node.Member
		for _, number := range planned.Servers {
			m := f.newMachine(serving.Config(plan, number, peers), number, s)
			if m.installed && m.stores() {
				founders = append(founders, node.Member{Name: m.cfg.Name, Address: peers[number]})
			}
			f.machines, s.machines = append(f.machines, m), append(s.machines, m)
		}
		others[s.name] = node.OtherSite{Servers: founders, Shards: day.Shards, Host: true}
		for _, m := range s.machines {
			m.cfg.Servers, m.cfg.Others = founders, others
		}
		f.sites = append(f.sites, s)
	}
	return f
}

func (f *fleet) newMachine(cfg node.Config, number uint32, s *site) *machine {
	cfg.Shards, cfg.LogBudget, cfg.APIListen = f.day.Shards, f.day.LogBudget, cfg.Name+":2"
	cfg.SegmentBytes, cfg.HistoryWait, cfg.PacksAll = f.day.SegmentBytes, f.day.HistoryWait, f.day.Packs
	if f.day.has(Upgrade) {
		cfg.FoundsAt = version.Oldest
	}
	if !slices.Contains(f.plan.Groups[workers].Servers, number) {
		cfg.DataDir = dataDir
		if sizes := f.day.CacheBytes; sizes != nil {
			cfg.CacheBytes = sizes[int(number)%len(sizes)]
		}
		f.giveArchive(&cfg)
		cfg.KeepHistory, cfg.IDMemory = f.day.setting(), f.asking.Longest
	}
	if f.day.retires() {
		cfg.Kinds = slices.Clip(append(cfg.Kinds, errand.Kind().Hosted()))
	}
	if f.day.losesHistory() {
		cfg.Kinds = slices.Clip(append(cfg.Kinds, f.lifts.hosted))
	}
	if f.day.mends() {
		cfg.Kinds = slices.Clip(append(cfg.Kinds, f.mishaps.hosted))
	}
	if f.day.has(OldKeys) {
		cfg.Kinds = slices.Clip(append(cfg.Kinds, f.bookings.hosted))
	}
	m := &machine{
		fleet: f, cfg: cfg, site: s, dice: newDice(f.day.Seed, uint64(number)+1), disks: map[scenario.Disk]*vfs.MemFS{},
		luck:      newDice(f.day.Seed, forLuck+uint64(number)),
		installed: !slices.Contains(f.plan.Groups[joiners].Servers, number),
	}
	m.program = m.serve
	return m
}

func (m *machine) stores() bool { return m.cfg.DataDir != "" }

// forRunner adds the machines that no fault strikes.
func (f *fleet) forRunner() runner.Fleet {
	sturdy := func(name string) env.Env {
		return env.Env{Machine: name, FS: vfs.NewMem(), Net: f.network.Boot(name), Clock: fault.NewFakeClock()}
	}
	whole := runner.Fleet{Network: &nemesis.Wiring{Cuts: &f.network.Cuts}, Outside: sturdy(nemesis.Outside), OutsideAddress: outsideAddress, Recall: f.recall(), Asking: f.asking}
	for _, s := range f.sites {
		whole.Callers = append(whole.Callers, sturdy(nemesis.CallersOf(s.name)))
	}
	for _, m := range f.machines {
		whole.Servers, whole.APIs = append(whole.Servers, m), append(whole.APIs, m.cfg.APIListen)
	}
	return whole
}
