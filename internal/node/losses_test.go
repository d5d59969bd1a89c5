package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestASurvivorThatLacksItsRecordOfLossesGoesOnOnlyIfAsked(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1", "s2")
		time.Sleep(2 * time.Second)
		requireAllForced(t, s, "s1", "s2")
		s.Kill("s3")
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		requireAllForced(t, s, "s1", "s2") // It has its record.
		save(t, s.Client(), "since", precious)

		req := &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true}
		s.Kill("s3")
		require.NoError(t, s.Disks["s3"].Remove("/data.last-loss"))
		for range 2 { // No start writes a record that would vouch for the disk.
			s.Start("s3")
			awaitProblem(s, survivorsRestarted)
			_, err := s.Client().Admin().AbandonServers(t.Context(), req)
			require.ErrorContains(t, err, "--old-disks")
			s.Kill("s3")
		}
		s.Start("s3")
		awaitProblem(s, survivorsRestarted)
		req.OldDisks = true
		_, err := s.Client().Admin().AbandonServers(t.Context(), req)
		require.NoError(t, err)
		save(t, s.Client(), "accepted", precious)
	})
}
