package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// The gate's fixed set: every test in memory runs under this schedule, and so do these many seeded days.
const (
	gateSchedule           = 1
	gateDays, gateRaceDays = 400, 4
	// findsFile has the runs that once failed, which the gate repeats too.
	findsFile = ".ci/finds"
)

var parts = []string{"lint", "readme", "long", "race", "days", "finds", "real", "real-race", "models", "fuzz", "examples"}

// A plan is some checks, before their tests are built.
type plan struct {
	jobs []*job
	// Each suite stands for all the tests of a binary.
	suites []suite
	runs   map[string][]run // by part
}

type suite struct {
	part string
	binary
	// jobs gives the jobs for one of its tests.
	jobs func(test string, b *builder) []*job
}

// allTests runs each test as a model run says, in pieces if it is long.
func allTests(part string, model run) suite {
	return suite{part, model.binary, func(test string, b *builder) (jobs []*job) {
		r := model
		if r.test = test; r.pkg == daysPackage && test == "TestSeeds" { // Each day is a job of its own.
			return nil
		}
		for _, piece := range r.split(subtestPatterns(r)) {
			jobs = append(jobs, piece.job(part, b))
		}
		return jobs
	}}
}

func fuzzTests(pkg string, span time.Duration) suite {
	bin := binary{variant{fuzz: true}, pkg}
	return suite{"fuzz", bin, func(test string, b *builder) []*job {
		if !strings.HasPrefix(test, "Fuzz") {
			return nil
		}
		return []*job{{
			part: "fuzz", name: pkg + " " + test, pkg: pkg, test: test, dir: pkg, fuzzFor: span,
			argv: []string{
				b.paths[bin], "-test.v", "-test.run=^$", "-test.fuzz=^" + test + "$", "-test.fuzzcachedir=" + b.paths[bin] + "-" + test,
				"-test.fuzzminimizetime=2s", "-test.parallel=1",
			},
			// An input that fails is saved under the package's testdata/fuzz.
			repeat: fmt.Sprintf("go test %s '-run=^%s$'", pkg, test),
		}}
	}}
}

// inMemory says whether a package's tests need no cores of their own. Only the long tests of releases have real processes.
func inMemory(pkg string, race bool) bool {
	return !realTime.MatchString(pkg) || race && pkg == "./test/release"
}

// suiteOf gives a package's tests, with the tag "long" or else the race detector.
func suiteOf(pkg string, race bool, schedule uint64) suite {
	v := variant{race: race, replayed: inMemory(pkg, race)}
	part := map[variant]string{{replayed: true}: "long", {replayed: true, race: true}: "race", {}: "real", {race: true}: "real-race"}[v]
	return allTests(part, run{binary: binary{v, pkg}, schedule: schedule})
}

// gate gives everything that a change must pass.
func gate(src source, fuzzFor time.Duration) (p plan, err error) {
	for _, pkg := range src.packages {
		p.suites = append(p.suites, suiteOf(pkg, true, gateSchedule))
		if src.long[pkg] {
			p.suites = append(p.suites, suiteOf(pkg, false, gateSchedule))
		}
		if slices.ContainsFunc(src.tests, func(t testID) bool { return t.pkg == pkg && strings.HasPrefix(t.name, "Fuzz") }) {
			p.suites = append(p.suites, fuzzTests(pkg, fuzzFor))
		}
	}
	p.runs = map[string][]run{}
	for seed := uint64(1); seed <= gateDays; seed++ {
		p.runs["days"] = append(p.runs["days"], day(seed, gateSchedule, false))
	}
	for seed := uint64(1); seed <= gateRaceDays; seed++ {
		p.runs["race"] = append(p.runs["race"], day(seed, gateSchedule, true))
	}
	if p.runs["finds"], err = readFinds(); err != nil {
		return p, err
	}
	p.jobs, err = models()
	p.jobs = append(p.jobs, scripts()...)
	return p, err
}

func readFinds() (finds []run, err error) {
	text, err := os.ReadFile(findsFile)
	if err != nil {
		return nil, err
	}
	for _, line := range entries(string(text)) {
		find, err := parseReplay(strings.Fields(strings.ReplaceAll(strings.TrimPrefix(line, ".ci/replay"), "'", "")))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", findsFile, err)
		}
		find.piece = fmt.Sprint(find.variant, " ", find.schedule, " ", find.flags)
		finds = append(finds, find)
	}
	return finds, nil
}

func models() (jobs []*job, err error) {
	cases, err := output("spec/check", "--list")
	for _, line := range cases {
		words := strings.Fields(line)
		argv := append([]string{"spec/check", "--case"}, words...)
		jobs = append(jobs, &job{
			part: "models", name: words[0] + " " + words[1], argv: argv, repeat: shellWords(argv), cpuLimit: testCPULimit, inputs: []string{"spec/"},
		})
	}
	return jobs, err
}

// scripts gives the checks that are one command each.
func scripts() []*job {
	script := func(part, name string, cores int, lock, command string, inputs ...string) *job {
		return &job{
			part: part, name: name, cores: cores, lock: lock, inputs: inputs, early: part == "lint" || part == "readme",
			argv: []string{"bash", "-c", command}, repeat: command,
		}
	}
	// What has a fixed port takes turns, and so does what uses the SDK's node_modules.
	const ports, sdk = "ports", "sdk"
	return []*job{
		script("lint", "go", 4, "", "golangci-lint run --allow-parallel-runners --build-tags long ./... && go vet -tags long ./..."),
		script("lint", "bench", 2, "", "cd bench && golangci-lint run --allow-parallel-runners ./... && go vet ./...", "bench/"),
		script("lint", "vda5050", 2, "", "cd vda5050 && golangci-lint run --allow-parallel-runners --build-tags long ./... && go vet -tags long ./...", "vda5050/"),
		script("lint", "alerts", 0, "", "promtool test rules deploy/alerts_test.yml", "deploy/"),
		script("lint", "javascript", 0, sdk, ".ci/javascript", "internal/api/console/", "examples/node/"),
		script("lint", "shell", 0, "", `git grep -lE "^#!.*\bbash$" | xargs shellcheck -x -P SCRIPTDIR`, ".ci/", "spec/check"),
		script("lint", "removed-tests", 0, "", ".ci/runner removed", ""),
		// The README's command, on Go's own runtime and many threads. The flags only name each test, and take no result from a cache.
		script("readme", "go-test", 8, "", "go test -count=1 -v ./..."),
		script("examples", "demo", 2, ports, "go run ./cmd/tessel demo"),
		script("examples", "docs", 2, ports, ".ci/readme-examples", "docs/calling.md", "docs/reference/"),
		script("examples", "tutorial", 2, ports, ".ci/tutorial", "docs/tutorial.md", "examples/library/"),
		script("examples", "dispatching", 2, ports, ".ci/dispatching", "docs/dispatching.md"),
		script("examples", "node", 2, "", ".ci/node-example", "examples/node/", "proto/"),
		script("examples", "typescript", 2, sdk, ".ci/typescript", "sdk/", "docs/typescript.md"),
		script("examples", "python", 2, "", ".ci/python", "sdk/python/", "docs/python.md"),
		script("examples", "installation", 4, "", ".ci/installation", "deploy/", "test/image/"),
		script("examples", "vda5050", 3, "", ".ci/vda5050", "vda5050/"),
		script("examples", "bench", 3, "", "go test -C bench -count=1 -v ./...", "bench/"),
	}
}
