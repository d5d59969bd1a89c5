// Command freight discharges a vessel in a simulated yard, or is one of a terminal's processes.
//
//	freight discharge
//	freight server|worker CONFIG [CRANE_URL]
//	freight tractor CONFIG [CRANE_URL [BROKER_URL]]
//
// Without a crane, a tractor only logs its moves. With an MQTT broker, it controls the vehicle of its own name.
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
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/examples/freight/pilot"
	"github.com/tessel-freight/tessel/examples/freight/vda5050"
	"github.com/tessel-freight/tessel/examples/freight/yard"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

var errUsage = errors.New("usage: freight discharge | server|worker CONFIG [CRANE_URL] | tractor CONFIG [CRANE_URL [BROKER_URL]]")

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "freight:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch {
	case len(args) == 1 && args[0] == "discharge":
		return show(ctx)
	case len(args) == 4 && args[0] == "tractor":
		return driverless(ctx, args[1], args[2], args[3])
	case len(args) < 2 || len(args) > 3:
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

// driverless runs a tractor that controls a vehicle.
func driverless(ctx context.Context, path, crane, broker string) error {
	cfg, err := edge.LoadConfig(path)
	if err != nil {
		return err
	}
	onBoard, err := client.New([]string{cfg.APIListen})
	if err != nil {
		return err
	}
	defer onBoard.Close()
	vehicle := pilot.Start(broker, vda5050.Name{Manufacturer: yard.Manufacturer, SerialNumber: cfg.Name}, yard.Road, onBoard)
	defer vehicle.Close()
	kinds, err := vehicle.Performers().Kinds(freight.Crane(crane))
	if err != nil {
		return err
	}
	return edge.Run(ctx, cfg, kinds...)
}

// drive only logs the move.
func drive(ctx context.Context, call tessel.Call[freight.Move]) ([]byte, error) {
	slog.InfoContext(ctx, "driving", "tractor", call.Subject, "container", call.Payload.Container,
		"crane", call.Payload.Crane, "key", call.IdempotencyKey, "epoch", call.Epoch)
	return nil, nil
}
