package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// projection keeps all that a feed gives, by subject.
type projection struct {
	journals map[string][]string
	cursor   string
}

func newProjection() *projection { return &projection{journals: map[string][]string{}} }

func (p *projection) take(page *tesselv1.FeedPage) {
	for _, e := range page.Entries {
		p.journals[e.Subject] = append(p.journals[e.Subject], fmt.Sprintf("%x %v", e.Hash, e.Entry))
	}
	p.cursor = page.Cursor
}

func (p *projection) follow(ctx context.Context, c *client.Client, req *tesselv1.FollowFeedRequest) error {
	req.Cursor = p.cursor
	for page, err := range c.Feed(ctx, req) {
		if err != nil {
			return err
		}
		p.take(page)
	}
	return nil
}

func (p *projection) catchUp(t *testing.T, c *client.Client, kinds ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return p.follow(ctx, c, &tesselv1.FollowFeedRequest{Kinds: kinds, UntilCaughtUp: true})
}

// journalsOf is what a projection of these subjects must hold.
func journalsOf(t *testing.T, c *client.Client, subjects ...string) map[string][]string {
	p := newProjection()
	for _, subject := range subjects {
		links, err := paging.Reader{API: c.API(), Timeout: time.Minute}.VerifiedJournal(t.Context(), subject)
		require.NoError(t, err)
		for _, link := range links {
			p.take(&tesselv1.FeedPage{Entries: []*tesselv1.FeedEntry{{Subject: subject, Entry: link.Entry, Hash: link.Hash}}})
		}
	}
	return p.journals
}

// only returns the API of one server, with no failover.
func only(t *testing.T, s *nodetest.Site, server string) tesselv1.SubjectsClient {
	conn, err := grpc.NewClient("passthrough:///"+server+":2", grpc.WithContextDialer(s.Net.Boot("reader-of-"+server).Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}

// hop reads a few small pages from one server, and then goes on at another, until ctx ends.
func (p *projection) hop(ctx context.Context, t *testing.T, servers []tesselv1.SubjectsClient) {
	for random := rand.New(rand.NewPCG(1, 2)); syncx.Sleep(ctx, 300*time.Millisecond); {
		stay, leave := context.WithTimeout(ctx, time.Second)
		stream, err := servers[random.IntN(len(servers))].FollowFeed(stay, &tesselv1.FollowFeedRequest{Cursor: p.cursor, Limit: 3})
		for pages := random.IntN(8); err == nil && pages > 0; pages-- {
			var page *tesselv1.FeedPage
			if page, err = stream.Recv(); err == nil {
				p.take(page)
			}
		}
		if leave(); err != nil {
			if refused, answered := apiwire.FromStatus(err); answered && !refused.Retryable() {
				t.Errorf("the feed was refused for good: %v", refused)
			}
		}
	}
}

// cutPower restarts the site. No subject is then awake, so no move adds to a journal.
func cutPower(s *nodetest.Site) {
	servers := s.Servers()
	s.Kill(servers...)
	s.Start(servers...)
	s.AwaitHealth()
}

func TestAFeedHasNoGapOrRepeatThroughKillsCopiesAndMoves(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.LogBudget = 16 << 10 }
		load, c := s.Found().StartLoad(12, 300*time.Millisecond), s.Client()
		live, hopping, readers := newProjection(), newProjection(), syncx.NewGroup()
		defer readers.Stop()
		readers.Go(func(ctx context.Context) {
			if err := live.follow(ctx, c, new(tesselv1.FollowFeedRequest)); ctx.Err() == nil {
				t.Errorf("the feed ended: %v", err)
			}
		})
		servers := []tesselv1.SubjectsClient{only(t, s, "s1"), only(t, s, "s2"), only(t, s, "s3"), only(t, s, "s4")}
		readers.Go(func(ctx context.Context) { hopping.hop(ctx, t, servers) })

		for _, name := range s.Servers() {
			s.Kill(name)
			time.Sleep(2 * time.Second)
			if name == "s2" {
				s.Disks[name] = vfs.NewCrashableMem()
			}
			s.Start(name)
			s.AwaitHealth()
		}
		s.Net.CutBoth("s2", fault.Anyone)
		time.Sleep(5 * time.Second)
		s.Net.HealAll()
		s.Start("s4")
		s.Await("the newcomer", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 })
		remove(t, s, "s1")
		awaitRemoved(s, "s1")
		cutPower(s)
		load.Verify()
		cutPower(s)
		time.Sleep(10 * time.Second)
		readers.Stop()

		want := journalsOf(t, c, load.Subjects...)
		require.Equal(t, want, live.journals)
		require.NotEmpty(t, hopping.journals)
		require.NoError(t, hopping.catchUp(t, c))
		require.Equal(t, want, hopping.journals)
		// Each server in turn is away, so that at least two replicas of each shard give the whole history.
		for _, name := range s.Servers() {
			s.Kill(name)
			late := newProjection()
			require.NoError(t, late.catchUp(t, c))
			require.Equal(t, want, late.journals)
			s.Start(name)
			s.AwaitHealth()
		}
	})
}

func save(t *testing.T, c *client.Client, event string, subjects ...string) {
	for _, subject := range subjects {
		_, err := trySend(t, c, subject, event, time.Minute)
		require.NoError(t, err)
	}
}

