package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

// The terms on which the targets are set.
const (
	targetCores    = 4
	targetSubjects = 200_000
	targetRate     = 50_000
	targetHold     = 30 * time.Second
	// overloadPatience is how long callers wait under overload.
	overloadPatience = 2 * time.Second
)

// The tests. Each has new servers.
const (
	peakTest  = "peak"
	waitsTest = "waits"
	// These four are at peak too: commitments with an action in the process or by HTTP, without chosen keys and with.
	commitTest   = "commit"
	keysTest     = "commit-keys"
	httpTest     = "http"
	httpKeysTest = "http-keys"
	// These two offer twice the rate that Tessel reached in commitTest and keysTest.
	overloadTest     = "overload"
	overloadKeysTest = "overload-keys"
	killTest         = "kill"
	freezeTest       = "freeze"
)

var allTests = []string{peakTest, waitsTest, commitTest, keysTest, httpTest, httpKeysTest, overloadTest, overloadKeysTest, killTest, freezeTest}

// overloads gives each test of overload the test of its peak.
var overloads = map[string]string{overloadTest: commitTest, overloadKeysTest: keysTest}

// takes reports whether a system can be given a test.
func takes(system, test string) bool {
	switch test {
	case commitTest, keysTest:
		return system == tessel || system == baseline || system == postgres
	case httpTest, httpKeysTest:
		return system == tessel || system == baseline
	case overloadTest, overloadKeysTest:
		return system == tessel
	case killTest, freezeTest:
		return !isPostgres(system) // It has no failover.
	}
	return true
}

// terms are the settings that runs must share to be in one table.
type terms struct {
	Cores, Subjects, Concurrency, Rate, FaultRate int
	Peak, PeerPeak, Waits, Warmup                 time.Duration
}

// plan is what the flags ask for.
type plan struct {
	Terms                                 terms
	systems, tests                        []string
	repeats                               int
	postgresBin, baselineBin, resultsFile string
}

const usage = `Usage: bench/run [flags]

Compares Tessel with PostgreSQL, NATS JetStream and etcd. Data goes under TMPDIR, which must be on a real disk.
Exits 0 if Tessel meets every target, 3 if it misses one or the run cannot show it, and 1 if a run fails.

  bench/run --quick                                                about 4 minutes
  bench/run --targets --baseline V4/tessel                         about 40 minutes
  bench/run --baseline V4/tessel                                   about 60 minutes

`

// quick holds the defaults that --quick changes.
var quick = map[string]string{"repeats": "1", "peak": "5s", "waits": "5s", "warmup": "1s", "subjects": "50000"}

// forTargets holds those that --targets changes.
var forTargets = map[string]string{"systems": "tessel,postgres", "tests": "peak,waits,commit,commit-keys,http-keys,overload,overload-keys"}

