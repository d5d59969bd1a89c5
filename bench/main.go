// Command bench puts loads of fenced appends and of commitments on Tessel, PostgreSQL, NATS
// JetStream and etcd in turn, and compares them. It needs Linux.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/bench/peer"
	"github.com/tessel-freight/tessel/internal/cli"
)

// The exit codes other than 0.
const (
	exitFailed = 1
	exitUsage  = 2
	exitNotMet = 3
)

func main() {
	serveIfAsked(os.Args[1:])
	os.Exit(compare(os.Args[1:]))
}

// serveIfAsked never returns in a child that was started as a server.
func serveIfAsked(args []string) {
	if len(args) > 0 && args[0] == "serve" {
		os.Exit(cli.Main(args))
	}
	if err := peer.ServeIfAsked(args); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(exitFailed)
	}
}

func compare(args []string) int {
	p, err := parsePlan(args)
	if err != nil {
		if !errors.Is(err, pflag.ErrHelp) {
			fmt.Fprintln(os.Stderr, err)
		}
		return exitUsage
	}
	// The load's own garbage collection would be counted against the servers, so make it rare.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	all, err := p.run(ctx, os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return exitFailed
	}
	lines, met := all.verdict(p.Terms)
	fmt.Printf("\n%s\n%s\n", all.table(p.Terms), lines)
	switch {
	case all.failures() > 0:
		return exitFailed
	case !met:
		return exitNotMet
	}
	return 0
}
