//go:build long

package conformance

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestAStateOutlastsItsEntries(t *testing.T) {
	t.Parallel()
	r := startRigWith(t, "work", func(s *config.Server) { s.KeepHistory, s.Shards = "2s", 1 })
	r.await("a confirmation", func() bool {
		_, err := r.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: 2000})
		return err == nil
	})
	var notes []string
	for _, note := range []string{"first", "é😀", "third"} {
		notes = append(notes, note)
		r.run(script{Notes: []string{note}})
		r.await("every entry to expire", func() bool {
			d, err := r.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: r.subject})
			return err == nil && d.HistoryBegins.GetAfter() == d.Position
		})
		r.host.Kill()
		require.NoError(t, r.host.Start())
		require.Equal(t, notes, r.notes())
	}
	replayed, err := r.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: r.subject, Replay: true})
	require.NoError(t, err)
	var state notebook
	require.NoError(t, json.Unmarshal(replayed.Data, &state))
	require.Equal(t, notes, state.Notes)
}
