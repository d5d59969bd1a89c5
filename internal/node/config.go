package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/env/fdlimit"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Member is a server, as its peers reach it.
type Member struct{ Name, Address string }

// OtherSite says how to reach another site of the cluster.
type OtherSite struct {
	Servers, Contacts []Member
	Shards            int
	// Host offers this server for that site's subjects to be moved to.
	Host bool
}

// Config describes one process.
type Config struct {
	Cluster, Site, Name string
	// Servers are the site's founders, the same for every process and for good.
	// A server that is not among them joins the site when it starts.
	Servers []Member
	// Contacts are later servers to find the site through, in case no founder is left. No site is founded while one is silent.
	Contacts []Member
	// FoundsOnWord keeps a server from founding its site until AllowFounding is called. Only simulations and tests go without.
	FoundsOnWord bool
	// BackupUndecided has the status warn of a site with no archive, since the settings do not say that none is wanted.
	BackupUndecided bool
	// FoundsAt is for tests: a site that this server founds starts at that format, as if an earlier release had founded it.
	FoundsAt uint32
	// SaysVersion is for tests too: the process tells its site that it runs that version, and digests keys as that does.
	SaysVersion uint32
	// Others are the cluster's other sites, by name.
	Others map[string]OtherSite
	// Rack keeps a shard's replicas apart from each other, if it is set.
	Rack string
	// Room is stricter: no two replicas share one. A Far server keeps replicas, and does nothing else while a near one can.
	Room string
	Far  bool
	// Shards is fixed for the life of the site. Zero means that of the site if it exists, and otherwise placement.DefaultShards.
	Shards int
	// foundShards is nil if Shards was set. Otherwise it holds the site's number, once that is known to differ.
	foundShards *atomic.Int32
	// LogBudget is how many bytes of Raft log a server keeps. Zero means the default.
	LogBudget int64
	// PacksAll is as in multiraft.Config.
	PacksAll bool
	// CopyRate is how many bytes a second a server spends on copies of shards. Zero means the default.
	CopyRate int
	// SegmentBytes is how many bytes of a shard's entries are sealed at a time. Zero means the default.
	SegmentBytes int64
	// HistoryWait is how long a server may be silent before its history is rebuilt elsewhere. Zero means the default.
	HistoryWait time.Duration
	// CacheBytes bounds the awake subjects and the store's heads together. Zero leaves each its default.
	CacheBytes int64
	// Archive is nil unless the site has one. LocalHistoryBytes bounds the segments that stay here once they are in it; zero keeps all.
	Archive           archive.Store
	LocalHistoryBytes int64
	ContinuousBackup  bool
	// KeepHistory is the period after which history expires, once that is confirmed. IDMemory is as in expiry.Config.
	// It keeps the disks and the archive from growing. It is off by default since it destroys data; see journal/expiry.md.
	KeepHistory time.Duration
	IDMemory    func() time.Duration
	// DataDir is empty on a worker, which stores nothing and takes no calls.
	DataDir               string
	PeerListen, APIListen string
	// MetricsListen, if set, serves the probes and the metrics to anyone, over plain HTTP.
	MetricsListen string
	// The advertised addresses default to those listed or listened on.
	PeerAdvertise, APIAdvertise string
	// APIHosts are further names under which the HTTP API is reached.
	APIHosts []string
	Kinds    []kind.Hosted
	// TLS names the credential, if there is one. keys are what it holds, for every lifetime and guest.
	TLS    pki.Files
	keys   *pki.Keys
	shares fdlimit.Shares
	// guest marks a worker that stands for a server of another site.
	guest bool
	// homeDrains says that the server of a guest that hosts is draining.
	homeDrains func() bool
	// damage is what the lifetime before this one found wrong with the store.
	damage error
	// superseded says that the lifetime before this one had joined a site which a restore has replaced.
	superseded bool
	Env        env.Env
	Log        *slog.Logger
}

func (c *Config) isServer() bool { return c.DataDir != "" }

// cacheShares splits CacheBytes between the host and the store.
func (c *Config) cacheShares() (awake, heads int64) {
	if c.isServer() {
		heads = c.CacheBytes / 2
	}
	return c.CacheBytes - heads, heads
}

func (c *Config) loadKeys() (err error) {
	self := pki.Identity{Role: pki.Worker, Name: c.Name, Site: c.Site}
	if c.isServer() {
		self.Role = pki.Server
	}
	c.keys, err = pki.LoadAs(c.Env, c.TLS, self)
	return err
}

// complete fills in the defaults and checks the result.
func (c *Config) complete() error {
	if c.Shards == 0 {
		c.Shards, c.foundShards = placement.DefaultShards(len(c.Servers)), new(atomic.Int32)
	}
	c.Log = cmp.Or(c.Log, slog.Default())
	if err := errors.Join(subject.CheckLabel("site", c.Site), subject.CheckLabel("name", c.Name)); err != nil {
		return err
	}
	if c.Shards < 1 || c.Shards > limits.Shards {
		return fmt.Errorf("a site has 1 to %d shards, not %d", limits.Shards, c.Shards)
	}
	founders := c.founders()
	if len(founders) < placement.Copies {
		return fmt.Errorf("a site needs at least %d servers, and %d are listed", placement.Copies, len(founders))
	}
	if len(slices.Compact(slices.Clone(founders))) != len(founders) {
		return fmt.Errorf("a server is listed twice among %v", founders)
	}
	if _, listed := c.addresses()[c.Name]; listed && !c.isServer() {
		return fmt.Errorf("a worker cannot take the name of the server %q", c.Name)
	}
	if c.guest {
		return nil
	}
	return c.fitDescriptors()
}

func (c *Config) founders() []string {
	var names []string
	for _, server := range c.Servers {
		names = append(names, server.Name)
	}
	slices.Sort(names)
	return names
}

func (c *Config) addresses() map[string]string {
	addresses := map[string]string{}
	for _, server := range slices.Concat(c.Servers, c.Contacts) {
		addresses[server.Name] = server.Address
	}
	return addresses
}

// foundingAddress is empty for a later server. Its entry among the contacts is others' guess, and may be outdated.
func (c *Config) foundingAddress() string {
	if i := slices.IndexFunc(c.Servers, func(m Member) bool { return m.Name == c.Name }); i >= 0 {
		return c.Servers[i].Address
	}
	return ""
}

func (c *Config) owner() datadir.Owner {
	return datadir.Owner{Cluster: c.Cluster, Site: c.Site, Name: c.Name, Layout: c.layoutOf(c.Shards)}
}
