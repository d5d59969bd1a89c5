// Command tessel-vda5050 gives Tessel's commitments to vehicles as VDA 5050 orders over MQTT, and reports on them. See docs/vehicles.md.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/vda5050/internal/gateway"
)

func main() {
	path := pflag.StringP("config", "c", "", "the YAML file of settings")
	if pflag.Parse(); *path == "" || pflag.NArg() > 0 {
		fmt.Fprintln(os.Stderr, "Usage: tessel-vda5050 --config FILE")
		os.Exit(2)
	}
	if err := run(*path); err != nil {
		fmt.Fprintln(os.Stderr, "tessel-vda5050:", err)
		os.Exit(1)
	}
}

func run(path string) error {
	config, err := gateway.LoadConfig(path)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return gateway.Run(ctx, config, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}
