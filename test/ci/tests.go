package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/test/ci/replay"
)

const (
	testCPULimit = 20 * time.Minute
	dayCPULimit  = 5 * time.Minute

	daysPackage = "./internal/sim/seeded"
)

// A run is one test, with all that decides how it goes.
type run struct {
	binary
	test  string
	flags []string
	// schedule counts if the binary is replayed.
	schedule uint64
	// piece names it among the runs of its test.
	piece string
}

func day(seed, schedule uint64, race bool) run {
	return run{
		binary: binary{variant{race: race, replayed: true}, daysPackage}, test: "TestOneSeed",
		flags: []string{fmt.Sprint("-seed=", seed)}, schedule: schedule, piece: fmt.Sprint(seed),
	}
}

// parseReplay reads the arguments of .ci/replay.
func parseReplay(args []string) (r run, err error) {
	r.replayed = true
	if len(args) > 0 && args[0] == "-race" {
		r.race, args = true, args[1:]
	}
	if len(args) >= 3 {
		r.schedule, err = strconv.ParseUint(args[0], 10, 64)
		r.pkg, r.test, r.flags = packageOf(args[1]+"/_"), args[2], args[3:]
	}
	if len(args) < 3 || err != nil {
		return r, fmt.Errorf("%q is not of the form [-race] SCHEDULE PACKAGE TEST [FLAG...]", strings.Join(args, " "))
	}
	return r, nil
}

// command is what a person types to repeat a run.
func (r run) command() string {
	var words []string
	switch {
	case r.replayed && r.race:
		words = []string{".ci/replay", "-race", fmt.Sprint(r.schedule), r.pkg, r.test}
	case r.replayed:
		words = []string{".ci/replay", fmt.Sprint(r.schedule), r.pkg, r.test}
	case r.race:
		words = []string{"go", "test", "-count=1", "-race", "-cpu=1", r.pkg, "-run=" + r.pattern()}
	default:
		words = []string{"go", "test", "-count=1", "-tags=long", r.pkg, "-run=" + r.pattern()}
	}
	return shellWords(append(words, r.flags...))
}

var plainWord = regexp.MustCompile(`^[\w./=,:-]+$`)

func shellWords(words []string) string {
	quoted := slices.Clone(words)
	for i, word := range words {
		if !plainWord.MatchString(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

// pattern matches the test, or a subtest, and nothing else.
func (r run) pattern() string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(r.test), "/", "$/^") + "$"
}

func (r run) job(part string, b *builder) *job {
	j := &job{
		part: part, name: strings.TrimSpace(r.pkg + " " + r.test + " " + r.piece), pkg: r.pkg, test: r.test, dir: r.pkg, repeat: r.command(),
		// The queue keeps the time, since a loop that never blocks would starve the test's own timer.
		argv: []string{b.paths[r.binary], "-test.v", "-test.paniconexit0", "-test.timeout=0", "-test.run=" + r.pattern()},
	}
	// With two threads, Go 1.26's race detector can crash when timers fire inside testing/synctest.
	// It finds races by the order of events, so one thread is enough.
	if r.race {
		j.argv = append(j.argv, "-test.cpu=1")
	}
	j.argv = append(j.argv, r.flags...)
	// The detector would wait a second for other threads, of which there are none.
	detector := "GORACE=atexit_sleep_ms=0"
	switch {
	case !r.replayed:
		j.cores = coresOf(r)
	case r.test == "TestOneSeed":
		j.cpuLimit = dayCPULimit
		// Huge pages that are cleared in place save an eighth of the CPU. They take a quarter more memory, which the largest tests cannot spare.
		detector += " no_huge_pages_for_shadow=0 clear_shadow_mmap_threshold=1073741824"
	default:
		j.cpuLimit = testCPULimit
	}
	if r.replayed {
		j.env = []string{fmt.Sprint(replay.Variable, "=", r.schedule), "GOMAXPROCS=1", detector}
	}
	return j
}

// coresOf says how many cores a test gets on Go's own runtime.
func coresOf(r run) int {
	switch {
	case r.test == "TestASiteGrowsToTwentyAndShrinksAgain":
		return 8
	case r.test == "TestPromisesHoldUnderFaults":
		return 6
	case inMemory(r.pkg, r.race):
		return 4 // It is here for the threads.
	case !r.race && (r.pkg == "./cmd/tessel-sim" || r.pkg == "./test" || r.pkg == "./test/release"):
		return 3 // These put sites under load.
	}
	return 2
}

// lastDigits splits numbered subtests ten ways.
func lastDigits(prefix, suffix string) (patterns []string) {
	for digit := range 10 {
		patterns = append(patterns, fmt.Sprint(prefix, digit, suffix, "$"))
	}
	return patterns
}

// fileNames splits subtests that are named after files.
func fileNames(glob string) (patterns []string) {
	files, _ := filepath.Glob(glob) // Only a bad pattern fails.
	for _, file := range files {
		patterns = append(patterns, "^"+regexp.QuoteMeta(filepath.Base(file))+"$")
	}
	return patterns
}

// subtestPatterns splits the tests that are too long for one job. Their subtests must not depend on each other.
func subtestPatterns(r run) []string {
	switch r.test {
	case "TestShortScenarios":
		return fileNames("scenarios/short/*.yaml")
	case "TestAPowerCutAtAnyChangeToTheDiskKeepsThePromises":
		return lastDigits("/", "_changes")
	case "TestAJobOutlivesItsTractorAndRunsOnce", "TestBreaksAndKillsDuringUploadsDocksAndUndocks", "TestKeepsPromisesUnderHonestStaleAndFaultyHosts",
		"TestManyRandomFaults", "TestManyRandomFaultsWithWitnesses", "TestManyLivesOfASite", "TestManyRandomFaultsDuringReplacements",
		"TestReplicasWithUnlikeMemoryEndWithTheSameRowsAndFilesOfKeys", "TestStatesSurviveExpiryUnderLoadAndFaults":
		return lastDigits("", "")
	}
	return nil
}

// split gives a run for each pattern of subtests, and one for those that match none, so that no subtest is left out.
func (r run) split(patterns []string) (pieces []run) {
	if len(patterns) == 0 {
		return []run{r}
	}
	var all []string
	piece := func(name, flag string) {
		p := r
		p.piece, p.flags = strings.TrimSpace(r.piece+" "+name), append(slices.Clone(r.flags), flag)
		pieces = append(pieces, p)
	}
	for _, pattern := range patterns {
		all = append(all, r.pattern()+"/"+pattern)
		piece(strings.NewReplacer("^", "", "$", "", `\`, "", "/", "").Replace(pattern), "-test.run="+r.pattern()+"/"+pattern)
	}
	piece("rest", "-test.skip="+strings.Join(all, "|"))
	return pieces
}
