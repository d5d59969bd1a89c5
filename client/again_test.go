package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAgainKeepsItsIDThroughAnyNumberOfUnknowns(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl, req := c.connect(addresses), request()
		c.onSend(c.runUnanswered)
		receipt, _ := cl.Send(c.within(time.Second), req)
		for _, limit := range []time.Duration{time.Second, 0, time.Second} {
			receipt, _ = cl.Send(c.within(limit), client.Again(req, receipt))
			require.Equal(c, tesselv1.Status_UNKNOWN, receipt.Status)
		}
		c.script("")
		_, err := cl.Send(c.Context(), client.Again(req, receipt))
		require.NoError(c, err)
		require.Equal(c, 1, c.site.Length(tractor))
	})
}

// oweSlowly has each step open a commitment that is never settled.
func (c *cluster) oweSlowly() {
	c.site.Put(&tesselv1.Commitment{Subject: tractor, Id: "1.0", State: tesselv1.CommitmentState_OPEN})
	for _, server := range c.servers {
		server.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
			time.Sleep(time.Duration(q.WaitMs) * time.Millisecond)
			q.WaitMs = 0
			return c.site.Query(ctx, shard, q)
		})
	}
	c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		receipt := c.site.Run(req).CloneVT()
		receipt.Commitments = []string{"1.0"}
		done(receipt)
	})
}

func TestAgainWaitsAgainForASettlement(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl, req := c.connect(addresses), request()
		c.oweSlowly()
		req.AwaitSettlementMs = 100
		receipt, err := cl.Send(c.Context(), req)
		for range 2 {
			require.NoError(c, err)
			receipt, err = cl.Send(c.Context(), client.Again(req, receipt))
		}
		require.NoError(c, err)
		require.Equal(c, 1, c.site.Length(tractor))
	})
}

func TestAgainAfterAFinalReceiptDoesNotRunAsANewRequest(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl, req := c.connect(addresses), request()
		receipt, err := cl.Send(c.Context(), req)
		require.NoError(c, err)
		_, err = cl.Send(c.Context(), client.Again(req, receipt))
		requireCode(c, refusal.Invalid, err)
		require.Equal(c, 1, c.site.Length(tractor))
	})
}

func TestAWaitForALinkComesOffTheWaitForSettlements(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.oweSlowly()
		c.net.CutBoth("client", fault.Anyone)
		cl, req := c.dial(addresses[:1], client.WithGivenAddressesOnly()), request()
		time.AfterFunc(2*time.Second, c.net.HealAll)
		req.AwaitSettlementMs = 60_000
		receipt, err := cl.Send(c.within(8*time.Second), req)
		require.NoError(c, err)
		require.Equal(c, tesselv1.CommitmentState_OPEN, receipt.Settlements[0].State)
	})
}
