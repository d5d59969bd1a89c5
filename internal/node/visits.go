package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// visits are a server's ways into other sites. It joins one as a guest: a worker
// of that site, which finds its leaders and rides out its failovers like any other.
// A guest starts on first use, so sites that never talk cost each other nothing.
type visits struct {
	configs map[string]Config
	// keyHomes is nil until some host of this site has named one.
	keyHomes atomic.Pointer[map[string]string]
	// heardKeyRules rings when another site's word on those may have changed.
	heardKeyRules syncx.Bell

	mu     sync.RWMutex
	guests map[string]*lifetime // nil once closed
	tasks  *syncx.Group
}

func (v *visits) start(home *Config, machine env.Env, drains func() bool) error {
	v.mu.Lock()
	v.configs, v.guests, v.tasks = map[string]Config{}, map[string]*lifetime{}, syncx.NewGroup()
	v.heardKeyRules = syncx.NewBell()
	v.mu.Unlock()
	for site, other := range home.Others {
		if site == home.Site {
			continue // One list of sites may serve a whole cluster.
		}
		cfg := Config{
			Cluster: home.Cluster, Site: site, Name: home.Site + "." + home.Name, guest: true,
			Servers: other.Servers, Contacts: other.Contacts, Shards: other.Shards,
			keys: home.keys, Env: machine, Log: home.Log.With("visiting", site),
		}
		if other.Host {
			cfg.Kinds, cfg.homeDrains = home.Kinds, drains
		}
		if err := cfg.complete(); err != nil {
			return fmt.Errorf("site %s: %w", site, err)
		}
		v.configs[site] = cfg
	}
	for site, other := range home.Others {
		if other.Host {
			v.to(site)
		}
	}
	return nil
}

// to returns the guest in a site, or nil if the site is not known.
func (v *visits) to(site string) *lifetime {
	v.mu.RLock()
	guest := v.guests[site]
	v.mu.RUnlock()
	cfg, known := v.configs[site]
	if guest != nil || !known {
		return guest
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.guests != nil && v.guests[site] == nil {
		guest, err := begin(cfg)
		if err != nil {
			cfg.Log.Error("cannot join the site", "error", err)
			return nil
		}
		v.guests[site] = guest
		v.tellKeyHomes(guest)
		v.tasks.Go(func(ctx context.Context) { v.watchKeyRules(ctx, guest) })
		v.tasks.Go(func(ctx context.Context) { v.replaceOnFailure(ctx, site, guest) })
	}
	return v.guests[site]
}

// replaceOnFailure follows a site that was restored from a backup, whose map only a new guest takes.
func (v *visits) replaceOnFailure(ctx context.Context, site string, guest *lifetime) {
	select {
	case <-ctx.Done():
		return
	case cause := <-guest.failed:
		adopted := guest.adoptShards(cause)
		if cause = errors.Join(cause, guest.Close()); !adopted {
			guest.cfg.Log.Warn("joining the site again", "reason", cause)
			syncx.Sleep(ctx, restartEvery)
		}
	}
	v.mu.Lock()
	delete(v.guests, site)
	v.mu.Unlock()
	v.to(site)
}

func (v *visits) all() []*lifetime {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Collect(maps.Values(v.guests))
}

// working reports whether a guest has yet to hand over its site's subjects, or to end an action.
func (v *visits) working() bool { return slices.ContainsFunc(v.all(), (*lifetime).hasWork) }

func (n *lifetime) hasWork() bool {
	view := n.roster.View()
	if len(n.cfg.Kinds) == 0 || view.Heard[n.cfg.Name].GetStatus().GetSafeToStop() {
		return false
	}
	for shard := range uint32(n.cfg.Shards) {
		if n.host.OwesOutcomes(shard) {
			return true
		}
	}
	// A site that is out of reach takes its subjects back by itself, and must not hold up a drain here.
	return slices.ContainsFunc(view.Routes.Leaders, func(leader int32) bool { return leader != -1 })
}

func (n *lifetime) drains() bool { return n.roster.View().Heard[n.cfg.Name].GetDraining() }

func (v *visits) close() (err error) {
	v.mu.Lock()
	guests := v.guests
	v.guests = nil
	v.mu.Unlock()
	v.tasks.Stop()
	for _, guest := range guests {
		err = errors.Join(err, guest.Close())
	}
	return err
}

// untilClosed has a command's done get nil if the guest is replaced first, since its router then never answers.
func (n *lifetime) untilClosed(done func(*pb.Result)) func(*pb.Result) {
	first := context.AfterFunc(n.closed, func() { done(nil) })
	return func(result *pb.Result) {
		if first() {
			done(result)
		}
	}
}
