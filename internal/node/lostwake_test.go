package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// The pinned server loses its power before the site can know, so the wake goes nowhere.
func TestAnIdleSubjectDoesNotWaitForGoodOnAPinWhoseWakeWasLost(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const idle = "s/log/idle"
		shards := s.AwaitHealth().Shards
		leader := shards[subject.Shard(idle, len(shards))].Leader
		c, err := client.New([]string{leader + ":2"}, client.WithDialer(s.Net.Boot("operator").Dial))
		require.NoError(t, err)
		defer c.Close()
		_, err = c.Send(t.Context(), &tesselv1.SendRequest{Subject: idle, Command: "append", Data: []byte(`{"events":[{"type":"e"}]}`)})
		require.NoError(t, err)
		to := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })[0]

		s.Kill(to)
		taken, err := c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: idle, To: to})
		require.NoError(t, err)
		require.Equal(t, to, taken.PinnedTo)
		s.Start(to)
		time.Sleep(10 * time.Second)
		now := describe(t, c, idle)
		require.Equal(t, now.PinnedTo, now.Holder.GetName(), "it runs where it is pinned, or the pin has ended")
	})
}
