//go:build long

package conformance

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

func stops(r rig) {
	for status, want := range map[int]tesselv1.Stop_Answer{http.StatusAccepted: tesselv1.Stop_HEARD, http.StatusUnprocessableEntity: tesselv1.Stop_REFUSED} {
		var token atomic.Value
		var tries atomic.Int32
		vehicle := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			switch given := request.Header.Get("Tessel-Token"); {
			case request.URL.RawQuery != "stop":
				token.Store(given)
				w.WriteHeader(http.StatusAccepted)
			case tries.Add(1) == 1:
				w.WriteHeader(http.StatusBadGateway)
			default:
				assert.Equal(r, token.Load(), given)
				w.WriteHeader(status)
			}
		}))
		r.Cleanup(vehicle.Close)
		id := r.owe(order{URL: vehicle.URL, Long: true})
		var c *tesselv1.Commitment
		look := func() *tesselv1.Commitment {
			c, _ = r.client.API().GetCommitment(r.Context(), &tesselv1.GetCommitmentRequest{Subject: r.subject, Id: id})
			return c
		}
		r.await("the acceptance", func() bool { return look().GetAcceptance() != nil })
		r.run(script{Cancel: []string{id}})
		r.await("the stop's answer", func() bool { return commitment.Answered(look().GetStop()) })
		require.Equal(r, []any{want, tesselv1.CommitmentState_OPEN}, []any{c.Stop.Answer, c.State})
		r.await("the report to be taken", func() bool {
			_, err := r.client.ReportFailed(r.Context(), token.Load().(string), "stopped")
			return err == nil
		})
		require.Equal(r, "false false OUTSIDE_REPORT ", r.outcome(id))
	}
}
