// Command freight hosts the freight kinds, as a server, a worker or a tractor.
//
//	freight server|worker|tractor CONFIG [CRANE_URL]
//
// Without a crane, a tractor only logs its moves.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

var errUsage = errors.New("usage: freight server|worker|tractor CONFIG [CRANE_URL]")

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "freight:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) < 2 || len(args) > 3 {
		return errUsage
	}
	performer := tessel.Performer[freight.Move]{Do: drive}
	if len(args) == 3 {
		performer = freight.Crane(args[2])
	}
	kinds, err := freight.Kinds(performer)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch args[0] {
	case "server":
		return host(ctx, args[1], kinds, server.LoadConfig, server.Run)
	case "worker":
		return host(ctx, args[1], kinds, worker.LoadConfig, worker.Run)
	case "tractor":
		return host(ctx, args[1], kinds, edge.LoadConfig, edge.Run)
	default:
		return errUsage
	}
}

func host[C any](ctx context.Context, path string, kinds []tessel.Hostable, load func(string) (C, error), run func(context.Context, C, ...tessel.Hostable) error) error {
	cfg, err := load(path)
	if err != nil {
		return err
	}
	return run(ctx, cfg, kinds...)
}

// drive only logs the move. A real terminal would command the vehicle here.
func drive(ctx context.Context, call tessel.Call[freight.Move]) ([]byte, error) {
	slog.InfoContext(ctx, "driving", "tractor", call.Subject, "container", call.Payload.Container,
		"crane", call.Payload.Crane, "key", call.IdempotencyKey, "epoch", call.Epoch)
	return nil, nil
}
