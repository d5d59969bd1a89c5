package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file has the commands that run less than the gate, or more.

const findAdvice = "Once a failure under .ci/replay is mended, add its command as a line to " + findsFile + ", and .ci/run will repeat it."

// quick runs the brief tests of the packages that a change can affect, each test that changed, and the other checks whose files did.
func quick(ctx context.Context, args []string) error {
	flags := newFlags(".ci/quick [FLAG...]")
	since := flags.String("since", "main", "the branch or commit that the change began from")
	longest := flags.Duration("under", briefTime, "leave out unchanged tests that are known to take this long")
	_ = flags.Parse(args) // It exits on an error.
	changed, changesErr := changesSince(*since)
	imports, importsErr := testImports()
	src, sourceErr := readSource()
	p, gateErr := gate(src, 0)
	if err := errors.Join(changesErr, importsErr, sourceErr, gateErr); err != nil {
		return err
	}
	hit := affected(changed.files, imports)
	hit["./test/manual"] = true // It reads the docs and all the source.
	p.suites, p.runs = nil, map[string][]run{"days": p.runs["days"][:gateRaceDays]}
	for _, pkg := range src.packages {
		p.suites = append(p.suites, suiteOf(pkg, false, gateSchedule))
	}
	return withRunner("", func(r *runner) error {
		return r.carryOut(ctx, p, filter{
			builds: func(_, pkg string) bool { return hit[pkg] },
			runs: func(j *job) bool {
				if j.test == "" {
					return slices.ContainsFunc(j.inputs, func(input string) bool {
						return slices.ContainsFunc(changed.files, func(file string) bool { return strings.HasPrefix(file, input) })
					})
				}
				return j.part == "days" || r.known[j.id()].time < *longest || slices.Contains(changed.tests, testID{j.pkg, j.test})
			},
		})
	})
}

// shake runs some tests again and again, to find those that fail by chance.
func shake(ctx context.Context, args []string) error {
	flags := newFlags(".ci/shake [FLAG...] [./PACKAGE TEST... [-TESTFLAG=VALUE...]]\nWith no test named, it takes those that are new or changed.")
	since := flags.String("since", "main", "the branch or commit that the change began from")
	times := flags.Uint64("n", 100, "how many schedules to try; as many runs go on many threads, and a tenth as many under the race detector or in real time")
	_ = flags.Parse(args) // It exits on an error.
	var tests []testID
	var testFlags []string
	for i := 1; i < flags.NArg(); i++ {
		if arg := flags.Arg(i); strings.HasPrefix(arg, "-") {
			testFlags = append(testFlags, arg)
		} else {
			tests = append(tests, testID{packageOf(flags.Arg(0) + "/_"), arg})
		}
	}
	if flags.NArg() == 0 {
		changed, err := changesSince(*since)
		if tests = changed.tests; err != nil {
			return err
		}
	} else if tests == nil {
		return errors.New("name a test after the package")
	}
	p := plan{runs: map[string][]run{}}
	for _, test := range tests {
		p.shake(test, testFlags, *times)
	}
	return withRunner(findAdvice, func(r *runner) error { return r.carryOut(ctx, p, everything) })
}

func (p *plan) shake(test testID, flags []string, times uint64) {
	for n := uint64(1); n <= times; n++ {
		one := run{binary: binary{variant{replayed: true}, test.pkg}, test: test.name, flags: flags, schedule: n, piece: fmt.Sprint(n)}
		if inMemory(test.pkg, false) {
			p.runs["schedules"] = append(p.runs["schedules"], one)
		}
		if n > (times+9)/10 {
			continue
		}
		// A file with the tag "long" is not built with the race detector, so its binary says whether it has the test.
		one.variant = variant{race: true, replayed: inMemory(test.pkg, true)}
		raced := one
		p.suites = append(p.suites, suite{"races", raced.binary, func(name string, b *builder) []*job {
			if top, _, _ := strings.Cut(test.name, "/"); name != top {
				return nil
			}
			return []*job{raced.job("races", b)}
		}})
		if one.variant = (variant{}); inMemory(test.pkg, false) {
			one.flags = append(slices.Clone(flags), "-test.count=10")
		}
		p.runs["threads"] = append(p.runs["threads"], one)
	}
}

// search tries seeds and schedules that nobody has tried.
func search(ctx context.Context, args []string) error {
	flags := newFlags(".ci/search [FLAG...] [./PACKAGE...]")
	days := flags.Uint64("days", 1000, "how many seeded days to play")
	schedules := flags.Uint64("schedules", 1, "under how many schedules to run each test in memory")
	threads := flags.Bool("threads", false, "also run each of those tests on Go's own runtime and many threads")
	first := flags.Uint64("first", uint64(time.Now().Unix())*1000, "the first seed and schedule")
	_ = flags.Parse(args) // It exits on an error.
	src, err := readSource()
	if err != nil {
		return err
	}
	only, err := named(flags.Args(), src.packages)
	if err != nil {
		return err
	}
	p := plan{runs: map[string][]run{}}
	for seed := *first; seed < *first+*days; seed++ {
		p.runs["days"] = append(p.runs["days"], day(seed, seed, false))
	}
	for _, pkg := range slices.DeleteFunc(src.packages, realTime.MatchString) {
		for schedule := *first; schedule < *first+*schedules; schedule++ {
			p.suites = append(p.suites, suiteOf(pkg, false, schedule))
		}
		if *threads {
			p.suites = append(p.suites, allTests("threads", run{binary: binary{pkg: pkg}}))
		}
	}
	return withRunner(findAdvice, func(r *runner) error {
		r.say("seeds and schedules from %d", *first)
		return r.carryOut(ctx, p, only)
	})
}
