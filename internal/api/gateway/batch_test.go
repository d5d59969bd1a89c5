package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestEachReceiptOfAMixedBatchHasItsOwnTag(t *testing.T) {
	inRig(t, func(r *rig) {
		// Later requests are answered sooner, and never definitely, so that a receipt must name an id that the gateway gave.
		r.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			receipt := &tesselv1.Receipt{Status: tesselv1.Status_QUEUED, Data: req.Data}
			time.AfterFunc(time.Duration(255-req.Data[0])*time.Millisecond, func() { done(receipt) })
		})
		const count = 100
		bad, named := func(i uint64) bool { return i%7 < 2 }, func(i uint64) bool { return i%3 == 0 }
		batch := new(tesselv1.SendBatch)
		for i := range uint64(count) {
			req := &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: []byte{byte(i)}}
			if bad(i) {
				req.Command = ""
			} else if named(i) {
				req.RequestId = "chosen"
			}
			batch.Requests, batch.Tags = append(batch.Requests, req), append(batch.Tags, 1000+i)
		}
		stream, seen := r.openStream(), map[uint64]bool{}
		require.NoError(r, stream.Send(batch))
		for len(seen) < count {
			got, err := stream.Recv()
			require.NoError(r, err)
			for place, receipt := range got.Receipts {
				i := got.Tags[place] - 1000
				require.False(r, seen[i])
				if seen[i] = true; bad(i) {
					require.Equal(r, string(refusal.Invalid), receipt.Refusal.GetCode())
					continue
				}
				require.Equal(r, []byte{byte(i)}, receipt.Data)
				require.Equal(r, named(i), receipt.RequestId == "")
			}
		}
	})
}
