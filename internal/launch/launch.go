// Package launch runs a node on the real machine, for servers and workers alike.
package launch

import (
	"context"
	"errors"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/builtin"
	"github.com/tessel-freight/tessel/internal/collector"
	"github.com/tessel-freight/tessel/internal/config"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

// leaveTime bounds the hand-over before a stop, within the 90 s that systemd allows.
const leaveTime = time.Minute

// Members converts a list of servers.
func Members(listed []config.Member) (members []node.Member) {
	for _, m := range listed {
		members = append(members, node.Member(m))
	}
	return members
}

// WithLog puts the built-in kind before the application's.
func WithLog(listed map[string]config.Target, kinds []tessel.Hostable) []tessel.Hostable {
	targets := map[string]builtin.Target{}
	for name, target := range listed {
		targets[name] = builtin.Target(target)
	}
	return append([]tessel.Hostable{builtin.Log(targets)}, kinds...)
}

// Hosted converts a list of kinds.
func Hosted(kinds []tessel.Hostable) (hosted []kind.Hosted) {
	for _, k := range kinds {
		hosted = append(hosted, k.Hosted())
	}
	return hosted
}

// Run runs a node until it fails, or until ctx ends and it has handed over.
// cfg holds what only a server sets.
func Run(ctx context.Context, process config.Process, cfg node.Config, kinds []tessel.Hostable) error {
	cfg.Cluster, cfg.Site, cfg.Name, cfg.Shards = process.Cluster, process.Site, process.Name, process.Shards
	cfg.Env, cfg.Log = env.Real(), process.Logger()
	cfg.Servers, cfg.Contacts = Members(process.Servers), Members(process.Contacts)
	cfg.Kinds, cfg.TLS = Hosted(kinds), process.TLSFiles()
	cfg.CacheBytes = cacheBytes(process.CacheMiB, memlimit.FromSystem, memlimit.FromCgroup, goMemoryLimit)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go collector.Tune(ctx)
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTime)
		defer cancel()
		if err := n.Leave(leaving); err != nil {
			cfg.Log.Warn("stopping all the same; the site will take it for a crash", "error", err)
		}
	case err = <-n.Failed():
	}
	return errors.Join(err, n.Close())
}
