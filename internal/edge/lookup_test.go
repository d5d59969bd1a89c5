package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAServerDeniesARequestOnlyOnItsTractorsWord(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startSleepy().awaitHolding()
		allSay := func(want refusal.Code, id string) {
			t.Helper()
			for _, server := range y.Servers() {
				_, err := y.apiOf(server).GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: id})
				require.Error(t, err)
				refused, _ := apiwire.FromStatus(err)
				require.EqualValues(t, want, refused.Code, "%s of %s: %v", server, id, refused)
			}
		}
		time.Sleep(time.Second)
		tr.Track(tr.request("slow"), func(*tesselv1.Receipt) {})
		time.Sleep(100 * time.Millisecond)
		allSay(refusal.Unavailable, "slow")
		allSay(refusal.NotFound, "never")
		y.await("it is saved", func() bool { return len(tr.events()) == 1 })

		tr.cut()
		tr.record(tesselv1.Status_PROVISIONAL, "offline")
		allSay(refusal.Unavailable, "offline")
		time.Sleep(15 * time.Second)
		allSay(refusal.Unavailable, "offline")

		tr.takeOver() // Its step can no longer be saved.
		allSay(refusal.NotFound, "offline")
	})
}
