package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func server(name string) pki.Identity {
	return pki.Identity{Role: pki.Server, Name: name, Site: "yard"}
}

// startAs opens the channel of numbers down to a rank.
func (s *site) startAs(machine, name string, keys *pki.Keys, openTo transport.Rank) *node {
	return s.startOn(machine, transport.Config{Cluster: "c", Site: "yard", Name: name, Keys: keys, OpenTo: map[transport.Channel]transport.Rank{numbers: openTo}})
}

func TestPeersAreAdmittedOnlyUnderTheNamesThatTheyProve(t *testing.T) {
	worker := pki.Identity{Role: pki.Worker, Name: "w", Site: "yard"}
	for _, test := range []struct {
		name string
		id   pki.Identity
		why  string
	}{
		{"b", worker, `has the credential of \"w\"`},
		{"b", pki.Identity{Role: pki.Server, Name: "b", Site: "dock"}, `has the credential of \"dock.b\"`},
		{"dock.w", pki.Identity{Role: pki.Worker, Name: "w", Site: "dock"}, "may not join"},
		{"b", pki.Identity{Role: pki.Operate, Name: "b"}, "may not join"},
		{"b", pki.Identity{Role: pki.Tractor, Name: "b", Subject: "yard/log/b"}, "may not join"},
		{"revoked", server("revoked"), "is revoked"},
		{"plain", worker, "does not use TLS"},
	} {
		simulate(t, 1, []string{"a"}, func(s *site) {
			authority := pkitest.New(s.t)
			credential := authority.Issue(test.id)
			keys := authority.Keys(credential)
			switch test.name {
			case "revoked":
				authority.Revoke(credential)
			case "plain":
				keys = nil
			}
			a := s.startAs("a", "a", authority.Keys(authority.Issue(server("a"))), transport.Worker)
			s.startAs("other", test.name, keys, transport.Worker)
			sleep(time.Second)
			require.Empty(s.t, a.Peers())
			require.Contains(s.t, a.logged(), test.why)
		})
	}
}

func TestChannelsAndStreamsFollowRankThroughARelayToo(t *testing.T) {
	for _, openTo := range []transport.Rank{transport.Server, transport.Guest, transport.Worker} {
		simulate(t, 1, trio, func(s *site) {
			authority := pkitest.New(s.t)
			start := func(name string, id pki.Identity) *node {
				return s.startAs(name, name, authority.Keys(authority.Issue(id)), openTo)
			}
			a, _ := start("a", server("a")), start("c", server("c"))
			names := []string{transport.Server: "b", transport.Guest: "dock.b", transport.Worker: "w"}
			peers := []*node{
				start("b", server("b")),
				start("dock.b", pki.Identity{Role: pki.Server, Name: "b", Site: "dock"}),
				start("w", pki.Identity{Role: pki.Worker, Name: "w", Site: "yard"}),
			}
			for range 2 {
				sleep(2 * time.Second)
				for i, peer := range peers {
					rank, before := transport.Rank(i), len(a.arrivals())
					require.Equal(s.t, rank, a.peer(names[i]).Rank)
					require.True(s.t, peer.send("a", 1))
					sleep(10 * ms)
					require.Equal(s.t, rank <= openTo, len(a.arrivals()) > before)
					if stream, err := peer.Dial(s.t.Context(), "a"); rank == transport.Server {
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
