package edge_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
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

func TestAFailureOnBoardSparesACopyThatTheTractorHasNotHeardOf(t *testing.T) {
	for _, order := range []string{"queued first", "failed first"} {
		for _, sequence := range []uint64{0, 1} {
			t.Run(fmt.Sprint(order, ", sequence ", sequence), func(t *testing.T) {
				inYard(t, 1, func(t *testing.T, y *yard) {
					tr := y.park("t1").startFussy().awaitHolding()
					tr.goOffline()
					time.Sleep(5 * time.Second)
					request := tr.request("bad")
					request.QueueSeconds, request.Sequence = 3600, sequence
					queue := func() {
						queued, err := y.direct().Send(y.ctx, request)
						require.NoError(t, err)
						require.Equal(t, tesselv1.Status_QUEUED, queued.Status)
					}
					if order == "queued first" {
						queue()
					}
					answers, alone := make(chan *tesselv1.Receipt, 2), make(chan *tesselv1.Receipt, 2)
					tr.Track(request, func(receipt *tesselv1.Receipt) { answers <- receipt })
					tr.Track(tr.request("bad, and not queued"), func(receipt *tesselv1.Receipt) { alone <- receipt })
					failed := <-answers
					require.True(t, refusal.Is(failed.Refusal, refusal.HandlerFailed) && failed.ProvisionalRun != 0, failed)
					queue()

					tr.heal()
					require.True(t, (<-answers).Refusal.Retryable(), "the failure was called final")
					verdict, err := tr.Await(y.ctx, failed)
					require.NoError(t, err)
					require.True(t, verdict.Refusal.Retryable(), verdict)
					<-alone
					require.True(t, refusal.Is((<-alone).Refusal, refusal.HandlerFailed))

					time.Sleep(time.Second)
					tr.reboot()
					time.Sleep(10 * time.Second)
					require.Equal(t, []string{"bad"}, tr.events())
					retried, err := tr.Send(y.ctx, request)
					require.NoError(t, err)
					require.Equal(t, saved, retried.Status)
				})
			})
		}
	}
}

func TestTheDiscardOfARequestThatATractorMayRunIsPending(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startFussy().awaitHolding()
		request := tr.request("bad")
		request.QueueSeconds = 3600
		_, err := y.direct().Send(y.ctx, request)
		require.NoError(t, err)
		var parked *tesselv1.Parked
		y.await("it is parked, with no try under way", func() bool {
			page, _ := y.direct().ListParked(y.ctx, &tesselv1.ListParkedRequest{Subject: tr.subject})
			for _, parked = range page.GetParked() {
				return parked.InboxSequence == 0 && parked.Failures >= 3
			}
			return false
		})
		tr.cut()
		answer, err := y.direct().DiscardParked(y.ctx, &tesselv1.DiscardParkedRequest{Subject: tr.subject, Id: parked.Id, By: "ops", Reason: "withdrawn"})
		require.NoError(t, err)
		require.True(t, answer.Pending)
	})
}

// The copy is stocked while the request is in its handler, and the replies ahead of the copy push its id out of the memory.
func TestClearingACopyDoesNotBecomeItsRequestsResult(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Kinds[0].Kind = sleepy{wordy{cfg.Kinds[0].Kind}}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().goOffline()
		time.Sleep(5 * time.Second)
		queue := func(id string) *tesselv1.SendRequest {
			request := tr.request(id)
			request.QueueSeconds = 3600
			_, err := y.direct().Send(y.ctx, request)
			require.NoError(t, err)
			return request
		}
		for i := range 400 {
			queue(fmt.Sprint("ahead ", i))
		}
		request := queue("slow")
		tr.Track(request, func(*tesselv1.Receipt) {})
		tr.heal()
		y.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
		retried, err := tr.awaitHolding().Send(y.ctx, request)
		require.NoError(t, err)
		require.Equal(t, saved, retried.Status)
	})
}

// wordy is a kind whose replies are long.
type wordy struct{ kind.Kind }

type wordyState struct{ kind.State }

func (k wordy) New() kind.State { return wordyState{k.Kind.New()} }

func (s wordyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	refused := s.State.Decide(in, out)
	out.Reply = make([]byte, 10<<10)
	return refused
}

func TestATractorForgetsNoQueuedIDUntilItTakesItsSubjectUpAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startFussy().awaitHolding()
		request := tr.request("bad")
		request.QueueSeconds = 3600
		_, err := y.direct().Send(y.ctx, request)
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // It is parked, and between two tries.
		tr.goOffline()
		tr.HearOfQueued(limits.ParkedItemsForQueued)
		other := tr.request("bad too")
		other.RequestId = request.RequestId
		tr.requireRefused(other, refusal.Unavailable)

		tr.heal()
		tr.dock()
		tr.awaitAshore()
		tr.undock()
		require.LessOrEqual(t, tr.awaitHolding().HearOfQueued(0), 1, "only the real one may have been parked again")
	})
}
