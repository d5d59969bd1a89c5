package archiver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestARetiredStateIsReadFromManySegmentsOfASlowArchive(t *testing.T) {
	const id = "s/log/sailed"
	onSite(t, limit, func(t *testing.T, s *site) {
		for range 15 {
			_, err := s.client.Send(t.Context(), nodetest.Append(id, "moved"))
			require.NoError(t, err)
			s.write(5)
		}
		_, err := s.client.Admin().RetireSubject(t.Context(), &tesselv1.RetireSubjectRequest{Subject: id, By: "kim", Reason: "done"})
		require.NoError(t, err)
		s.write(40)
		s.awaitLevelling()
		s.archive.Set(fault.ArchiveFaults{Delay: 400 * time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		state, err := s.client.API().GetState(ctx, &tesselv1.GetStateRequest{Subject: id})
		require.NoError(t, err)
		require.Contains(t, string(state.Data), `{"events":15,`)
	})
}
