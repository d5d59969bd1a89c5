package node_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func secureSite(t *testing.T, net *fault.MemNetwork, authority *pkitest.Authority, name string) *nodetest.Site {
	s := nodetest.NewSite(t, net, name, 3)
	s.Authority = authority
	return s
}

func TestSiteWithTLSRidesOutFaultsAndNewCredentials(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		load := s.StartLoad(6, 100*time.Millisecond)
		s.Net.CutBoth("yard1", "yard2")
		time.Sleep(time.Second)
		s.Net.HealAll()
		s.Kill("yard3")
		time.Sleep(time.Second)
		s.Disks["yard3"] = nil
		s.Start("yard3")
		s.AwaitHealth()

		var old [][]byte
		for name, disk := range s.Disks {
			old = append(old, pkitest.Read(t, disk, "/credential.pem"))
			s.Authority.Install(disk, s.Authority.Issue(pki.Identity{Role: pki.Server, Name: name, Site: s.Name}))
		}
		time.Sleep(3 * time.Second)
		s.Authority.Revoke(old...)
		for _, disk := range s.Disks {
			s.Authority.Install(disk, nil)
		}
		time.Sleep(3 * time.Second)
		s.AwaitHealth()
		load.Verify()
	})
}

func TestWorkersAndGuestsHostWithTLS(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net, authority := nodetest.NewNetwork(1), pkitest.New(t)
		east, west := secureSite(t, net, authority, "east"), secureSite(t, net, authority, "west").Found()
		east.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards, Host: true}}
		}
		viaEast, viaWest := east.Found().Client(), west.Client()
		cfg := node.Config{
			Cluster: "test", Site: "west", Name: "w1", Servers: west.Founders, Shards: nodetest.Shards, Kinds: []kind.Hosted{builtin.Log(nil).Hosted()},
			Env: env.Env{FS: vfs.NewMem(), Net: net.Boot("w1"), Clock: fault.NewFakeClock()}, Log: slog.New(slog.DiscardHandler),
		}
		cfg.TLS = authority.Install(cfg.Env.FS, authority.Issue(pki.Identity{Role: pki.Worker, Name: "w1", Site: "east"}))
		_, err := node.Start(cfg)
		require.ErrorContains(t, err, "is that of the worker w1 of site east")
		authority.Install(cfg.Env.FS, authority.Issue(pki.Identity{Role: pki.Worker, Name: "w1", Site: "west"}))
		worker, err := node.Start(cfg)
		require.NoError(t, err)
		defer worker.Close()

		const id = "west/log/a"
		_, err = viaEast.Send(t.Context(), nodetest.Append(id, "through a guest"))
		require.NoError(t, err)
		for _, host := range []string{"w1", "east.east2"} {
			_, err = viaWest.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: id, To: host})
			require.NoError(t, err)
			time.Sleep(time.Second)
			_, err = viaEast.Send(t.Context(), nodetest.Append(id, "on "+host))
			require.NoError(t, err)
			now, err := viaEast.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: id})
			require.NoError(t, err)
			require.Equal(t, host, now.Holder.GetName())
		}
		require.Len(t, nodetest.Events(t, viaEast, id), 3)
	})
}

func TestAWorkersCredentialMakesNoServerAndNoMap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		poser := transport.New(transport.Config{
			Cluster: "test/yard (6 shards, founded by yard1, yard2, yard3)", Site: "yard", Name: "w1", Boot: 1,
			Keys: s.Authority.Keys(s.Authority.Issue(pki.Identity{Role: pki.Worker, Name: "w1", Site: "yard"})),
			Env:  env.Env{Net: s.Net.Boot("w1"), Clock: fault.NewFakeClock()},
		})
		poser.SetPeers(map[string]string{"yard1": "yard1:1", "yard2": "yard2:1", "yard3": "yard3:1"})
		poser.SetStatus(pb.Encode(&pb.Presence{Class: tesselv1.HostClass_SERVER, PeerAddress: "w1:1"}))
		poser.Start()
		defer poser.Close()
		time.Sleep(time.Second)
		for _, peer := range poser.Peers() {
			var heard pb.Presence
			require.NoError(t, heard.UnmarshalVT(peer.Status))
			// A server that believed this map would stop, since it has no groups.
			require.True(t, poser.Send(peer.Name, membership.MapChannel, pb.Encode(&pb.SiteMap{Format: placement.Format, SiteId: heard.SiteId, Version: 1000})))
		}
		time.Sleep(5 * time.Second)
		require.Nil(t, nodetest.Host(s.AwaitHealth(), "w1"))
		for _, server := range s.Running {
			require.Empty(t, server.Failed())
		}
	})
}

func TestOnlyAServersCredentialCommandsTheControlGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		leader := s.AwaitHealth().Control.Leader
		ask := func(name string, id pki.Identity) *pb.Result {
			peer := transport.New(transport.Config{
				Cluster: "test/yard (6 shards, founded by yard1, yard2, yard3)", Site: "yard", Name: name, Boot: 1,
				Keys: s.Authority.Keys(s.Authority.Issue(id)), Env: env.Env{Net: s.Net.Boot(name), Clock: fault.NewFakeClock()},
			})
			replies := make(chan []byte, 1)
			peer.Handle(membership.ReplyChannel, func(_ string, frame []byte) { replies <- frame })
			peer.SetPeers(map[string]string{leader: leader + ":1"})
			peer.Start()
			defer peer.Close()
			time.Sleep(time.Second)
			begin := &pb.Command{Command: &pb.Command_BeginDecision{BeginDecision: &tesselv1.BeginDecisionRequest{Server: "yard3"}}}
			require.True(t, peer.Send(leader, membership.AskChannel, pb.Encode(&pb.Ask{Ticket: &pb.Ticket{Shard: nodetest.Shards}, Commands: [][]byte{pb.Encode(begin)}})))
			var reply pb.Reply
			require.NoError(t, reply.UnmarshalVT(<-replies))
			return pb.First(reply.Results)
		}
		require.Equal(t, "forbidden", ask("w1", pki.Identity{Role: pki.Worker, Name: "w1", Site: "yard"}).GetRefusal().GetCode())
		require.NotZero(t, ask("east.e1", pki.Identity{Role: pki.Server, Name: "e1", Site: "east"}).GetToken().GetToken())
	})
}
