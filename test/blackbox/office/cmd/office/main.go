// Command office runs a server, a worker or a tractor with the black-box check's kinds:
//
//	CRANE=HOST:PORT office serve|work|edge -c FILE
//
// SHAKY is the address of the targets other than the crane, if they have their own.
package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/test/blackbox/office"
	"github.com/tessel-freight/tessel/test/errand"
	"github.com/tessel-freight/tessel/worker"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) == 3 && args[1] == "-c" && os.Getenv("CRANE") != "" {
		switch args[0] {
		case "serve":
			return host(ctx, args[2], office.Desk, server.LoadConfig, server.Run, errand.Kind())
		case "work":
			return host(ctx, args[2], office.Clerk, worker.LoadConfig, worker.Run)
		case "edge":
			return host(ctx, args[2], office.Desk, edge.LoadConfig, edge.Run)
		}
	}
	return errors.New("usage: CRANE=HOST:PORT office serve|work|edge -c FILE")
}

func host[C any](ctx context.Context, path, kind string, load func(string) (C, error), run func(context.Context, C, ...tessel.Hostable) error, more ...tessel.Hostable) error {
	cfg, err := load(path)
	if err != nil {
		return err
	}
	hostable, err := office.Kind(kind, office.Addresses{Steady: os.Getenv("CRANE"), Shaky: cmp.Or(os.Getenv("SHAKY"), os.Getenv("CRANE"))})
	if err != nil {
		return err
	}
	return run(ctx, cfg, append(more, hostable)...)
}
