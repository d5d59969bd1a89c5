package edge_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The tractor runs the request offline, and no longer knows its id when it finds the copy in its inbox.
func TestARequestSentToTheSiteAndOnBoardRunsOnce(t *testing.T) {
	for _, sequence := range []uint64{0, 1} {
		t.Run(fmt.Sprint("sequence ", sequence), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				// A backlog keeps the request's step from the shard while the inbox is first read.
				want := tr.recordMany(tesselv1.Status_PROVISIONAL, "before", 2000)
				req := tr.request("both")
				req.Sequence, req.QueueSeconds = sequence, 3600
				queued, err := tr.client.Send(t.Context(), req)
				require.NoError(t, err)
				require.Equal(t, tesselv1.Status_QUEUED, queued.Status)
				first, err := tr.Send(t.Context(), req)
				require.NoError(t, err)

				want = append(want, "both")

				next := tr.request("next")
				if sequence == 0 {
					tr.crowdOut("after")
				} else {
					next.RequestId, next.Sequence = req.RequestId, sequence+1
				}
				_, err = tr.Send(t.Context(), next)
				require.NoError(t, err)
				tr.heal()
				tr.await("the inbox is empty", func() bool { return tr.Status().Online && tr.describe().InboxCount == 0 })
				tr.awaitHolding()
				require.Equal(t, append(want, "next"), tr.events())
				again, err := tr.client.Send(t.Context(), req)
				require.NoError(t, err)
				require.Equal(t, first.Position, again.Position)
			})
		})
	}
}

// The entry that clears the copy names the id, and is all that the memory could know of it.
func TestTheCopyOfARequestThatHasLeftTheMemoryDoesNotBecomeItsResult(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		req := tr.request("both")
		req.QueueSeconds = 3600
		queued, err := y.client.Send(y.ctx, req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, queued.Status)
		first := tr.mustSend(req)
		tr.crowdOut("after")
		tr.heal()
		tr.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })

		for range 2 {
			require.Equal(t, first.Position, tr.awaitHolding().mustSend(req).Position)
			verdict, err := tr.lookUp("both")
			require.NoError(t, err)
			require.Equal(t, first.Position, verdict.Position, verdict)
			tr.reboot()
		}
		require.Equal(t, []string{"both"}, tr.events())
	})
}

// A retry that comes just before its copy is taken does not join that step, but may find it by its id.
func TestARetryThatRacesItsCopyIsNotAnsweredBeforeTheFlush(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.kill()
		var stalling atomic.Bool
		stalled, resumed := syncx.NewBell(), make(chan struct{})
		resume := sync.OnceFunc(func() { close(resumed) })
		defer resume()
		cfg := tr.config()
		cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: tr.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && stalling.Load() {
				stalled.Ring()
				<-resumed
			}
			return nil
		}))
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.heal()
		tr.awaitHolding().goOffline()
		var requests []*tesselv1.SendRequest
		for i := range 50 {
			req := tr.request(fmt.Sprint("both", i))
			req.QueueSeconds, requests = 3600, append(requests, req)
			_, err := y.client.Send(y.ctx, req)
			require.NoError(t, err)
		}

		stalling.Store(true)
		tr.heal()
		<-stalled
		answers := make(chan *tesselv1.Receipt, 2*len(requests))
		for _, req := range requests {
			tr.Track(req, func(receipt *tesselv1.Receipt) { answers <- receipt })
		}
		time.Sleep(2 * time.Second)
		require.Zero(t, len(answers))
		require.Nil(t, tr.HostFinds("both0"), "the race may go either way")
		resume()
		for range requests {
			require.Equal(t, tesselv1.Status_SAVED, (<-answers).Status)
		}
		require.Len(t, tr.awaitHolding().events(), len(requests))
	})
}
