// Command freight hosts the freight kinds, as a server or as a worker.
//
//	freight server CONFIG
//	freight worker CONFIG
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
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "freight:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) != 2 || (args[0] != "server" && args[0] != "worker") {
		return errors.New("usage: freight server|worker CONFIG")
	}
	kinds, err := freight.Kinds(tessel.Performer[freight.Move]{Do: drive})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if args[0] == "worker" {
		cfg, err := worker.LoadConfig(args[1])
		if err != nil {
			return err
		}
		return worker.Run(ctx, cfg, kinds...)
	}
	cfg, err := server.LoadConfig(args[1])
	if err != nil {
		return err
	}
	return server.Run(ctx, cfg, kinds...)
}

// drive only logs the move. A real terminal would command the vehicle here.
func drive(ctx context.Context, call tessel.Call[freight.Move]) ([]byte, error) {
	slog.InfoContext(ctx, "driving", "tractor", call.Subject, "container", call.Payload.Container,
		"crane", call.Payload.Crane, "key", call.IdempotencyKey, "epoch", call.Epoch)
	return nil, nil
}
