// Command tessel-edge is `tessel edge` without the server and the other commands, which would take a tractor's memory.
// It is also the least application on board: it imports only package edge.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/edge"
)

func main() {
	path := flag.String("config", "", "the YAML `file` of settings, which TESSEL_* variables override")
	if flag.Parse(); flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	// A script's unset variable must not start a tractor on other settings.
	if flag.NFlag() > 0 && *path == "" {
		fmt.Fprintln(os.Stderr, "tessel-edge: --config is empty")
		os.Exit(2)
	}
	if err := run(*path); err != nil {
		time.AfterFunc(time.Second, func() { os.Exit(1) }) // The log's reader may be stalled.
		fmt.Fprintln(os.Stderr, "tessel-edge:", err)
		os.Exit(1)
	}
}

func run(path string) error {
	settings, err := edge.LoadConfig(path)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return edge.Run(ctx, settings)
}
