// Package launch runs a node on the real machine, for servers and workers alike.
package launch

import (
	"context"
	"errors"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/config"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/node"
)

// Run runs a node until ctx ends or the node fails. cfg holds what only a server sets.
func Run(ctx context.Context, process config.Process, cfg node.Config, kinds []tessel.Hostable) error {
	cfg.Cluster, cfg.Site, cfg.Name, cfg.Shards = process.Cluster, process.Site, process.Name, process.Shards
	cfg.Env, cfg.Log = env.Real(), process.Logger()
	for _, m := range process.Servers {
		cfg.Servers = append(cfg.Servers, node.Member(m))
	}
	for _, k := range kinds {
		cfg.Kinds = append(cfg.Kinds, k.Hosted())
	}
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case err = <-n.Failed():
	}
	return errors.Join(err, n.Close())
}
