package edge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// fussy is a kind that panics on a command with "bad" in it.
type fussy struct{ kind.Kind }

type fussyState struct {
	kind.State
}

func (k fussy) New() kind.State { return fussyState{k.Kind.New()} }

func (k fussy) Restore(version uint32, data []byte) (kind.State, error) {
	state, err := k.Kind.Restore(version, data)
	return fussyState{state}, err
}

func (s fussyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if strings.Contains(string(in.Data), "bad") {
		panic("a bug")
	}
	return s.State.Decide(in, out)
}

func (tr *tractor) startFussy() *tractor {
	cfg := tr.config()
	cfg.Kinds[0].Kind = fussy{cfg.Kinds[0].Kind}
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

func TestATractorParksAndItsNextReleaseGoesOnInOrder(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inYard(t, seed, func(t *testing.T, y *yard) {
				tr := y.park("t1").startFussy().awaitHolding()
				tr.goOffline()
				var sequence uint64
				queue := func(lane, event string) {
					sequence++
					request := tr.request(event)
					request.RequestId, request.Sequence, request.QueueSeconds = lane, sequence, 3600
					if lane == "long" { // So that the inbox has several pages.
						request.Data = append(request.Data, largeAppend(300<<10)...)
					}
					receipt, err := y.direct().Send(t.Context(), request)
					require.NoError(t, err)
					require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
				}
				want := []string{"other", "direct", "bad", "large"}
				queue("long", "bad")
				for i := range 8 {
					queue("long", fmt.Sprint(i))
					want = append(want, fmt.Sprint(i), "large")
				}
				queue("short", "other")
				tr.heal()
				tr.await("a third failure", func() bool { d := tr.describe(); return len(d.Parked) > 0 && d.Parked[0].Failures > 2 })
				tr.call("direct")
				require.Equal(t, want[:2], tr.events())

				time.Sleep(70 * time.Second)
				tr.kill()
				tr.start()
				time.Sleep(5 * time.Second)
				require.Equal(t, want, tr.events())
				require.Empty(t, tr.rejectedEvents())
				require.Zero(t, tr.describe().RejectedCount)
			})
		})
	}
}

func TestACallerWhoDidNotAskToQueueHearsOfAFailureOnATractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startFussy().awaitHolding()
		for code, request := range map[refusal.Code]*tesselv1.SendRequest{
			refusal.HandlerFailed: tr.request("bad"), refusal.UnknownCommand: {Subject: tr.subject, Command: "typo"},
		} {
			receipt, err := y.client.Send(t.Context(), request)
			require.True(t, refusal.Is(err, code), err)
			require.NotZero(t, receipt.Position)
		}
		require.Empty(t, tr.describe().Parked)
	})
}
