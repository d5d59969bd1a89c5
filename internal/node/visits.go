package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
)

// visits are a server's ways into other sites. It joins one as a guest: a worker
// of that site, which finds its leaders and rides out its failovers like any other.
// A guest starts on first use, so sites that never talk cost each other nothing.
type visits struct {
	configs map[string]Config

	mu     sync.RWMutex
	guests map[string]*Node // nil once closed
}

func (v *visits) start(home *Config) error {
	v.configs, v.guests = map[string]Config{}, map[string]*Node{}
	for site, other := range home.Others {
		if site == home.Site {
			continue // One list of sites may serve a whole cluster.
		}
		cfg := Config{
			Cluster: home.Cluster, Site: site, Name: home.Site + "." + home.Name, guest: true,
			Servers: other.Servers, Contacts: other.Contacts, Shards: other.Shards,
			keys: home.keys, Env: home.Env, Log: home.Log.With("visiting", site),
		}
		if other.Host {
			cfg.Kinds = home.Kinds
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
func (v *visits) to(site string) *Node {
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
	}
	return v.guests[site]
}

func (v *visits) leave(ctx context.Context) (err error) {
	v.mu.RLock()
	guests := maps.Clone(v.guests)
	v.mu.RUnlock()
	for _, guest := range guests {
		err = errors.Join(err, guest.Leave(ctx))
	}
	return err
}

func (v *visits) close() (err error) {
	v.mu.Lock()
	guests := v.guests
	v.guests = nil
	v.mu.Unlock()
	for _, guest := range guests {
		err = errors.Join(err, guest.Close())
	}
	return err
}
