package mesh_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/trust"
	"github.com/tessel-freight/tessel/internal/trust/trusttest"
)

func server(name string) trust.Identity {
	return trust.Identity{Role: trust.Server, Name: name, Site: "yard"}
}

// startAs opens the channel of numbers down to a rank.
func (s *site) startAs(machine, name string, keys *trust.Keys, openTo mesh.Rank) *node {
	return s.startOn(machine, mesh.Config{Cluster: "c", Site: "yard", Name: name, Keys: keys, OpenTo: map[mesh.Channel]mesh.Rank{numbers: openTo}})
}

func TestPeersAreAdmittedOnlyUnderTheNamesThatTheyProve(t *testing.T) {
	worker := trust.Identity{Role: trust.Worker, Name: "w", Site: "yard"}
	for _, test := range []struct {
		name string
		id   trust.Identity
		why  string
	}{
		{"b", worker, `has the credential of \"w\"`},
		{"b", trust.Identity{Role: trust.Server, Name: "b", Site: "dock"}, `has the credential of \"dock.b\"`},
		{"dock.w", trust.Identity{Role: trust.Worker, Name: "w", Site: "dock"}, "may not join"},
		{"b", trust.Identity{Role: trust.Operate, Name: "b"}, "may not join"},
		{"b", trust.Identity{Role: trust.Tractor, Name: "b", Subject: "yard/log/b"}, "may not join"},
		{"revoked", server("revoked"), "is revoked"},
		{"plain", worker, "does not use TLS"},
	} {
		simulate(t, 1, []string{"a"}, func(s *site) {
			authority := trusttest.New(s.t)
			credential := authority.Issue(test.id)
			keys := authority.Keys(credential)
			switch test.name {
			case "revoked":
				authority.Revoke(credential)
			case "plain":
				keys = nil
			}
			a := s.startAs("a", "a", authority.Keys(authority.Issue(server("a"))), mesh.Worker)
			s.startAs("other", test.name, keys, mesh.Worker)
			sleep(time.Second)
			require.Empty(s.t, a.Peers())
			require.Contains(s.t, a.logged(), test.why)
		})
	}
}

func TestChannelsAndStreamsFollowRankThroughARelayToo(t *testing.T) {
	for _, openTo := range []mesh.Rank{mesh.Server, mesh.Guest, mesh.Worker} {
		simulate(t, 1, trio, func(s *site) {
			authority := trusttest.New(s.t)
			start := func(name string, id trust.Identity) *node {
				return s.startAs(name, name, authority.Keys(authority.Issue(id)), openTo)
			}
			a, _ := start("a", server("a")), start("c", server("c"))
			names := []string{mesh.Server: "b", mesh.Guest: "dock.b", mesh.Worker: "w"}
			peers := []*node{
				start("b", server("b")),
				start("dock.b", trust.Identity{Role: trust.Server, Name: "b", Site: "dock"}),
				start("w", trust.Identity{Role: trust.Worker, Name: "w", Site: "yard"}),
			}
			for range 2 {
				sleep(2 * time.Second)
				for i, peer := range peers {
					rank, before := mesh.Rank(i), len(a.arrivals())
					require.Equal(s.t, rank, a.peer(names[i]).Rank)
					require.True(s.t, peer.send("a", 1))
					sleep(10 * ms)
					require.Equal(s.t, rank <= openTo, len(a.arrivals()) > before)
					if stream, err := peer.Dial(s.t.Context(), "a"); rank == mesh.Server {
						require.NoError(s.t, err)
						requireEcho(s.t, stream)
					} else {
						require.ErrorContains(s.t, err, "only a server")
					}
					require.False(s.t, a.told(names[i], silent))
					s.CutBoth("a", names[i])
				}
			}
			require.Contains(s.t, a.logged(), "via=c")
		})
	}
}