func TestAFeedStartsNowKeepsKindsAndWakesNoOne(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c, fromNow := s.Client(), newProjection()
		save(t, c, "before", "s/log/old")
		cutPower(s)
		require.NoError(t, fromNow.follow(t.Context(), c, &tesselv1.FollowFeedRequest{FromNow: true, UntilCaughtUp: true}))
		save(t, c, "after", "s/log/new")
		cutPower(s)
		time.Sleep(5 * time.Second)
		before := describe(t, c, "s/log/new")
		require.Nil(t, before.Holder)

		require.NoError(t, fromNow.catchUp(t, c, "crane", "log"))
		require.Equal(t, journalsOf(t, c, "s/log/new"), fromNow.journals)
		others := newProjection()
		require.NoError(t, others.catchUp(t, c, "lo"))
		require.Empty(t, others.journals)
		require.Equal(t, fromNow.cursor, others.cursor)
		require.Equal(t, before.String(), describe(t, c, "s/log/new").String())
	})
}

func TestACursorFromAnotherHistoryIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const subject = "s/log/a"
		c, early, late := s.Client(), newProjection(), newProjection()
		save(t, c, "shared", subject)
		require.NoError(t, early.catchUp(t, c))
		s.Kill(s.Servers()...)
		old := map[string]*vfs.MemFS{"s1": s.Copy("s1"), "s2": s.Copy("s2"), "s3": s.Copy("s3")}
		s.Start("s1", "s2", "s3")
		save(t, c, "lost", subject)
		require.NoError(t, late.catchUp(t, c))

		restartOn := func(disks map[string]*vfs.MemFS) {
			s.Kill(s.Servers()...)
			s.Disks = disks
			s.Found()
		}
		requireRefused := func(p *projection) {
			// At first the shard is shorter than the cursor, and then it has other entries there.
			for range 5 {
				err := p.catchUp(t, c)
				require.True(t, refusal.Is(err, refusal.WrongCursor), "%v", err)
				save(t, c, "other", subject)
			}
		}
		restartOn(old)
		requireRefused(late)
		cutPower(s)
		require.NoError(t, early.catchUp(t, c))
		require.Equal(t, journalsOf(t, c, subject), early.journals)

		restartOn(map[string]*vfs.MemFS{})
		requireRefused(early)
	})
}

func TestARestoredSiteFeedsItsBackupAndRefusesALaterCursor(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		subjects := []string{"s/log/a", "s/log/b", "s/log/c"}
		c, early, late := s.Client(), newProjection(), newProjection()
		save(t, c, "kept", subjects...)
		require.NoError(t, early.catchUp(t, c))
		save(t, c, "kept too", subjects...)
		file := s.Backup()
		save(t, c, "lost", subjects[0])
		require.NoError(t, late.catchUp(t, c))

		s.Restore(file)
		c = s.Client()
		for range 4 {
			err := late.catchUp(t, c)
			require.True(t, refusal.Is(err, refusal.WrongCursor), "%v", err)
			save(t, c, "new", subjects...)
		}
		cutPower(s)
		for _, p := range []*projection{early, newProjection()} {
			require.NoError(t, p.catchUp(t, c))
			require.Equal(t, journalsOf(t, c, subjects...), p.journals)
		}
	})
}

func TestAnotherSitesFeedIsForwardedWithItsOwnCursors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		east.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}
		}
		viaWest, viaEast, p := west.Found().Client(), east.Found().Client(), newProjection()
		save(t, viaWest, "first", "west/log/a")
		require.NoError(t, p.follow(t.Context(), viaEast, &tesselv1.FollowFeedRequest{Site: "west", UntilCaughtUp: true}))
		require.NotEmpty(t, p.journals)
		require.True(t, refusal.Is(p.catchUp(t, viaEast), refusal.WrongCursor))
		save(t, viaWest, "second", "west/log/a")
		cutPower(west)
		require.NoError(t, p.catchUp(t, viaWest))
		require.Equal(t, journalsOf(t, viaWest, "west/log/a"), p.journals)
	})
}

func TestStalledFeedsHoldUpNoWriterAndAreLimited(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const limit = 64
		api := only(t, s, "s1")
		open := func(ctx context.Context, kinds ...string) error {
			stream, err := api.FollowFeed(ctx, &tesselv1.FollowFeedRequest{Kinds: kinds})
			require.NoError(t, err)
			_, err = stream.Recv()
			return err
		}
		stalled, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		for range limit - 2 {
			require.NoError(t, open(stalled, "none"))
		}
		require.NoError(t, open(stalled))
		require.NoError(t, open(stalled))
		began := time.Now()
		refused, _ := apiwire.FromStatus(open(stalled))
		require.Equal(t, string(refusal.Overloaded), refused.Code)
		require.Less(t, time.Since(began), 10*time.Millisecond)

		load := s.StartLoad(6, 100*time.Millisecond)
		pad(t, s, "s/log/large", 64)
		require.Less(t, load.Verify(), 100*time.Millisecond)
		hangUp()
		time.Sleep(time.Second)
		require.NoError(t, open(t.Context()))
	})
}

func TestAFeedFailsRatherThanLeaveAShardOut(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		stream, err := only(t, s, "s1").FollowFeed(t.Context(), new(tesselv1.FollowFeedRequest))
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
		s.Kill("s2", "s3")
		for began := time.Now(); err == nil; _, err = stream.Recv() {
			require.Less(t, time.Since(began), 7*time.Second)
		}
		refused, _ := apiwire.FromStatus(err)
		require.Equal(t, string(refusal.Unavailable), refused.Code)
	})
}
