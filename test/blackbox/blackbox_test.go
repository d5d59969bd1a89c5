//go:build long && linux

package blackbox

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the load and the faults; the timing is the machine's")
	duration = flag.Duration("duration", 150*time.Second, "how long the load and the faults last")
	ballast  = flag.Int("ballast", 0, "adds this many unrecorded steps of 4 KiB a second, so that logs are trimmed and shards copied")
	keep     = flag.String("keep", "", "a folder in which to keep the logs, the disks and the record")
	prebuilt = flag.String("programs", "", "a folder that has tessel and office, in place of building them")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	bin := *prebuilt
	if bin == "" {
		bin = t.TempDir()
		out, err := exec.Command("go", "build", "-o", bin, "../../cmd/tessel", "./office/cmd/office").CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	built := programs{filepath.Join(bin, "tessel"), filepath.Join(bin, "office")}
	t.Run("retiring", func(t *testing.T) {
		sh := shape{"retiring", 3, true, false}
		startMachine(t, built, folder(t, sh.name), sh).runErrands(rand.New(rand.NewPCG(*seed, 0)))
	})
	odd := *seed%2 == 1 // An archive would hide a loss of history, so each cluster has one with every second seed.
	for _, sh := range []shape{{"two sites of three", 3, true, odd}, {"a site of five", 5, false, !odd}} {
		t.Run(sh.name, func(t *testing.T) {
			t.Parallel()
			m, seeds := startMachine(t, built, folder(t, sh.name), sh), rand.New(rand.NewPCG(*seed, uint64(sh.servers)))
			first := m.phase(m.dir+"/record.json", func() {
				backUp := m.takeBackup
				if sh.archive {
					backUp = m.harmArchive
				}
				play(seeds, *duration, slices.Concat(m.load(), m.harms(), []actor{backUp}))
				m.settle()
				m.verifyJournals()
				m.noteDamage()
			})
			restored := m.phase(m.dir+"/restored.json", func() {
				m.restore(seeds)
				m.verifyJournals()
				m.noteDamage()
				m.stopAll()
			})
			if sh.full { // Its records have something for every rule.
				t.Run("doctored", func(t *testing.T) { doctor(t, first, restored) })
			}
		})
	}
}

