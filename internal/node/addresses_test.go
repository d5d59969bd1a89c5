package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestLaterServersThatReturnAtNewAddressesFindEachOther(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4", "s5")
		s.Await("them to join", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s5").GetReplicas() > 0 })
		for _, name := range []string{"s1", "s2"} {
			s.AwaitHealth()
			remove(t, s, name)
			awaitRemoved(s, name)
			s.Kill(name)
		}
		s.Kill(s.Servers()...)
		s.Start("s3")
		s.Adjust = func(cfg *node.Config) { cfg.PeerListen = cfg.Name + ":7" }
		s.Start("s4", "s5")
		s.AwaitHealth()
	})
}

func TestAnOutdatedContactKeepsNoCopyFromItsServer(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill(s.Servers()...)
		s.Adjust = func(cfg *node.Config) { cfg.Contacts = []node.Member{{Name: "s4", Address: "s4:7"}} }
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		s.Adjust = nil
		s.Start("s4")
		given := func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 }
		s.Await("it to be given replicas", given)
		require.NotZero(t, nodetest.Host(s.AwaitHealth(), "s4").Replicas)
	})
}

func TestALaterServerDoesNotAdvertiseItsOwnOutdatedContact(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Adjust = func(cfg *node.Config) { cfg.Contacts = []node.Member{{Name: "s4", Address: "s4:7"}} }
		s.Start("s4")
		s.Await("it to be given replicas", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 })
		require.NotZero(t, nodetest.Host(s.AwaitHealth(), "s4").Replicas)
	})
}
