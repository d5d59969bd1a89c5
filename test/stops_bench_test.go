package test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// BenchmarkStop times a cancel from its request until the target has its stop. Half of the work is of ten busy subjects, and as much is never cancelled.
func BenchmarkStop(b *testing.B) {
	for _, byAPI := range []bool{false, true} {
		for _, size := range []struct{ cancels, atOnce int }{{500, 1}, {5000, 512}} {
			b.Run(fmt.Sprintf("api=%v/cancels=%d/at-once=%d", byAPI, size.cancels, size.atOnce), func(b *testing.B) {
				for b.Loop() {
					timeStops(b, byAPI, size.cancels, size.atOnce)
				}
			})
		}
	}
}

func timeStops(b *testing.B, byAPI bool, cancels, atOnce int) {
	var stoppedAt sync.Map
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stop" {
			stoppedAt.LoadOrStore(r.Header.Get("Tessel-Commitment"), time.Now())
		}
		w.WriteHeader(http.StatusAccepted)
	}))
	defer target.Close()
	s := startSiteWith(b, map[string]config.Target{"drive": {URL: target.URL, StopURL: target.URL + "/stop", ReportWithin: time.Hour, ReuseConnections: true, MinCalls: 64}})
	type work struct {
		subject, id string
		cancelledAt time.Time
	}
	all := make([]work, 2*cancels)
	each := func(works []work, atOnce int, do func(*work) error) {
		var callers errgroup.Group
		callers.SetLimit(atOnce)
		for i := range works {
			callers.Go(func() error { return do(&works[i]) })
		}
		require.NoError(b, callers.Wait())
	}
	each(all, 64, func(w *work) error {
		w.subject = fmt.Sprint("yard/log/job-", rand.IntN([]int{10, 1 << 30}[rand.IntN(2)]))
		data := fmt.Sprintf(`{"commitments":[{"target":"drive","destination":"crane-%d"}]}`, rand.IntN(20))
		receipt, err := s.client.Send(b.Context(), appendRequest(w.subject, data))
		if err == nil {
			w.id = receipt.Commitments[0]
		}
		return err
	})
	each(all, 64, func(w *work) error {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if c, err := s.client.API().GetCommitment(b.Context(), &tesselv1.GetCommitmentRequest{Subject: w.subject, Id: w.id}); err != nil || c.Acceptance != nil || c.Doubt != "" {
				return err
			}
		}
	})
	began := time.Now()
	each(all[:cancels], atOnce, func(w *work) (err error) {
		if w.cancelledAt = time.Now(); byAPI {
			_, err = s.client.API().CancelCommitment(b.Context(), &tesselv1.CancelCommitmentRequest{Subject: w.subject, Id: w.id})
		} else {
			_, err = s.client.Send(b.Context(), appendRequest(w.subject, fmt.Sprintf(`{"cancel":[%q]}`, w.id)))
		}
		return err
	})
	var waits []time.Duration
	var last time.Duration
	for _, w := range all[:cancels] {
		await(b, "the stop comes", func() bool { _, came := stoppedAt.Load(w.id); return came })
		at, _ := stoppedAt.Load(w.id)
		waits, last = append(waits, at.(time.Time).Sub(w.cancelledAt)), max(last, at.(time.Time).Sub(began))
	}
	for _, w := range all[cancels:] {
		_, stopped := stoppedAt.Load(w.id)
		require.False(b, stopped, "nobody cancelled %s", w.id)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[cancels/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[cancels*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(cancels)/last.Seconds(), "stops/s")
}
