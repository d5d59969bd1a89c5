package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

func TestARetryAfterAnyReceiptThatIsNotFinalSaysWhenItWasFirstSent(t *testing.T) {
	for _, first := range []*tesselv1.Receipt{
		{Status: tesselv1.Status_QUEUED},
		{Status: tesselv1.Status_PROVISIONAL, Position: 1},
		{Status: tesselv1.Status_SAVED, Position: 1, Settlements: []*tesselv1.Settlement{{State: tesselv1.CommitmentState_OPEN}}},
	} {
		inCluster(t, func(c *cluster) {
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
