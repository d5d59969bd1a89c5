// Command library is a worker for a lending library. A late book fines its
// member, whose card is charged at most once. README.md says how to run it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/worker"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "library:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) != 2 {
		return errors.New("usage: library CONFIG BANK-FOLDER")
	}
	cfg, err := worker.LoadConfig(args[0])
	if err != nil {
		return err
	}
	if err := os.MkdirAll(args[1], 0o700); err != nil {
		return err
	}
	cards := bank(args[1])
	charging, err := members.Bind(charge.With(tessel.Performer[Fine]{System: "cards", Do: cards.charge, Check: cards.check}))
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return worker.Run(ctx, cfg, books, charging)
}