func folder(t *testing.T, name string) string {
	if *keep == "" {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(*keep, fmt.Sprintf("seed%d-%s-", *seed, strings.ReplaceAll(name, " ", "-")))
	require.NoError(t, err)
	return dir
}

// actor does its part until the context ends, and leaves no fault behind.
type actor func(context.Context, *rand.Rand)

// phase runs a part of the check, and judges its record. The test ends if anything was wrong.
func (s *system) phase(recordFile string, run func()) *record {
	defer s.save(recordFile)
	run()
	r := s.summarize()
	if s.report(r); s.t.Failed() {
		s.t.FailNow()
	}
	return r
}

func play(seeds *rand.Rand, length time.Duration, actors []actor) {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	var all sync.WaitGroup
	for _, act := range actors {
		rng := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		all.Go(func() { act(ctx, rng) })
	}
	all.Wait()
}

func (s *system) load() []actor {
	all := append(s.feedReaders(), s.browse, s.browse, s.browse, s.decide, s.tendParked, s.shuffleSubjects, s.changeMind, s.crane.haveOutages, s.useLibrary, s.rereadJournals, s.watchBackup)
	call := func(c caller) {
		c.system = s
		all = append(all, c.run)
	}
	follow := func(subject string, onBoard bool, vias ...*node) {
		all = append(all, func(ctx context.Context, rng *rand.Rand) { s.follow(ctx, rng, subject, onBoard, vias...) })
	}
	for i := range 10 {
		c := caller{name: fmt.Sprint("caller", i)}
		if i < 2 {
			c.overHTTP = s.httpAs(operator)
		}
		call(c)
	}
	if s.TLS {
		call(caller{name: onlooker, overHTTP: s.httpAs(onlooker)})
	}
	for i, subject := range s.subjects[len(s.boxes)-2:] {
		call(caller{name: fmt.Sprint("lane", i), lane: subject})
		follow(subject, false, s.servers...)
	}
	for _, tr := range s.tractors {
		call(caller{name: tr.name, onBoard: tr})
		follow(tr.subject, true, tr.node)
	}
	return all
}

// summarize logs what the run covered, and gives the record.
func (s *system) summarize() *record {
	s.mu.Lock()
	defer s.mu.Unlock()
	answers, calls, faults, ends := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}
	for _, a := range s.Attempts {
		if a.Verb == send {
			answers[a.Receipt.Status.String()+"/"+a.Receipt.Refusal.GetCode()]++
		}
		for _, settlement := range a.Receipt.Settlements {
			answers["awaited/"+settlement.State.String()]++
		}
	}
	for _, c := range s.Calls {
		calls[fmt.Sprint(c.Target, "/", c.Status)]++
	}
	for _, f := range s.Faults {
		faults[f.Kind]++
	}
	for _, f := range s.Feeds {
		for _, page := range f.Pages {
			ends["fed"] += len(page.Entries)
		}
	}
	for _, r := range s.Rereads {
		ends["reread"] += len(r.Entries)
	}
	for _, b := range s.BackupStatuses {
		if b.Start-b.BackedUp > staleBackup {
			ends["sights of a stale backup"]++
		}
	}
	for _, e := range s.Endings {
		ends["entries"] += len(e.Journal)
		ends["rejected"] += len(e.Rejected)
		for _, c := range e.Commitments {
			ends["commitments"]++
			ends["repeats"] += int(c.Repeats)
			ends["fresh keys"] += int(c.FreshKeys)
			ends[c.State.String()+"/"+c.Settlement.GetBasis().String()]++
		}
		for _, link := range e.Journal {
			for _, name := range remarkable(link.Entry) {
				ends[name]++
			}
			for _, event := range link.Entry.Events {
				ends[event.Type]++
			}
			if begin := link.Entry.Begin; begin != nil {
				ends["epochs on a "+begin.Host.GetClass().String()]++
			}
		}
	}
	s.t.Logf("seed %d, after %.0f s: %d requests, %d reads, %d crane calls, %d faults\nanswers: %v\ncalls: %v\nfaults: %v\nendings: %v\n"+
		"%d rulings, %d discards, %d requests through a server that was cut off, %d overtaken decisions, %d stays after a move, %d lookups under another subject", *seed, s.now().Seconds(),
		len(s.Requests), len(s.Reads), len(s.Calls), len(s.Faults), answers, calls, faults, ends,
		len(s.Rulings), len(s.Discards), len(s.HeldUp), len(s.Overtaken), len(s.Stays), len(s.Strays))
	return s.copyToDoctor()
}

// remarkable names what an entry has that only a failing handler or an operator brings about.
func remarkable(e *pb.Entry) []string {
	var names []string
	switch p := e.Parked; {
	case p.GetRequest() != nil:
		names = append(names, "parked requests")
	case p.GetCause().GetTimer() != "":
		names = append(names, "parked timers")
	case p != nil:
		names = append(names, "parked messages")
	case discarded(e):
		names = append(names, "discarded")
	}
	for _, change := range e.Commitments {
		if change.HandlerFailure != "" {
			names = append(names, "failed outcome handlers")
		}
	}
	return names
}

func (s *system) report(r *record) {
	j := judge(r)
	for rule, found := range j.broken {
		s.t.Errorf("%s: broken %d times, such as", rule, len(found))
		for _, text := range found[:min(3, len(found))] {
			s.t.Logf("%.1500s", text)
		}
	}
	s.t.Logf("%d rules were applied, and %d broken", len(j.applied), len(j.broken))
}

func (s *system) save(path string) {
	if *keep == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	data, err := json.Marshal(map[string]any{"Began": s.began, "Record": s.record})
	must(err)
	must(os.WriteFile(path, data, 0o600))
}
