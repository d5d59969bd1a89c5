//go:build long

package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestServersOnLoopbackFoundNoSiteUnasked(t *testing.T) {
	s := startSite(t)
	s.loseDisks()
	for _, server := range s.Servers {
		server.Args = append(server.Args, "--data-dir", t.TempDir())
		require.NoError(t, server.Start())
	}
	s.awaitStatus("they ask for the word", func(status *tesselv1.SiteStatus) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), "tessel server found")
	})
	run(t, 0, append([]string{"server", "found"}, s.Servers[0].Args[1:]...)...)
	require.NoError(t, s.AwaitReady(t.Context()))
}

func TestASiteWarnsOfHavingNoBackupUntilItsSettingsDecide(t *testing.T) {
	s := startSite(t)
	warns := func(status *tesselv1.SiteStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "keeps no backup") })
	}
	restartWith := func(archive string) {
		for _, server := range s.Servers {
			server.Kill()
			server.Args = append(server.Args, "--archive", archive)
		}
		s.startServers()
	}
	restartWith("")
	s.awaitStatus("it warns", warns)
	restartWith("none")
	s.awaitStatus("it is well", func(status *tesselv1.SiteStatus) bool { return len(status.Problems) == 0 && !warns(status) })
	restartWith("file://" + t.TempDir())
	s.awaitStatus("it is backed up", func(status *tesselv1.SiteStatus) bool { return status.Archive.GetBackedUp() != nil && !warns(status) })
	s.loseDisks() // The servers must not write to a folder that is being deleted.
}
