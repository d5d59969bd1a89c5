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
	onSite(t, limit, func(t *testing.T, s *site) { readRetiredState(t, s) })
}

func TestTheArchivedSegmentsOfARetiredStateAreReadSideBySide(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		require.Less(t, readRetiredState(t, s), 4*time.Second, "they were read in turn")
	})
}

// readRetiredState reads one from 15 segments, of an archive that answers in 400 ms.
func readRetiredState(t *testing.T, s *site) (took time.Duration) {
	const id = "s/log/sailed"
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
	began := time.Now()
	state, err := s.client.API().GetState(ctx, &tesselv1.GetStateRequest{Subject: id})
	require.NoError(t, err)
	require.Contains(t, string(state.Data), `{"events":15,`)
	return time.Since(began)
}
