// Package edge runs a tractor: a host for one subject, which goes on working
// when it loses the network. docs/reference/tractors.md says what it promises.
//
//	cfg, err := edge.LoadConfig("tractor.yaml")
//	if err != nil {
//		return err
//	}
//	tractor, err := edge.Start(cfg, tractors)
//	if err != nil {
//		return err
//	}
//	defer tractor.Stop()
//	receipt, err := tractor.Send(ctx, request)
package edge

import (
	"context"
	"errors"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/host/child"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/node/launch/hosted"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
)

// LoadConfig reads a YAML file, applies TESSEL_* environment variables and
// checks the result. With an empty path it uses the environment alone.
func LoadConfig(path string) (Config, error) { return config.LoadTractor(path, nil) }

// Start starts a tractor from its disk, with your kinds beside the built-in
// one. It does not wait for the network.
func Start(cfg Config, kinds ...tessel.Hostable) (*Tractor, error) {
	cfg, err := cfg.Complete()
	if err != nil {
		return nil, err
	}
	log := cfg.Logger()
	all, app, err := hosted.Start(hosted.WithLog(cfg.Targets, kinds), child.Config{Path: cfg.App, Env: cfg.AppEnv, DataDir: cfg.DataDir, Log: log})
	if err != nil {
		return nil, err
	}
	tractor, err := edge.Start(edge.Config{
		Name: cfg.Name, Subject: cfg.Subject, Servers: cfg.Uplinks, DataDir: cfg.DataDir, APIListen: cfg.APIListen, APIHosts: cfg.APIHosts, MetricsListen: cfg.MetricsListen,
		Kinds: all, App: app, Lease: cfg.Lease, SpoolBytes: int64(cfg.SpoolMiB) << 20,
		TLS: cfg.TLSFiles(), Env: env.Real(), Log: log,
	})
	if err != nil {
		app.Close()
	}
	return tractor, err
}

// Run runs a tractor until ctx ends, lets its calls finish, and returns nil. The tractor keeps its
// subject. Run returns an error if the tractor cannot start or go on.
// It has Go collect garbage sooner, unless GOGC is set or the program has chosen a percentage.
func Run(ctx context.Context, cfg Config, kinds ...tessel.Hostable) error {
	gctune.KeepSmall()
	tractor, err := Start(cfg, kinds...)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return tractor.Stop()
	case err = <-tractor.Failed():
		return errors.Join(err, tractor.Close())
	}
}
