package archiver_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

var hung = fault.ArchiveFaults{Delay: time.Hour}

// readOld follows the feed from its beginning, and returns how many entries came before it ended.
func (s *site) readOld(ctx context.Context, server string) (entries int, _ error) {
	feed, err := s.Direct(server).FollowFeed(ctx, &tesselv1.FollowFeedRequest{UntilCaughtUp: true})
	for page := new(tesselv1.FeedPage); err == nil && !page.CaughtUp; {
		page, err = feed.Recv()
		entries += len(page.GetEntries())
	}
	return entries, err
}

// meanwhile runs calls side by side until the test ends.
func (s *site) meanwhile(calls int, call func(context.Context, int)) {
	var callers sync.WaitGroup
	for i := range calls {
		callers.Go(func() { call(s.T.Context(), i) })
	}
	s.T.Cleanup(callers.Wait)
}

func TestReadersThatWaitForTheArchiveHoldUpNoLiveFeed(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(60)
		s.awaitLevelling()
		s.archive.Set(hung)
		s.meanwhile(4, func(ctx context.Context, _ int) { _, _ = s.readOld(ctx, "s1") })
		time.Sleep(time.Second)
		live, err := s.Direct("s2").FollowFeed(t.Context(), &tesselv1.FollowFeedRequest{FromNow: true})
		require.NoError(t, err)
		began := time.Now()
		_, err = live.Recv()
		require.NoError(t, err)
		s.write(1)
		page, err := live.Recv()
		require.NoError(t, err)
		require.NotEmpty(t, page.Entries)
		require.Less(t, time.Since(began), time.Second)

		_, err = s.readOld(t.Context(), "s1")
		require.ErrorContains(t, err, "old entries cannot be read now")
	})
}

func TestAStopWaitsForNoReadOfTheArchive(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(60)
		s.awaitLevelling()
		leader := s.AwaitHealth().Shards[0].Leader
		s.archive.Set(hung)
		s.meanwhile(3, func(ctx context.Context, i int) { _, _ = s.readOld(ctx, s.Server(i+1)) })
		s.meanwhile(3, func(ctx context.Context, i int) {
			_, _ = s.Direct(s.Server(i+1)).ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: subject(0)})
		})
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		s.Kill(leader)
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestAFeedGetsThroughAnArchiveThatIsSlowerThanAQueryMayBe(t *testing.T) {
	longtest.Only(t)
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(30)
		s.awaitLevelling()
		all, err := s.readOld(t.Context(), "s1")
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		s.archive.Set(fault.ArchiveFaults{Delay: 12 * time.Second})
		for _, server := range s.Servers() {
			entries, err := s.readOld(t.Context(), server)
			require.NoError(t, err)
			require.Equal(t, all, entries)
		}
		time.Sleep(2 * time.Minute)
		for _, server := range s.Servers() {
			names, err := s.Disks[server].List("/data/segments")
			require.NoError(t, err)
			require.NotContains(t, fmt.Sprint(names), "draft", "what was fetched is deleted again")
		}
	})
}

func TestARetryThatWaitsForTheArchiveHoldsUpNoOtherRequest(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		send := func(ctx context.Context, id string) (*tesselv1.Receipt, error) {
			request := nodetest.Append(subject(0), id)
			request.RequestId = id
			return s.Direct("s1").Send(ctx, request)
		}
		const old = 60
		var first *tesselv1.Receipt
		for i := old - 1; i >= 0; i-- {
			var err error
			first, err = send(t.Context(), fmt.Sprint("old-", i))
			require.NoError(t, err)
		}
		s.write(60)
		s.awaitLevelling()
		s.archive.Set(hung)
		s.meanwhile(old, func(ctx context.Context, i int) { _, _ = send(ctx, fmt.Sprint("old-", i)) })
		for i := range 20 {
			time.Sleep(300 * time.Millisecond)
			began := time.Now()
			receipt, err := send(t.Context(), fmt.Sprint("new-", i))
			require.NoError(t, err)
			require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
			require.Less(t, time.Since(began), 200*time.Millisecond)
		}

		time.Sleep(time.Minute)
		s.archive.Set(fault.ArchiveFaults{Delay: 400 * time.Millisecond})
		again, err := send(t.Context(), "old-0")
		require.NoError(t, err)
		require.Equal(t, first.Position, again.Position, "a slow archive still gives the first result")
	})
}

func TestOnlyFoldedCommitmentsNeedTheArchiveToBeListedByAge(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Kinds = []kind.Hosted{builtin.Log(map[string]builtin.Target{"crane": {Counts: true}}).Hosted()}
		}
		s.restart()
		open := func() {
			request := nodetest.Append(subject(0), "")
			expired := &tesselv1.Call{Target: "crane", LatestStart: timestamppb.New(time.Unix(1, 0))}
			request.Data = pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane"}, expired}})
			_, err := s.client.Send(t.Context(), request)
			require.NoError(t, err)
		}
		open()
		s.write(60)
		between := timestamppb.Now()
		s.awaitLevelling()
		time.Sleep(time.Second)
		open()
		s.archive.Set(hung)
		count, err := s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between, States: []tesselv1.CommitmentState{tesselv1.CommitmentState_CANCELLED}})
		require.NoError(t, err)
		require.Equal(t, 1, count)
		_, err = s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between})
		require.ErrorContains(t, err, "old entries cannot be read now")
		s.archive.Set(fault.ArchiveFaults{})
		count, err = s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between})
		require.NoError(t, err)
		require.Equal(t, 2, count)
	})
}

func TestABacklogThatHasFilledDisksGoesOnceTheArchiveIsBack(t *testing.T) {
	longtest.Only(t)
	for _, full := range [][]string{{"s1"}, {"s1", "s2"}, {"s1", "s2", "s3"}} {
		t.Run(fmt.Sprint(full), func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				disks, adjust := map[string]*fault.SmallDisk{}, s.Adjust
				s.Adjust = func(cfg *node.Config) {
					adjust(cfg)
					disks[cfg.Name] = fault.NewSmallDisk(cfg.Env.FS)
					cfg.Env.FS = disks[cfg.Name]
				}
				s.restart()
				s.archive.Set(fault.ArchiveFaults{Fail: 1})
				s.write(60)
				time.Sleep(5 * time.Second)
				for _, server := range full {
					disks[server].SetFree(100 << 20)
				}
				s.awaitProblem("full")
				s.archive.Set(fault.ArchiveFaults{})
				time.Sleep(30 * time.Second)
				for _, server := range full {
					_, bytes := s.local(server)
					require.LessOrEqual(t, bytes, s.limit, server)
				}
				s.requireAllEvents()
				for _, server := range full {
					disks[server].SetFree(fault.SmallDiskBytes)
				}
				s.write(4)
				s.awaitLevelling()
				_, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
				require.NoError(t, err, "the log has come to count them too")
			})
		})
	}
}
