// Package launch runs a node on the real machine, for servers and workers alike.
package launch

import (
	"context"
	"errors"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/host/child"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/node/launch/hosted"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/platform/logqueue"
	"github.com/tessel-freight/tessel/internal/platform/threads"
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

// Run runs a node until it fails, or until ctx ends and it has handed over.
// cfg holds what only a server sets.
func Run(ctx context.Context, process config.Process, cfg node.Config, kinds []tessel.Hostable) error {
	cfg.Cluster, cfg.Site, cfg.Name, cfg.Shards = process.Cluster, process.Site, process.Name, process.Shards
	cfg.Env, cfg.Log = env.Real(), process.Logger()
	defer logqueue.Flush(cfg.Log)
	cfg.Servers, cfg.Contacts = Members(process.Servers), Members(process.Contacts)
	all, app, err := hosted.Start(kinds, child.Config{Path: process.App, DataDir: cfg.DataDir, Log: cfg.Log, Env: process.AppEnv})
	if err != nil {
		return err
	}
	defer app.Close()
	cfg.Kinds, cfg.TLS, cfg.MetricsListen = all, process.TLSFiles(), process.MetricsListen
	cfg.CacheBytes = cacheBytes(process.CacheMiB, memlimit.FromSystem, cgroupLimit, goMemoryLimit)
	defer limitHeap(cgroupLimit)()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go gctune.TuneWithCache(ctx, cfg.CacheBytes)
	go threads.Follow(ctx)
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case err = <-app.Failed():
	case err = <-n.Failed():
		return errors.Join(err, n.Close())
	}
	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTime)
	defer cancel()
	if err := n.Leave(leaving); err != nil {
		cfg.Log.Warn("stopping all the same; the site will take it for a crash", "error", err)
	}
	return errors.Join(err, n.Close())
}
