package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestAServerThatWentBackWithItsMemoryLearnsOfItAndLinksNoMore(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"b", "a"}} {
		simulate(t, 1, names, func(s *site) {
			told := make(chan error, 1)
			n := s.startOn(names[0], transport.Config{Cluster: "c", Name: names[0], WentBack: func(err error) { told <- err }})
			other := s.start(names[1])
			for number := range uint64(3) {
				sleep(time.Second)
				for _, send := range []func(string, transport.Channel, []byte) bool{n.Send, n.Offer, n.SendNow, n.OfferAnswer} {
					require.True(s.t, send(names[1], gated+1, make([]byte, 1<<(9*number))))
				}
				sleep(time.Duration(number) * 100 * ms)
				n.Snapshot()()
			}
			sleep(time.Second)
			require.Empty(s.t, told, "it only lost links and frames")

			rollBack := n.Snapshot()
			s.requireDelivery(n, names[1], other)
			rollBack()
			sleep(2 * time.Second)
			require.Len(s.t, told, 1)
			require.True(s.t, other.Silent(names[0]))
		})
	}
}

func TestAServerThatWentBackIsNoticedByOneThatWasAwaySinceTheSnapshot(t *testing.T) {
	knownbug.Expect(t, "it goes on")
	linked(t, []string{"a", "b", "c"}, func(s *site, nodes []*node) {
		rollBack := nodes[0].Snapshot()
		s.requireDelivery(nodes[0], "b", nodes[1])
		require.NoError(s.t, nodes[1].Close())
		rollBack()
		sleep(2 * time.Second)
		require.True(s.t, nodes[2].Silent("a"), "it goes on")
	})
}
