package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

var readFaults = map[string]struct {
	fail         func(*cluster)
	read, follow time.Duration
}{
	"killed":  {func(c *cluster) { c.net.Kill("a") }, 50 * time.Millisecond, 50 * time.Millisecond},
	"silent":  {func(c *cluster) { c.net.CutBoth("a", "client") }, 500 * time.Millisecond, 500 * time.Millisecond},
	"cut off": {func(c *cluster) { c.servers[0].OnQuery(gatewaytest.NoQuorum) }, 1100 * time.Millisecond, 2600 * time.Millisecond},
}

func (c *cluster) grow(entries int) {
	for range entries {
		c.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: fmt.Sprint(c.site.Length(tractor))})
	}
}

func TestAReadLeavesAFailedServer(t *testing.T) {
	for name, test := range readFaults {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				api := c.connect(addresses).API()
				c.grow(2)
				test.fail(c)
				description, err := api.Describe(c.within(test.read), &tesselv1.DescribeRequest{Subject: tractor})
				require.NoError(c, err)
				require.EqualValues(c, 2, description.Position)
				_, err = api.GetOutcome(c.Context(), &tesselv1.GetOutcomeRequest{Subject: tractor, RequestId: "none"})
				requireCode(c, refusal.NotFound, err)
			})
		})
	}
}

func TestAReadsLastAttemptDoesNotHideWhyTheOthersFailed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		api := c.connect(addresses).API()
		for _, server := range c.servers {
			server.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				time.Sleep(700 * time.Millisecond)
				return nil, refusal.New(refusal.Unavailable, "the archive is away")
			})
		}
		_, err := api.ReadJournal(c.within(1400*time.Millisecond), &tesselv1.ReadJournalRequest{Subject: tractor})
		requireCode(c, refusal.Unavailable, err)
		require.ErrorContains(c, err, "the archive is away")
		time.Sleep(time.Second)
	})
}

func TestFollowLeavesAFailedServer(t *testing.T) {
	for name, test := range readFaults {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				cl := c.connect(addresses)
				c.grow(3)
				time.AfterFunc(time.Minute, func() { c.grow(2) })
				var positions []uint64
				for entry, err := range cl.Follow(c.within(time.Minute+test.follow), &tesselv1.ReadJournalRequest{Subject: tractor, FromHead: true, Limit: 1}) {
					if err != nil {
						require.ErrorIs(c, err, context.DeadlineExceeded)
						break
					}
					if positions = append(positions, entry.Entry.Position); len(positions) == 1 {
						test.fail(c)
						c.grow(2)
					}
				}
				require.Equal(c, []uint64{4, 5, 6, 7}, positions)
			})
		})
	}
}

func TestFollowRefusesAnotherHistory(t *testing.T) {
	inCluster(t, func(c *cluster) {
		other := gatewaytest.NewSite()
		other.Run(request())
		c.servers[1].OnQuery(other.Query)
		c.servers[2].OnQuery(other.Query)
		c.grow(1)
		stream, err := c.connect(addresses).API().FollowJournal(c.Context(), &tesselv1.ReadJournalRequest{Subject: tractor})
		require.NoError(c, err)
		page, err := stream.Recv()
		require.NoError(c, err)
		require.Len(c, page.Entries, 1)
		c.net.Kill("a")
		_, err = stream.Recv()
		requireCode(c, refusal.WrongCursor, err)
	})
}

func TestADecisionThatMayBeSavedIsUnknown(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.site.Put(&tesselv1.Commitment{Subject: tractor, Id: "1", State: tesselv1.CommitmentState_OPEN})
		c.servers[0].OnCommand(func(*pb.Command) (*pb.Result, error) {
			c.net.Kill("a")
			return nil, errors.New("lost")
		})
		api := c.connect(addresses[:1]).API()
		c.net.Kill("b")
		c.net.Kill("c")
		_, err := api.CancelCommitment(c.Context(), &tesselv1.CancelCommitmentRequest{Subject: tractor, Id: "1"})
		requireCode(c, refusal.Unknown, err)
		_, err = api.ListCommitments(c.Context(), &tesselv1.ListCommitmentsRequest{})
		requireCode(c, refusal.Unavailable, err)
	})
}

func TestALastRetryDoesNotHideWhyAReadWasRefused(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for _, server := range c.servers {
			server.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				return nil, refusal.New(refusal.Moving, "as scripted")
			})
		}
		api := c.connect(addresses).API()
		for limit := range closeDeadlines {
			_, err := api.ReadJournal(c.within(limit), &tesselv1.ReadJournalRequest{Subject: tractor})
			requireCode(c, refusal.Moving, err)
		}
	})
}

func TestARawSendStream(t *testing.T) {
	inCluster(t, func(c *cluster) {
		stream, err := c.connect(addresses).API().SendStream(c.Context())
		require.NoError(c, err)
		require.NoError(c, stream.Send(&tesselv1.SendBatch{Requests: []*tesselv1.SendRequest{request()}, Tags: []uint64{7}}))
		require.NoError(c, stream.CloseSend())
		var tags []uint64
		for err == nil {
			var batch *tesselv1.ReceiptBatch
			batch, err = stream.Recv()
			tags = append(tags, batch.GetTags()...)
		}
		require.ErrorIs(c, err, io.EOF)
		require.Equal(c, []uint64{7}, tags)
	})
}

func TestAFollowerOutlastsADockedTractorsOutage(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.grow(1)
		var away atomic.Bool
		for _, server := range c.servers {
			server.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
				if away.Load() {
					return nil, refusal.New(refusal.Offline, "as scripted")
				}
				return c.site.Query(ctx, shard, q)
			})
		}
		for entry, err := range c.connect(addresses).Follow(c.within(2*time.Minute), &tesselv1.ReadJournalRequest{Subject: tractor}) {
			require.NoError(c, err)
			if entry.Entry.Position == 2 {
				break
			}
			time.AfterFunc(time.Minute, func() { c.grow(1) })
			away.Store(true)
			time.AfterFunc(30*time.Second, func() { away.Store(false) })
		}
	})
}
