// Package membershiptest joins test processes in memory, for the layers that sit on a mesh and a roster.
package membershiptest

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Leader is the name of the process that leads the site's shards.
const Leader = "leader"

// Process is one member of such a site.
type Process struct {
	env.Env
	Name string
	Boot uint64
	// Listens says that others can dial it, which the leader needs.
	Listens bool
	// Shards is 1 if it is zero.
	Shards int
}

// Start runs a process, with the layer that build puts on it, until the test ends.
func Start[L interface{ Close() }](t *testing.T, p Process, build func(*transport.Mesh, *membership.Roster) L) L {
	cfg, presence := transport.Config{Cluster: "c", Name: p.Name, Boot: p.Boot, Env: p.Env}, &pb.Presence{SiteId: 1}
	if p.Listens {
		var err error
		cfg.Listener, err = p.Net.Listen(p.Name + ":1")
		require.NoError(t, err)
	}
	shards := max(p.Shards, 1)
	if p.Name == Leader {
		presence.Leads = map[uint32]uint64{}
		for shard := range uint32(shards) {
			presence.Leads[shard] = 1
		}
	}
	m := transport.New(cfg)
	layer := build(m, membership.New(membership.Config{Name: p.Name, Boot: p.Boot, Shards: shards, Presence: presence, Clock: p.Clock, Mesh: m}))
	m.SetPeers(map[string]string{Leader: Leader + ":1"})
	m.Start()
	t.Cleanup(func() {
		assert.NoError(t, m.Close())
		layer.Close()
	})
	return layer
}
