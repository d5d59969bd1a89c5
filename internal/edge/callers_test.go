package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestOneCallersQueuedRequestsShutOutNoOthers(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		away, near := y.tractor("t1"), y.tractor("t2")
		away.goOffline()
		time.Sleep(3 * time.Second)
		const size = limits.RequestBytes - 1<<10
		sent, data := 0, largeAppend(size)
		// Each request has an id of its own, and claims to be from a new caller.
		next := func() *tesselv1.SendRequest {
			sent++
			return &tesselv1.SendRequest{Subject: away.subject, Command: "append.proto", Data: data, RequestId: fmt.Sprint(sent), QueueSeconds: 3600, Caller: uint64(sent)}
		}
		queued := 0
		for i := range limits.InboxBytes / size {
			if _, err := y.apiOf(y.Servers()[i%len(y.Servers())]).Send(y.ctx, next()); err == nil {
				queued++
			} else {
				require.ErrorContains(t, err, string(refusal.InboxFull))
			}
		}
		require.Equal(t, limits.SenderBytes/size, queued, "one share, through whichever server and connection")

		office, err := client.New([]string{y.Servers()[0] + ":2"}, client.WithDialer(y.Net.Boot("office").Dial))
		require.NoError(t, err)
		defer office.Close()
		receipt, err := office.Send(y.ctx, next())
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		receipt, err = near.Send(y.ctx, next())
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		inbox := away.describe().InboxCount
		require.EqualValues(t, queued+2, inbox)
	})
}
