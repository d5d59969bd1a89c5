package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

func (y *yard) dockedTractor() *tractor {
	tr := y.tractor("t1")
	tr.dock()
	tr.awaitAshore()
	return tr
}

func TestAShortGapBetweenLinksIsNotOffline(t *testing.T) {
	gaps := map[string]func(*tractor){
		"after a restart": (*tractor).reboot,
		"after a short cut": func(tr *tractor) {
			tr.goOffline()
			time.AfterFunc(100*time.Millisecond, tr.heal)
		},
	}
	for name, open := range gaps {
		t.Run(name, func(t *testing.T) {
			inYard(t, 51, func(t *testing.T, y *yard) {
				tr := y.dockedTractor()
				open(tr)
				tr.record(saved, "forwarded")
				require.Equal(t, []string{"forwarded"}, tr.events())

				open(tr)
				_, err := tr.ownAPI().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject})
				require.NoError(t, err)
			})
		})
	}
}

func TestARequestWhoseSessionEndsBeforeItIsSentTakesTheNext(t *testing.T) {
	inYard(t, 52, func(t *testing.T, y *yard) {
		tr := y.dockedTractor()
		var receipts []*tesselv1.Receipt
		err := tr.Uplink().Try(y.ctx, func(session *uplink.Session) error {
			if len(receipts) == 0 {
				tr.cut()
				<-session.Context().Done()
				tr.heal()
			}
			receipt := session.Send(y.ctx, tr.request("once"))
			if receipts = append(receipts, receipt); receipt.Refusal != nil {
				return receipt.Refusal
			}
			return nil
		})
		require.NoError(t, err)
		require.EqualError(t, receipts[0].Refusal, "offline: this tractor is offline")
		require.Equal(t, []string{"once"}, tr.events())
	})
}

func TestOnlyTheStartOfALongGapIsWaitedOut(t *testing.T) {
	inYard(t, 53, func(t *testing.T, y *yard) {
		tr := y.dockedTractor()
		tr.goOffline()
		for _, longest := range []time.Duration{2500 * time.Millisecond, 0} {
			began := time.Now()
			_, err := tr.Send(y.ctx, tr.request("refused"))
			require.True(t, refusal.Is(err, refusal.Offline), err)
			require.LessOrEqual(t, time.Since(began), longest)
		}
	})
}

func TestAnEarlyRequestDoesNotCreateANewTractorsSubjectOnAServer(t *testing.T) {
	inYard(t, 54, func(t *testing.T, y *yard) {
		tr := y.park("t1").start()
		_, err := tr.Send(y.ctx, tr.request("early"))
		require.True(t, refusal.Is(err, refusal.Offline), err)
		tr.awaitHolding()
	})
}
