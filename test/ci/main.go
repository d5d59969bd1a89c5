// Command ci runs the project's checks from one queue. The scripts in .ci start it, and docs/internals/testing.md describes them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// errFailed says that some check failed, which the summary has shown.
var errFailed = errors.New("a check failed")

var commands = map[string]func(ctx context.Context, args []string) error{
	"run": runGate, "quick": quick, "shake": shake, "search": search, "replay": replayCommand,
	"removed": func(context.Context, []string) error { return checkRemoved() },
}

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: .ci/runner run|quick|shake|search|replay|removed [ARGUMENT...]")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	err := commands[os.Args[1]](ctx, os.Args[2:])
	stop()
	if errors.Is(err, errFailed) {
		os.Exit(1)
	} else if err != nil {
		log.Fatal(err)
	}
}

func newFlags(usage string) *flag.FlagSet {
	flags := flag.NewFlagSet("", flag.ExitOnError)
	flags.Usage = func() {
		log.Print("usage: ", usage)
		flags.PrintDefaults()
	}
	return flags
}

func runGate(ctx context.Context, args []string) error {
	flags := newFlags(".ci/run [FLAG...] [PART...] [./PACKAGE...]\nThe parts are " + strings.Join(parts, ", ") + ".")
	again := flags.Bool("failed", false, "run only what failed last time")
	// Go takes 10 s to notice an input that hangs, so a shorter run can find none.
	fuzzFor := flags.Duration("fuzztime", 16*time.Second, "the CPU time of each fuzz test")
	_ = flags.Parse(args) // It exits on an error.
	src, err := readSource()
	if err != nil {
		return err
	}
	only, err := named(flags.Args(), src.packages)
	if *again {
		only, err = failedLastTime()
	}
	if err != nil {
		return err
	}
	p, err := gate(src, *fuzzFor)
	if err != nil {
		return err
	}
	return withRunner("To run only these again: .ci/run -failed", func(r *runner) error {
		err := r.carryOut(ctx, p, only)
		if err == nil && flags.NArg() == 0 && !*again {
			r.account(src.tests)
		}
		return err
	})
}

// named picks some parts, some packages, or those packages in those parts.
func named(names, packages []string) (filter, error) {
	var someParts, somePackages []string
	for _, name := range names {
		if pkg := packageOf(name + "/_"); slices.Contains(parts, name) {
			someParts = append(someParts, name)
		} else if slices.Contains(packages, pkg) {
			somePackages = append(somePackages, pkg)
		} else {
			return filter{}, fmt.Errorf("%q is neither a package with tests nor one of %s", name, strings.Join(parts, ", "))
		}
	}
	picks := func(part, pkg string) bool {
		return (someParts == nil || slices.Contains(someParts, part)) && (somePackages == nil || slices.Contains(somePackages, pkg))
	}
	return filter{picks, func(j *job) bool { return picks(j.part, j.pkg) }}, nil
}

func failedLastTime() (filter, error) {
	text, err := os.ReadFile(filepath.Join(keptDir, "failed"))
	if err != nil {
		return filter{}, fmt.Errorf("no run has ended here: %w", err)
	}
	return withIDs(entries(string(text)))
}

// withIDs picks some jobs of the gate.
func withIDs(ids []string) (filter, error) {
	for _, id := range ids {
		if part, _, _ := strings.Cut(id, " "); !slices.Contains(parts, part) {
			return filter{}, fmt.Errorf("%q failed, which cannot be run by itself: repeat the last command", id)
		}
	}
	return filter{
		builds: func(part, pkg string) bool {
			return slices.ContainsFunc(ids, func(id string) bool { return strings.HasPrefix(id, part+" "+pkg+" ") })
		},
		runs: func(j *job) bool { return slices.Contains(ids, j.id()) },
	}, nil
}

func replayCommand(ctx context.Context, args []string) error {
	one, err := parseReplay(args)
	if err != nil {
		return err
	}
	return replayOne(ctx, one, log.Printf)
}
