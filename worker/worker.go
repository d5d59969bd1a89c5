// Package worker hosts your kinds in a process that stores nothing and takes
// no calls. It dials the site's servers, which keep the journals.
//
//	cfg, err := worker.LoadConfig("worker.yaml")
//	if err != nil {
//		return err
//	}
//	return worker.Run(ctx, cfg, tractors, containers)
package worker

import (
	"context"
	"errors"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/node/launch"
)

// LoadConfig reads a YAML file, applies TESSEL_* environment variables and
// checks the result. With an empty path it uses the environment alone.
func LoadConfig(path string) (Config, error) { return config.LoadWorker(path, nil) }

// Run hosts the kinds until ctx ends, and then returns nil. It returns an
// error if the worker cannot start or go on.
func Run(ctx context.Context, cfg Config, kinds ...tessel.Hostable) error {
	if err := config.CheckWorker(cfg); err != nil {
		return err
	}
	if len(kinds) == 0 && cfg.App == "" {
		return errors.New("a worker needs at least one kind to host, or an app")
	}
	return launch.Run(ctx, cfg, node.Config{}, kinds)
}
