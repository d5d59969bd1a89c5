package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestALaneThatWasNamedToACallerIsNotUsedAgain(t *testing.T) {
	inRig(t, func(r *rig) {
		names := make(chan string, 2)
		request := &tesselv1.SendRequest{Subject: "north/log/a", Command: "append"}
		r.backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			names <- req.RequestId
			time.AfterFunc(time.Minute, func() { done(r.site.Run(req)) })
		})
		for range 2 {
			_, err := r.api.Send(r.Context(), request)
			r.requireCode(refusal.Unknown, err)
			time.Sleep(time.Minute)
		}
		require.NotEqual(r, <-names, <-names, "the answer that came too late freed the lane")
	})
}

func TestAReceiptWhoseSettlementIsOpenNamesItsID(t *testing.T) {
	inRig(t, func(r *rig) {
		r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, Commitments: []string{"1.0"}})
		})
		receipt, err := r.api.Send(r.Context(), &tesselv1.SendRequest{Subject: "north/log/a", Command: "append", AwaitSettlementMs: 100})
		require.NoError(r, err)
		require.NotEmpty(r, receipt.RequestId)
	})
}
