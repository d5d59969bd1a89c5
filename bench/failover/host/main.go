// Host is a server, worker or tractor for the failover benchmark. It uses only what the first release exported.
//
//	host serve --config FILE    a server with the kinds log and bay
//	host store --config FILE    a server with the kind log alone, which leaves the bays to workers
//	host work --config FILE     a worker with the kind bay
//	host edge --config FILE     a tractor
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/bench/failover/bay"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

var errUsage = errors.New("usage: host serve|store|work|edge --config FILE")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) != 3 || args[1] != "--config" {
		return errUsage
	}
	switch role, path := args[0], args[2]; role {
	case "serve":
		return serve(ctx, path, bay.Kind)
	case "store":
		return serve(ctx, path)
	case "work":
		cfg, err := worker.LoadConfig(path)
		if err != nil {
			return err
		}
		return worker.Run(ctx, cfg, bay.Kind)
	case "edge":
		cfg, err := edge.LoadConfig(path)
		if err != nil {
			return err
		}
		return edge.Run(ctx, cfg)
	}
	return errUsage
}

func serve(ctx context.Context, path string, kinds ...tessel.Hostable) error {
	cfg, err := server.LoadConfig(path)
	if err != nil {
		return err
	}
	return server.Run(ctx, cfg, kinds...)
}
