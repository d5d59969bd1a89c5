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
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the load and the faults; the timing is the machine's")
	duration = flag.Duration("duration", 150*time.Second, "how long the load and the faults last")
	keep     = flag.String("keep", "", "a folder in which to keep the logs, the disks and the record")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "tessel")
	out, err := exec.Command("go", "build", "-o", binary, "../../cmd/tessel").CombinedOutput()
	require.NoError(t, err, "%s", out)
	for _, servers := range []int{3, 5} {
		t.Run(fmt.Sprint(servers, " servers"), func(t *testing.T) {
			t.Parallel()
			s := startSite(t, binary, folder(t, servers), servers)
			defer s.save()
			s.play(rand.New(rand.NewPCG(*seed, uint64(servers))))
			s.settle()
			r := s.finish()
			for rule, found := range judge(r).broken {
				t.Errorf("%s: broken %d times, such as", rule, len(found))
				for _, text := range found[:min(3, len(found))] {
					t.Logf("%.1500s", text)
				}
			}
			if !t.Failed() && servers == 3 { // Once is enough.
				t.Run("doctored", func(t *testing.T) { doctor(t, r) })
			}
		})
	}
}

func folder(t *testing.T, servers int) string {
	if *keep == "" {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(*keep, fmt.Sprintf("seed%d-of%d-", *seed, servers))
	require.NoError(t, err)
	return dir
}

// play runs the load and the faults. Afterwards every process is up, and every link whole.
func (s *site) play(seeds *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	var all sync.WaitGroup
	spawn := func(actor func(context.Context, *rand.Rand)) {
		rng := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		all.Go(func() { actor(ctx, rng) })
	}
	call := func(c caller) {
		spawn(func(ctx context.Context, rng *rand.Rand) {
			c.site, c.rng = s, rng
			c.run(ctx)
		})
	}
	for i := range 10 {
		call(caller{name: fmt.Sprint("caller", i), overHTTP: i < 2})
	}
	for i, subject := range s.subjects[plainSubjects-2:] {
		call(caller{name: fmt.Sprint("lane", i), lane: subject})
		spawn(func(ctx context.Context, rng *rand.Rand) { s.follow(ctx, rng, subject, false, s.servers...) })
	}
	for _, tr := range s.tractors {
		call(caller{name: tr.name, onBoard: tr})
		spawn(func(ctx context.Context, rng *rand.Rand) { s.follow(ctx, rng, tr.subject, true, tr.process) })
		spawn(func(ctx context.Context, rng *rand.Rand) { s.harmTractor(ctx, rng, tr) })
	}
	for _, actor := range []func(context.Context, *rand.Rand){s.browse, s.browse, s.browse, s.decide, s.shuffleSubjects, s.harmServers} {
		spawn(actor)
	}
	all.Wait()
}

// finish stops every process, logs what the run covered, and gives the record.
func (s *site) finish() *record {
	var cpu time.Duration
	all := s.servers
	for _, tr := range s.tractors {
		all = append(all, tr.process)
	}
	for _, p := range all {
		p.kill()
		cpu += p.cpu
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	answers, faults, ends := map[string]int{}, map[string]int{}, map[string]int{}
	for _, a := range s.Attempts {
		if a.Verb == send {
			answers[a.Receipt.Status.String()+"/"+a.Receipt.Refusal.GetCode()]++
		}
	}
	for _, f := range s.Faults {
		faults[f.Kind]++
	}
	for _, e := range s.Endings {
		ends["entries"] += len(e.Journal)
		ends["epochs"] += int(e.Description.Epoch)
		ends["rejected"] += len(e.Rejected)
		for _, c := range e.Commitments {
			ends[c.State.String()+"/"+c.Settlement.GetBasis().String()]++
		}
	}
	s.t.Logf("seed %d: %d requests, %d reads, %d crane calls, %d faults, %.1f cores\nanswers: %v\nfaults: %v\nendings: %v", *seed,
		len(s.Requests), len(s.Reads), len(s.Calls), len(s.Faults), cpu.Seconds()/s.now().Seconds(), answers, faults, ends)
	return s.copyToDoctor()
}

func (s *site) save() {
	if *keep == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	data, err := json.Marshal(map[string]any{"Began": s.began, "Record": s.record})
	must(err)
	must(os.WriteFile(s.dir+"/record.json", data, 0o600))
}
