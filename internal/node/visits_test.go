package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// withUnknownWest has a site whose servers have not called on another, and guess its number of shards wrongly.
func withUnknownWest(t *testing.T, test func(t *testing.T, east, west *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3).Found()
		east.Adjust = func(cfg *node.Config) { cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders}} }
		test(t, east.Found(), west)
	})
}

func TestAServersFirstRequestForAnotherSiteIsSaved(t *testing.T) {
	withUnknownWest(t, func(t *testing.T, east, _ *nodetest.Site) {
		receipt, err := east.Direct("east1").Send(t.Context(), nodetest.Append("west/log/a", "e"))
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
	})
}

func TestAnotherSitesCursorIsNotJudgedBeforeThatSiteIsReached(t *testing.T) {
	withUnknownWest(t, func(t *testing.T, east, west *nodetest.Site) {
		read := func(via tesselv1.SubjectsClient, cursor string) (string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			stream, err := via.FollowFeed(ctx, &tesselv1.FollowFeedRequest{Site: "west", Cursor: cursor})
			require.NoError(t, err)
			page, err := stream.Recv()
			return page.GetCursor(), err
		}
		cursor, err := read(west.Direct("west1"), "")
		require.NoError(t, err)
		_, err = read(east.Direct("east1"), cursor)
		require.NoError(t, err)

		west.Kill(west.Servers()...)
		_, err = read(east.Direct("east2"), cursor)
		refused, _ := apiwire.FromStatus(err)
		require.True(t, refusal.Is(refused, refusal.Unavailable), err)
	})
}

func TestAFollowerThroughAnotherSiteGoesOnAfterARestore(t *testing.T) {
	withUnknownWest(t, func(t *testing.T, east, west *nodetest.Site) {
		save(t, west.Client(), "kept", "west/log/a")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		stream, err := east.Direct("east1").FollowJournal(ctx, &tesselv1.ReadJournalRequest{Subject: "west/log/a"})
		require.NoError(t, err)
		first, err := stream.Recv()
		require.NoError(t, err)
		west.Restore(west.Backup())
		save(t, west.Client(), "new", "west/log/a")
		for page := first; page.Head == first.Head; {
			page, err = stream.Recv()
			require.NoError(t, err)
		}
	})
}
