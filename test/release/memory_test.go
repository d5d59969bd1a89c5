package release

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/test/release/depot"
)

const lease = time.Minute

var servers = []string{"s1", "s2", "s3"}

// memorySite runs on fake time, with the names of a local cluster.
type memorySite struct {
	yard
	*nodetest.Site
	// runs names each host's build, which is "1" unless set.
	runs map[string]string
	// wrap, if set, goes around each disk.
	wrap     func(vfs.FS) vfs.FS
	tractors map[string]*edge.Tractor
}

func inMemory(t *testing.T, test func(*testing.T, *memorySite)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &memorySite{
			yard: yard{t: t, crane: newCrane()}, Site: nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 0),
			runs: map[string]string{}, tractors: map[string]*edge.Tractor{},
		}
		for _, name := range servers {
			s.Founders = append(s.Founders, node.Member{Name: name, Address: name + ":1"})
		}
		s.Adjust = func(cfg *node.Config) {
			cfg.Cluster, cfg.Shards, cfg.Kinds, cfg.Env.FS = "local", depot.Shards, s.kinds(cfg.Name), s.disk(cfg.Name)
			// What a release left is sealed while the tests read it.
			cfg.SegmentBytes = 4 << 10
		}
		t.Cleanup(func() {
			for name := range s.tractors {
				s.killTractor(name)
			}
		})
		test(t, s)
	})
}

func (s *memorySite) kinds(host string) []kind.Hosted {
	build, set := builds[s.runs[host]]
	if !set {
		build = builds["1"]
	}
	build.Crane = depot.Crane(s.crane.ask)
	hostable, err := build.Kind()
	require.NoError(s.t, err)
	return []kind.Hosted{hostable.Hosted()}
}

func (s *memorySite) disk(host string) vfs.FS {
	if s.Disks[host] == nil {
		s.Disks[host] = vfs.NewCrashableMem()
	}
	if s.wrap != nil {
		return s.wrap(s.Disks[host])
	}
	return s.Disks[host]
}

func (s *memorySite) startServers() {
	s.Start(servers...)
	s.client = s.Client()
}

func (s *memorySite) startTractor(name string) {
	tractor, err := edge.Start(edge.Config{
		Name: name, Subject: id(name), DataDir: "/data", Lease: lease, Kinds: s.kinds(name), Servers: []string{"s1:2", "s2:2", "s3:2"},
		Env: env.Env{Machine: name, FS: s.disk(name), Net: s.Net.Boot(name), Clock: fault.NewFakeClock()},
		Log: slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("tractor", name),
	})
	require.NoError(s.t, err)
	s.tractors[name] = tractor
}

func (s *memorySite) killTractor(name string) {
	s.Net.PowerOff(name)
	s.Disks[name] = s.Copy(name)
	require.NoError(s.t, s.tractors[name].Close())
	delete(s.tractors, name)
}

// deploy restarts hosts, one by one, with another build.
func (s *memorySite) deploy(build string, hosts ...string) {
	for _, name := range hosts {
		if s.runs[name] = build; s.tractors[name] != nil {
			s.killTractor(name)
			s.startTractor(name)
			continue
		}
		s.Kill(name)
		s.Start(name)
		s.await(name+" has caught up", s.serversAreWhole)
	}
}

// adminOf asks one server, whichever a client would choose.
func (s *memorySite) adminOf(server string) tesselv1.AdminClient {
	conn, err := grpc.NewClient("passthrough:///"+server+":2", grpc.WithContextDialer(s.Net.Boot("asker").Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewAdminClient(conn)
}