func parsePlan(args []string) (plan, error) {
	var p plan
	t := &p.Terms
	flags := pflag.NewFlagSet("bench/run", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Usage = func() { fmt.Fprint(os.Stderr, usage, flags.FlagUsages()) }
	short := flags.Bool("quick", false, "one repeat of short runs on 50,000 subjects, unless other flags say otherwise")
	onlyTargets := flags.Bool("targets", false, "leave out the systems and tests that no target needs")
	flags.StringVar(&p.baselineBin, "baseline", "", "version 4's tessel program, which adds the system baseline")
	flags.StringSliceVar(&p.systems, "systems", usualSystems, "which to run; postgres-heads also checks an epoch in a row for each subject")
	flags.StringSliceVar(&p.tests, "tests", allTests, "which to run")
	flags.IntVar(&p.repeats, "repeats", 3, "how often to run each")
	flags.DurationVar(&t.Peak, "peak", targetHold, "how long to hold the peak rate")
	flags.DurationVar(&t.PeerPeak, "peer-peak", 0, "a shorter hold for the peers (default: as --peak)")
	flags.DurationVar(&t.Waits, "waits", 30*time.Second, "how long to measure waits")
	flags.DurationVar(&t.Warmup, "warmup", 3*time.Second, "unmeasured load before each test")
	flags.IntVar(&t.Concurrency, "concurrency", 16384, "requests in flight at peak")
	flags.IntVar(&t.Rate, "rate", targetRate, "requests a second while measuring waits")
	flags.IntVar(&t.FaultRate, "fault-rate", 5000, "requests a second during a kill or a freeze")
	flags.IntVar(&t.Subjects, "subjects", targetSubjects, "how many subjects")
	flags.IntVar(&t.Cores, "server-cores", targetCores, "cores of each server, with the load on the rest; 0 pins nothing")
	flags.StringVar(&p.postgresBin, "postgres-bin", "", "PostgreSQL's bin folder; under root, nobody must be able to read it (default: install with micromamba)")
	flags.StringVar(&p.resultsFile, "results", "", "add each run to this file, and count the runs that it already holds")
	if err := flags.Parse(args); err != nil {
		return p, err
	}
	if flags.NArg() > 0 {
		return p, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	var err error
	preset := func(on bool, values map[string]string) {
		for name, value := range values {
			if on && !flags.Changed(name) {
				err = errors.Join(err, flags.Set(name, value))
			}
		}
	}
	preset(*short, quick)
	preset(*onlyTargets, forTargets)
	if p.baselineBin != "" && !slices.Contains(p.systems, baseline) {
		p.systems = append(slices.Clone(p.systems), baseline)
	}
	t.PeerPeak = cmp.Or(t.PeerPeak, t.Peak)
	if err == nil && p.postgresBin != "" {
		p.postgresBin, err = filepath.Abs(p.postgresBin)
	}
	if err == nil && p.baselineBin != "" {
		p.baselineBin, err = filepath.Abs(p.baselineBin)
	}
	return p, cmp.Or(err, p.check())
}

func (p plan) check() error {
	if p.repeats < 1 || len(p.systems) == 0 || len(p.tests) == 0 {
		return errors.New("give at least one repeat, system and test")
	}
	for _, name := range p.systems {
		if name == baseline && p.baselineBin == "" {
			return errors.New("name the baseline's program with --baseline")
		}
		if !slices.Contains(allSystems, name) {
			return fmt.Errorf("unknown system %q; choose from %v", name, allSystems)
		}
		for i, test := range p.tests {
			if !slices.Contains(allTests, test) {
				return fmt.Errorf("unknown test %q; choose from %v", test, allTests)
			}
			if peak := overloads[test]; peak != "" && !slices.Contains(p.tests[:i], peak) {
				return fmt.Errorf("the test %s needs %s before it", test, peak)
			}
			shape, rig := p.Terms.load(name, test, nil)
			if err := errors.Join(shape.Check(), rig.Check(shape)); err != nil {
				return fmt.Errorf("%s: %w", test, err)
			}
		}
	}
	return nil
}

// load is what one test does to one system, after some runs.
func (t terms) load(system, test string, before results) (loadgen.Shape, loadgen.Rig) {
	const (
		// The load stops soon after a fault, but every request is followed until it is saved.
		faultAt, faultRun = time.Second, 3 * time.Second
		// A system that is this many seconds behind is not keeping up.
		maxBehind = 3
	)
	shape, rig := loadgen.Shape{Subjects: t.Subjects, Size: 200, Skew: 0.8, Seed: 1, Warmup: t.Warmup}, loadgen.Rig{ServerCores: t.Cores}
	switch test {
	case commitTest, keysTest, overloadTest, overloadKeysTest:
		shape.Action, shape.Keys = loadgen.InProcess, test == keysTest || test == overloadKeysTest
	case httpTest, httpKeysTest:
		shape.Action, shape.Keys = loadgen.ByHTTP, test == httpKeysTest
	}
	switch test {
	default:
		shape.Concurrency, shape.Duration = t.Concurrency, t.PeerPeak
		if system == tessel {
			shape.Duration = t.Peak
		}
	case overloadTest, overloadKeysTest:
		shape.Rate, shape.Duration, shape.Patience = t.Rate, t.Peak, overloadPatience
		// If no run has found the peak, they have failed, which voids the targets.
		if peaks := before.values(system, commitRate(overloads[test])); len(peaks) > 0 {
			shape.Rate = int(2 * 1e3 * median(peaks))
		}
	case waitsTest:
		shape.Rate, shape.Duration, rig.MaxBacklog = t.Rate, t.Waits, maxBehind*t.Rate
	case killTest:
		shape.Rate, shape.Duration, rig.KillAt = t.FaultRate, faultRun, faultAt
	case freezeTest:
		shape.Rate, shape.Duration, rig.FreezeAt = t.FaultRate, faultRun, faultAt
	}
	return shape, rig
}
