// Package nodetest runs whole sites in memory, on fake time, for tests.
package nodetest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// Shards is few, to keep tests quick.
const Shards = 6

// Site is a set of servers. Use it inside a synctest bubble.
type Site struct {
	// RestoresUnasked has restores go without --replace, and so make drills, in the cluster "drill".
	RestoresUnasked bool
	// BringsBack and AboveEra are given to restores.
	BringsBack []string
	AboveEra   int64
	// cluster is "" for "test".
	cluster   string
	replacing bool
	// Restored says that Restore or RestoreFrom has been called.
	Restored bool

	T    *testing.T
	Name string
	Net  *fault.MemNetwork
	// Adjust, if set, changes each server's config before it starts.
	Adjust func(*node.Config)
	// Authority, if set, turns TLS on. Each start gets a new credential, and clients are the operator "ops".
	Authority *pkitest.Authority
	// Disks holds each server's disk, which a test may replace while the server is down.
	Disks map[string]*vfs.MemFS

	Founders []node.Member
	Running  map[string]*node.Process
}

// NewNetwork returns a network with the latency of one building.
func NewNetwork(seed uint64) *fault.MemNetwork {
	return fault.NewMemNetwork(seed, 100*time.Microsecond, 500*time.Microsecond)
}

// NewSite describes a site whose servers are NAME1, NAME2 and so on. None runs yet.
func NewSite(t *testing.T, net *fault.MemNetwork, name string, founders int) *Site {
	s := &Site{T: t, Name: name, Net: net, Disks: map[string]*vfs.MemFS{}, Running: map[string]*node.Process{}}
	for i := range founders {
		s.Founders = append(s.Founders, node.Member{Name: s.Server(i + 1), Address: s.Server(i+1) + ":1"})
	}
	t.Cleanup(func() { s.Kill(s.Servers()...) })
	return s
}

// Server returns the name of the nth server, counting from 1.
func (s *Site) Server(n int) string { return fmt.Sprint(s.Name, n) }

// Servers lists the servers that run.
func (s *Site) Servers() []string { return slices.Sorted(maps.Keys(s.Running)) }

// Found starts the founders and waits until all is well.
func (s *Site) Found() *Site {
	for _, founder := range s.Founders {
		s.Start(founder.Name)
	}
	s.AwaitHealth()
	return s
}

// Start starts servers on their disks.
func (s *Site) Start(names ...string) {
	for _, name := range names {
		started, err := s.TryStart(name)
		require.NoError(s.T, err)
		s.Running[name] = started
	}
}

// TryStart starts a server that the site does not keep track of.
func (s *Site) TryStart(name string) (*node.Process, error) { return node.Start(s.config(name)) }

func (s *Site) config(name string) node.Config {
	if s.Disks[name] == nil {
		s.Disks[name] = vfs.NewCrashableMem()
	}
	cfg := node.Config{
		Cluster: cmp.Or(s.cluster, "test"), Site: s.Name, Name: name, Servers: s.Founders, Shards: Shards, DataDir: "/data",
		PeerListen: name + ":1", APIListen: name + ":2", Kinds: []kind.Hosted{builtin.Log(nil).Hosted()},
		Env: env.Env{Machine: name, FS: fault.Clonable{MemFS: s.Disks[name]}, Net: s.Net.Boot(name), Clock: fault.NewFakeClock()},
		Log: slog.New(slog.NewTextHandler(s.T.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("server", name),
	}
	if s.Authority != nil {
		cfg.TLS = s.Authority.Install(cfg.Env.FS, s.Authority.Issue(pki.Identity{Role: pki.Server, Name: name, Site: s.Name}))
	}
	if s.Adjust != nil {
		s.Adjust(&cfg)
	}
	return cfg
}

// Kill cuts the power of servers, all at once, so that they lose what they had not flushed.
func (s *Site) Kill(names ...string) {
	for _, name := range names {
		s.Net.PowerOff(name)
	}
	for _, name := range names {
		s.Disks[name] = s.Copy(name)
	}
	for _, name := range names {
		require.NoError(s.T, s.Running[name].Close())
		delete(s.Running, name)
	}
}

// Copy returns what is flushed on a server's disk.
func (s *Site) Copy(name string) *vfs.MemFS {
	return fault.CrashClone(s.Disks[name], vfs.CrashCloneCfg{})
}

// Client returns a client that starts from the servers that run now.
func (s *Site) Client(options ...client.Option) *client.Client {
	var addresses []string
	for _, name := range s.Servers() {
		addresses = append(addresses, name+":2")
	}
	if s.Authority != nil {
		credential := pkitest.File(s.T, s.Authority.Issue(pki.Identity{Role: pki.Operate, Name: "ops"}))
		options = slices.Insert(options, 0, client.WithCredential(credential))
	}
	c, err := client.New(addresses, append(options, client.WithDialer(s.Net.Boot("client").Dial))...)
	require.NoError(s.T, err)
	s.T.Cleanup(func() { _ = c.Close() })
	return c
}

// Await waits, for minutes of fake time, until the site's status satisfies ok.
func (s *Site) Await(what string, ok func(*tesselv1.SiteStatus) bool) (status *tesselv1.SiteStatus) {
	s.T.Helper()
	c := s.Client()
	defer c.Close()
	for end := time.Now().Add(3 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var err error
		if status, err = c.Admin().GetSite(context.Background(), new(tesselv1.GetSiteRequest)); err == nil && ok(status) {
			return status
		}
	}
	require.FailNow(s.T, "waited in vain", "for %s; last status: %v", what, status)
	return nil
}

// AwaitHealth waits until the site has no problem and nothing is moving.
func (s *Site) AwaitHealth() *tesselv1.SiteStatus {
	s.T.Helper()
	return s.Await("health", func(status *tesselv1.SiteStatus) bool { return len(status.Problems) == 0 && !Moving(status) })
}

// Moving reports whether any replica is being moved.
func Moving(status *tesselv1.SiteStatus) bool {
	return status.Control.GetMoving() || slices.ContainsFunc(status.Shards, (*tesselv1.ShardStatus).GetMoving)
}

// Host finds a host in a status, or returns nil.
func Host(status *tesselv1.SiteStatus, name string) *tesselv1.HostStatus {
	if i := slices.IndexFunc(status.Hosts, func(h *tesselv1.HostStatus) bool { return h.Name == name }); i >= 0 {
		return status.Hosts[i]
	}
	return nil
}
