package edge_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A failure refuses a request that did not ask to queue, but only while nobody has heard that it is queued.
func TestARequestThatWasSaidToBeQueuedIsNotGivenUp(t *testing.T) {
	meanwhile := map[string]func(*tractor, *tesselv1.SendRequest) *tesselv1.Receipt{
		"a retry": func(tr *tractor, request *tesselv1.SendRequest) *tesselv1.Receipt {
			receipt, _ := tr.apiOf(tr.Servers()[1]).Send(tr.ctx, request)
			return receipt
		},
		"a lookup": func(tr *tractor, request *tesselv1.SendRequest) *tesselv1.Receipt {
			receipt, _ := tr.apiOf(tr.Servers()[1]).GetOutcome(tr.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: request.RequestId})
			return receipt
		},
		"a cut": func(tr *tractor, _ *tesselv1.SendRequest) *tesselv1.Receipt {
			tr.cut()
			return nil
		},
	}
	for name, interfere := range meanwhile {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1").startFussy().awaitHolding()
				began := time.Now()
				_, err := y.direct().Send(t.Context(), tr.request("bad, to time it"))
				require.Error(t, err)
				const moments = 16
				took := time.Since(began)
				var queued []string
				for i := range time.Duration(moments) {
					request := tr.request("bad after " + (took * i / moments).String())
					var first *tesselv1.Receipt
					var sending sync.WaitGroup
					sending.Go(func() { first, _ = y.direct().Send(t.Context(), request) })
					time.Sleep(took * i / moments)
					second := interfere(tr, request)
					sending.Wait()
					if first.GetStatus() == tesselv1.Status_QUEUED || second.GetStatus() == tesselv1.Status_QUEUED {
						queued = append(queued, request.RequestId)
					}
					tr.heal()
					time.Sleep(time.Second)
				}
				tr.kill()
				tr.start()
				time.Sleep(10 * time.Second)
				require.ElementsMatch(t, queued, tr.events(), "what was said to be queued runs once the handler is mended, and nothing else")
			})
		})
	}
}

func TestARetryOnBoardThatFailsDoesNotUseUpTheQueuedCopy(t *testing.T) {
	meanwhile := map[string]func(*tractor){
		"nothing": func(*tractor) {},
		"a reboot": func(tr *tractor) {
			tr.kill()
			tr.startFussy().awaitHolding()
		},
		"a checkpoint and a reboot offline": func(tr *tractor) {
			tr.sendLongIDs("x", 1<<20, func(r *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return tr.Send(tr.ctx, r) })
			time.Sleep(time.Second)
			tr.cut()
			tr.kill()
			tr.startFussy()
		},
	}
	for name, interfere := range meanwhile {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1").startFussy().awaitHolding()
				request := tr.request("bad")
				request.QueueSeconds = 3600
				queued, err := y.direct().Send(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, tesselv1.Status_QUEUED, queued.Status)
				time.Sleep(time.Second)
				interfere(tr)
				retried, _ := tr.Send(t.Context(), request)
				require.True(t, retried.Refusal.Retryable(), "%v", retried)
				tr.heal()
				tr.kill()
				tr.start()
				time.Sleep(10 * time.Second)
				require.Equal(t, []string{"bad"}, tr.events())
			})
		})
	}
}
