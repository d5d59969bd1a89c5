package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (r *rig) openStream() tesselv1.Subjects_SendStreamClient {
	stream, err := r.api.SendStream(r.Context())
	require.NoError(r, err)
	return stream
}

func batchOf(count, size int) *tesselv1.SendBatch {
	req := &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, size)}
	return &tesselv1.SendBatch{Requests: slices.Repeat([]*tesselv1.SendRequest{req}, count), Tags: make([]uint64, count)}
}

// receipts reads until it has count of them, or the stream ends.
func receipts(stream tesselv1.Subjects_SendStreamClient, count int) (got []*tesselv1.Receipt, err error) {
	for len(got) < count && err == nil {
		var batch *tesselv1.ReceiptBatch
		batch, err = stream.Recv()
		got = append(got, batch.GetReceipts()...)
	}
	return got, err
}

func TestHeartbeatsAndRoutes(t *testing.T) {
	inRig(t, func(r *rig) {
		stream := r.openStream()
		var told []int32
		for i := range 10 {
			if i == 5 {
				r.backend.SetRoutes(&tesselv1.Routes{Self: 1})
			}
			asked := time.Now()
			batch, err := stream.Recv()
			require.NoError(r, err)
			require.Less(r, time.Since(asked), 100*time.Millisecond, "in fake time")
			if batch.Routes != nil {
				told = append(told, batch.Routes.Self)
			}
		}
		require.Equal(r, []int32{0, 1}, told)
	})
}

func TestABadRequestCostsOnlyItself(t *testing.T) {
	inRig(t, func(r *rig) {
		stream, batch := r.openStream(), batchOf(3, 1)
		batch.Requests[1] = &tesselv1.SendRequest{Subject: "bad"}
		require.NoError(r, stream.Send(batch))
		got, err := receipts(stream, 3)
		require.NoError(r, err)
		require.Equal(r, string(refusal.Invalid), got[1].Refusal.GetCode())
		require.Equal(r, 2, r.site.Length(tractor))

		batch.Tags = nil
		require.NoError(r, stream.Send(batch))
		_, err = receipts(stream, 1)
		r.requireCode(refusal.Invalid, err)
	})
}

func TestRequestsInFlightAreBounded(t *testing.T) {
	inRig(t, func(r *rig) {
		const streamLimit, serverLimit, perBatch = 64 << 10, 256 << 10, 4096
		held := make(chan func(*tesselv1.Receipt), serverLimit)
		r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { held <- done })
		refusedAfter := func(count int, reason string) {
			stream := r.openStream()
			for range count / perBatch {
				require.NoError(r, stream.Send(batchOf(perBatch, 0)))
			}
			require.NoError(r, stream.Send(batchOf(1, 0)))
			got, err := receipts(stream, 1)
			require.NoError(r, err)
			require.Len(r, got, 1)
			require.Contains(r, got[0].Refusal.Error(), "overloaded: this "+reason)
		}
		for range serverLimit / streamLimit {
			refusedAfter(streamLimit, "stream")
		}
		refusedAfter(0, "server")
		(<-held)(&tesselv1.Receipt{Status: tesselv1.Status_SAVED})
		r.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(r.site.Run(req)) })
		_, err := r.api.Send(r.Context(), batchOf(1, 0).Requests[0])
		require.NoError(r, err)
	})
}

func TestASlowClientHoldsUpOnlyItself(t *testing.T) {
	inRig(t, func(r *rig) {
		big := &tesselv1.Receipt{Status: tesselv1.Status_SAVED, Data: make([]byte, limits.RequestBytes)}
		r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(big) })

		stream := r.openStream()
		for range 30 {
			require.NoError(r, stream.Send(batchOf(1, 0)))
			time.Sleep(time.Millisecond)
		}
		require.Less(r, r.backend.Sends.Load(), int64(10), "requests were read while receipts piled up")
		_, err := receipts(stream, 30)
		require.NoError(r, err)

		require.NoError(r, stream.Send(batchOf(1000, 0)))
		time.Sleep(time.Second)
		require.EqualValues(r, 1030, r.backend.Sends.Load(), "a callback blocked")
		_, err = receipts(stream, 1000)
		r.requireCode(refusal.Unknown, err)
	})
}

func TestABusyServerReadsNoFasterThanItAnswers(t *testing.T) {
	inRig(t, func(r *rig) {
		const crowd, perBatch, batches = 8 << 10, 1024, 60
		held := make(chan func(*tesselv1.Receipt), batches*perBatch+1)
		r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { held <- done })
		busy := r.openStream()
		for range batches {
			require.NoError(r, busy.Send(batchOf(perBatch, 0)))
		}
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			require.Len(r, held, crowd)
			for range perBatch {
				(<-held)(&tesselv1.Receipt{Status: tesselv1.Status_SAVED})
			}
		}

		require.NoError(r, r.openStream().Send(batchOf(1, 0)))
		time.Sleep(50 * time.Millisecond)
		require.Len(r, held, crowd+1, "a stream with few requests was held back")

		time.Sleep(2 * time.Second)
		require.Len(r, held, (batches-20)*perBatch+1, "requests that are stuck kept others out")
	})
}

func TestAStreamOfSlowRequestsLeavesOthersTheirShare(t *testing.T) {
	inRig(t, func(r *rig) {
		const crowd, perBatch, batches = 8 << 10, 512, 40
		slow, quick := make(chan func(*tesselv1.Receipt), batches*perBatch), make(chan func(*tesselv1.Receipt), batches*perBatch)
		r.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			if len(req.Data) == 0 {
				slow <- done
			} else {
				quick <- done
			}
		})
		for size := range 2 {
			stream := r.openStream()
			for range batches {
				require.NoError(r, stream.Send(batchOf(perBatch, size)))
			}
			time.Sleep(20 * time.Millisecond)
		}
		for range 5 {
			require.Len(r, slow, crowd)
			require.Len(r, quick, 6*perBatch, "it may start a batch while it has under a third of the crowd")
			for range 6 * perBatch {
				(<-quick)(&tesselv1.Receipt{Status: tesselv1.Status_SAVED})
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// behindOnSettling is a server whose host has a crowd of young commitments.
type behindOnSettling struct{ gateway.Backend }

func (behindOnSettling) Settling() int64 { return 1 << 20 }

func TestASlowSubjectStallsNoOtherWhileCommitmentsCrowdTheServer(t *testing.T) {
	// The first leaves its stream room for one request at a time, and the second for none.
	for _, stuck := range []int{127, 250} {
		inRig(t, func(r *rig) {
			r.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
				if len(req.Data) > 0 {
					time.AfterFunc(10*time.Millisecond, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED}) })
				}
			})
			const quick = 500
			stream := r.openStream()
			require.NoError(r, stream.Send(batchOf(stuck, 0)))
			for range quick {
				require.NoError(r, stream.Send(batchOf(1, 1)))
				time.Sleep(time.Millisecond)
			}
			time.Sleep(20 * time.Millisecond)
			require.EqualValues(r, stuck+quick, r.backend.Sends.Load())
		}, func(c *gateway.Config) { c.Backend = behindOnSettling{c.Backend} })
	}
}
