package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
)

func TestTwoEmptiedServersWaitUntilAnOperatorAcceptsTheLoss(t *testing.T) {
	const subject = "yard/log/a"
	s := startSite(t)
	servers := "--server=" + strings.Join(s.Addresses(), ",")
	s.Servers[2].Kill()
	s.append(subject, `{"events":[{"type":"on two"}]}`)
	for _, server := range s.Servers[:2] {
		server.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(s.Dir, server.Name)))
	}
	for _, server := range s.Servers {
		require.NoError(t, server.Start())
	}
	await(t, "every shard says what it has lost", func() bool {
		status, err := paging.Call(t.Context(), patience, s.client.Admin().GetSite, new(tesselv1.GetSiteRequest))
		return err == nil && len(status.Shards) > 0 &&
			!slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return len(shard.LostCopies) < 2 })
	})
	require.Contains(t, run(t, 1, "status", servers), "s1, s2 have lost their copies")
	require.Contains(t, run(t, 1, "server", "abandon", servers), "would go on")
	require.Contains(t, run(t, 0, "server", "abandon", "--yes", servers), "went on")
	require.Equal(t, uint64(1), s.append(subject, `{"events":[{"type":"after"}]}`).Position)
}

func TestARestoredSiteSavesWithOneFounderMissing(t *testing.T) {
	const subject = "yard/log/a"
	s := startSite(t)
	s.append(subject, `{"events":[{"type":"kept"}]}`)
	path := s.takeBackup(t)
	s.loseDisks()
	run(t, 0, s.restoreCommand(path)...)
	for _, server := range s.Servers[:2] {
		require.NoError(t, server.Start())
	}
	require.Equal(t, uint64(2), s.append(subject, `{"events":[{"type":"new"}]}`).Position)
}
