package archiver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestPagesThatWaitForTheArchiveAreFewAndHoldUpNoOther(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		const crowd, places = 100, 32
		s.write(60)
		s.awaitLevelling()
		s.archive.Set(hung)
		api := s.Direct("s1")
		var refused atomic.Int64
		s.meanwhile(crowd, func(ctx context.Context, _ int) {
			if _, err := api.ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: subject(0)}); err != nil {
				refused.Add(1)
			}
		})
		time.Sleep(500 * time.Millisecond)
		require.EqualValues(t, crowd-places, refused.Load())
		began := time.Now()
		_, err := api.ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject(0), FromHead: true})
		require.NoError(t, err)
		require.Less(t, time.Since(began), 100*time.Millisecond)
	})
}

func TestAReadThatTheArchiveHoldsUpSaysSoThroughAnyServer(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(60)
		s.awaitLevelling()
		s.archive.Set(hung)
		for _, server := range s.Servers() {
			_, err := s.Direct(server).ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject(0)})
			require.ErrorContains(t, err, "old entries cannot be read now", server)
		}
	})
}
