package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestADrainOutlastsCrashes(t *testing.T) {
	longtest.Only(t)
	for name, victims := range map[string][]string{"of nobody": nil, "of the server": {"s1"}, "of a neighbour": {"s2"}, "of all": {"s1", "s2", "s3"}} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				load, c := s.StartLoad(60, 300*time.Millisecond), s.Client()
				time.Sleep(time.Second)
				_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
				require.NoError(t, err)
				time.Sleep(time.Millisecond)
				s.Kill(victims...)
				time.Sleep(time.Second)
				s.Start(victims...)
				s.Await("the drain", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").GetSafeToStop() })
				for _, subject := range load.Subjects {
					require.NotEqual(t, "s1", describe(t, c, subject).Holder.GetName())
				}

				_, err = c.Admin().UndrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
				require.NoError(t, err)
				s.Await("its return to work", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").Leads > 0 })
				if longest := load.Verify(); victims == nil {
					require.Less(t, longest, 250*time.Millisecond)
				}
			})
		})
	}
}

func TestARollingRestartKeepsNobodyWaiting(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(30, 100*time.Millisecond)
		for _, name := range s.Servers() {
			require.NoError(t, s.Running[name].Leave(t.Context()))
			s.Kill(name)
			s.Start(name)
			time.Sleep(time.Second)
			s.AwaitHealth()
		}
		require.Less(t, load.Verify(), 250*time.Millisecond)
	})
}

func TestAWholeSiteCanBeStoppedAtOnce(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.StartLoad(30, time.Second).Verify()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		left := make(chan string)
		for name, n := range s.Running {
			go func() {
				_ = n.Leave(ctx)
				left <- name
			}()
		}
		for range 3 {
			s.Kill(<-left)
		}
		require.NoError(t, ctx.Err())
	})
}

func awaitHolder(t *testing.T, c *client.Client, subject, host string) *tesselv1.Description {
	t.Helper()
	for range 100 {
		if now := describe(t, c, subject); now.Holder.GetName() == host {
			return now
		}
		time.Sleep(100 * time.Millisecond)
	}
	require.FailNow(t, "wrong holder", "%s never came to %s: %v", subject, host, describe(t, c, subject))
	return nil
}

func TestAMovePinsUntilItIsUndoneOrTheHostFails(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, c := s.StartLoad(1, 50*time.Millisecond), s.Client()
		time.Sleep(time.Second)
		subject := load.Subjects[0]
		home := describe(t, c, subject).Holder.Name
		away := map[string]string{"s1": "s2", "s2": "s3", "s3": "s1"}[home]
		move := func(to string) error {
			_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: subject, To: to})
			return err
		}

		require.NoError(t, move(away))
		moved := awaitHolder(t, c, subject, away)
		time.Sleep(10 * time.Second)
		require.NoError(t, move(away))
		require.Equal(t, moved.Epoch, describe(t, c, subject).Epoch, "it should stay, though its leader is elsewhere and the move is repeated")

		require.NoError(t, move(""))
		require.Empty(t, awaitHolder(t, c, subject, home).PinnedTo)

		takeover := &tesselv1.TakeOverSubjectRequest{Subject: subject, To: away, Epoch: describe(t, c, subject).Epoch}
		for range 2 {
			_, err := c.Admin().TakeOverSubject(t.Context(), takeover)
			require.NoError(t, err)
			require.Equal(t, takeover.Epoch+1, awaitHolder(t, c, subject, away).Epoch)
		}

		s.Kill(away)
		require.Empty(t, awaitHolder(t, c, subject, home).PinnedTo)
		// The old client may still try the dead server first, after which it can only say "unknown".
		c = s.Client()
		require.True(t, refusal.Is(move(away), refusal.NoHost))
		load.Verify()
	})
}

func TestSitesForwardToEachOtherAndWorkAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		east.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards, Host: cfg.Name == "east1"}}
		}
		west.Found()
		viaEast, viaWest := east.Found().Client(), west.Client()

		_, err := viaEast.Send(t.Context(), nodetest.Append("west/log/a", "forwarded"))
		require.NoError(t, err)
		require.Equal(t, map[uint64]string{1: "forwarded"}, nodetest.Events(t, viaEast, "west/log/a"))
		_, err = viaEast.Send(t.Context(), nodetest.Append("north/log/a", "lost"))
		require.True(t, refusal.Is(err, refusal.UnknownSite), err)

		_, err = viaEast.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: "west/log/a", To: "east.east1"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = viaWest.Send(t.Context(), nodetest.Append("west/log/a", "abroad"))
		require.NoError(t, err)
		awaitHolder(t, viaWest, "west/log/a", "east.east1")

		for _, a := range east.Servers() {
			for _, b := range west.Servers() {
				net.CutBoth(a, b)
			}
		}
		load := west.StartLoad(12, 100*time.Millisecond)
		west.Kill("west1")
		_, err = viaWest.Send(t.Context(), nodetest.Append("west/log/a", "home"))
		require.NoError(t, err)
		load.Verify()
		require.Len(t, nodetest.Events(t, viaWest, "west/log/a"), 3)
	})
}
