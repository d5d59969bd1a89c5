package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestARetryAfterAnyReceiptThatIsNotFinalSaysWhenItWasFirstSent(t *testing.T) {
	for _, first := range []*tesselv1.Receipt{
		{Status: tesselv1.Status_QUEUED},
		{Status: tesselv1.Status_PROVISIONAL, Position: 1},
		{Status: tesselv1.Status_SAVED, Position: 1, Settlements: []*tesselv1.Settlement{{State: tesselv1.CommitmentState_OPEN}}},
	} {
		inCluster(t, func(c *cluster) {
			for _, server := range c.servers { // As tractors that know no era, so the date is from the clock.
				server.SetRoutes(&tesselv1.Routes{Site: "north", Self: -1})
			}
			var firstSent atomic.Int64
			c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
				firstSent.Store(req.FirstSentUnixMs)
				done(first.CloneVT())
			})
			cl, req := c.connect(addresses), request()
			req.RequestId = "job-17"
			began := time.Now()
			receipt, err := cl.Send(c.Context(), req)
			require.NoError(c, err)
			time.Sleep(time.Minute)
			_, err = cl.Send(c.Context(), client.Again(req, receipt))
			require.NoError(c, err)
			require.Equal(c, began.UnixMilli(), firstSent.Load(), first.Status)
		})
	}
}

// Only one founder of a restored site has the map at first. An id that is made before any link has told the era is of the wrong one.
func TestARequestThatIsSentAsARestoredSiteStartsIsSaved(t *testing.T) {
	inCluster(t, func(c *cluster) {
		era := uint64(time.Now().UnixMilli())
		for i, server := range c.servers {
			server.SetRoutes(unmapped(i))
		}
		c.onSend(func(*tesselv1.SendRequest, func(*tesselv1.Receipt)) {}) // They stall.
		cl := c.connect(addresses)
		time.AfterFunc(time.Second, func() {
			c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
				if forgotten := lane.Forgotten(era, req.RequestId, req.FirstSentUnixMs); forgotten != nil {
					done(forgotten)
				} else {
					done(c.site.Run(req))
				}
			})
			for i, server := range c.servers {
				restored := routes(i, 0)
				restored.Era = era
				server.SetRoutes(restored)
			}
		})
		_, err := cl.Send(c.Context(), request())
		require.NoError(c, err)
		require.Equal(c, 1, c.site.Length(tractor))
	})
}

func TestARequestGoesOnlyToAServerThatHasItsSitesMap(t *testing.T) {
	for mapped := range addresses {
		inCluster(t, func(c *cluster) {
			for i, server := range c.servers {
				server.SetRoutes(unmapped(i))
			}
			cl := c.connect(addresses)
			receipt, err := cl.Send(c.within(5*time.Second), request())
			require.Equal(c, tesselv1.Status_REFUSED, receipt.Status)
			requireCode(c, refusal.Unavailable, err)
			require.ErrorContains(c, err, "has not reached site north yet")

			c.servers[mapped].SetRoutes(routes(mapped, -1))
			_, err = cl.Send(c.within(time.Second), request())
			require.NoError(c, err)
			require.Equal(c, []string{"1 " + addresses[mapped][:1] + " SAVED"}, c.tried())
		})
	}
}

func unmapped(self int) *tesselv1.Routes {
	r := routes(self, -1)
	r.Era = 0
	return r
}
