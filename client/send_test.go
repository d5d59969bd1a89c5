package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// The time limits in this package's tests are in fake time, so load on the machine cannot fail them.

func TestAnIdleSendWaitsForNothing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		req := request()
		receipt, err := c.connect(addresses).Send(c.within(2*time.Millisecond), req)
		require.NoError(c, err)
		require.Equal(c, "K-4471", string(receipt.Data))
		require.True(c, proto.Equal(request(), req), "the caller's request changed")
		require.Equal(c, []string{"1 a SAVED"}, c.tried())
	})
}

func TestWhatTheCallerHears(t *testing.T) {
	const saved refusal.Code = ""
	for name, test := range map[string]struct {
		answers  []refusal.Code
		want     refusal.Code
		attempts int // 0: until the deadline
	}{
		"retries until saved":      {[]refusal.Code{refusal.Moving, refusal.Unknown, refusal.Overloaded, refusal.NoHost, saved}, saved, 5},
		"final refusal":            {[]refusal.Code{refusal.Moving, "busy"}, "busy", 2},
		"offline":                  {[]refusal.Code{refusal.Offline}, refusal.Offline, 1},
		"never ran":                {[]refusal.Code{refusal.Moving}, refusal.Moving, 0},
		"offline after unknown":    {[]refusal.Code{refusal.Unknown, refusal.Offline}, refusal.Unknown, 2},
		"moving after unknown":     {[]refusal.Code{refusal.Unknown, refusal.Moving}, refusal.Unknown, 0},
		"superseded after unknown": {[]refusal.Code{refusal.Unknown, refusal.Superseded}, refusal.Unknown, 2},
		"conflict after unknown":   {[]refusal.Code{refusal.Unknown, refusal.IDConflict}, refusal.IDConflict, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.script(test.answers...)
				receipt, _ := c.connect(addresses).Send(c.within(2*time.Second), request())
				require.Equal(c, string(test.want), receipt.Refusal.GetCode())
				require.Equal(c, test.want == refusal.Unknown, receipt.Status == tesselv1.Status_UNKNOWN)
				if tried := c.tried(); test.attempts > 0 {
					require.Len(c, tried, test.attempts)
				} else {
					require.InDelta(c, 20, len(tried), 10)
				}
			})
		})
	}
}

// closeDeadlines are closer together than a round trip, so some fall just after a retry is due, whatever the jitter.
func closeDeadlines(yield func(time.Duration) bool) {
	for limit := 5 * time.Millisecond; limit < 60*time.Millisecond && yield(limit); {
		limit += 100 * time.Microsecond
	}
}

func TestALastRetryDoesNotTurnARefusalIntoUnknown(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.script(refusal.Moving)
		cl := c.connect(addresses)
		for limit := range closeDeadlines {
			_, err := cl.Send(c.within(limit), request())
			requireCode(c, refusal.Moving, err)
		}
	})
}

func TestAJournaledRefusalIsFinalAfterUnknown(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			done(&tesselv1.Receipt{Status: tesselv1.Status_REFUSED, Position: 4, Refusal: &tesselv1.Refusal{Code: "busy"}})
		})
		c.servers[0].OnSend(c.runUnanswered)
		_, err := c.connect(addresses).Send(c.Context(), request())
		requireCode(c, "busy", err)
	})
}

func TestUnknownCanBeRetriedUnderItsID(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl, req := c.connect(addresses), request()
		c.onSend(c.runUnanswered)
		receipt, err := cl.Send(c.within(time.Second), req)
		requireCode(c, refusal.Unknown, err)
		again := client.Again(req, receipt)

		c.script(refusal.Offline, "")
		_, err = cl.Send(c.Context(), again)
		requireCode(c, refusal.Unknown, err)
		for range 3 { // These must not take the retired lane.
			_, err = cl.Send(c.Context(), req)
			require.NoError(c, err)
		}
		outcome, err := cl.API().GetOutcome(c.Context(), &tesselv1.GetOutcomeRequest{Subject: tractor, RequestId: receipt.RequestId, Sequence: receipt.Sequence})
		require.NoError(c, err)
		require.EqualValues(c, 1, outcome.Position)
		receipt, err = cl.Send(c.Context(), again)
		require.NoError(c, err)
		require.EqualValues(c, 1, receipt.Position)
		require.Equal(c, 4, c.site.Length(tractor))
	})
}

func TestLanesAreReusedUnlessQueued(t *testing.T) {
	inCluster(t, func(c *cluster) {
		seen := make(chan *tesselv1.SendRequest, 3)
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			if seen <- req; req.QueueSeconds > 0 {
				done(&tesselv1.Receipt{Status: tesselv1.Status_QUEUED})
			} else {
				done(c.site.Run(req))
			}
		})
		cl := c.connect(addresses)
		var receipts []*tesselv1.Receipt
		for _, seconds := range []uint32{0, 60, 0} {
			receipt, err := cl.Send(c.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "move", QueueSeconds: seconds})
			require.NoError(c, err)
			receipts = append(receipts, receipt)
		}
		first, queued, last := <-seen, <-seen, <-seen
		require.Equal(c, first.RequestId, queued.RequestId)
		require.NotEqual(c, first.RequestId, last.RequestId)
		require.Equal(c, queued.RequestId, receipts[1].RequestId)
		require.EqualValues(c, 2, receipts[1].Sequence)
	})
}

func TestTheClientsOwnRefusals(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.onSend(c.runUnanswered)
		cl := c.connect(addresses, client.WithMaxInFlight(1))

		_, err := cl.Send(c.Context(), &tesselv1.SendRequest{Subject: tractor, Command: strings.Repeat("x", 3*limits.RequestBytes)})
		requireCode(c, refusal.TooLarge, err)
		_, err = cl.Send(c.Context(), nil)
		requireCode(c, refusal.Invalid, err)
		cancelled, cancel := context.WithCancel(c.Context())
		cancel()
		_, err = cl.Send(cancelled, request())
		requireCode(c, refusal.Unavailable, err)

		ended := make(chan *tesselv1.Receipt, 2)
		cl.SendAsync(request(), time.Time{}, func(r *tesselv1.Receipt) { ended <- r })
		_, err = cl.Send(c.Context(), request())
		requireCode(c, refusal.Overloaded, err)

		time.Sleep(time.Second)
		require.NoError(c, cl.Close())
		require.Equal(c, tesselv1.Status_UNKNOWN, (<-ended).Status)
		require.Empty(c, ended)
		_, err = cl.Send(c.Context(), request())
		require.ErrorContains(c, err, "closed")
		_, err = cl.API().Describe(c.Context(), &tesselv1.DescribeRequest{Subject: tractor})
		require.ErrorContains(c, err, "closed")
		require.Equal(c, 1, c.site.Length(tractor))
	})
}

func TestNewChecksItsInput(t *testing.T) {
	for _, given := range [][]string{nil, {""}, {"no-port"}} {
		_, err := client.New(given)
		require.Error(t, err, given)
	}
}
