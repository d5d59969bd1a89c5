//go:build long

package release

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/test/release/depot"
)

func TestTheLastReleaseRestoresBackupsThatSayWhoHasUsedKeys(t *testing.T) {
	old := lastRelease(t)
	s := startTwoSites(t, old)
	s.replace(current, append(slices.Clone(yardServers), workers["yard"])...)
	order := depot.Order{Note: "keyed", Lift: true, Key: "key"}
	s.order("a", order)
	s.requireCarriedOut([]string{"a"}, order)

	file, address := filepath.Join(t.TempDir(), "yard.backup"), "file://"+s.archive()
	s.tessel("", "backup", "take", file)
	var single struct{ Name string }
	require.NoError(t, json.Unmarshal([]byte(s.tessel("", "backup", "take", "--to-archive", "--json")), &single))
	s.awaitBackup()
	for _, host := range s.hosts {
		host.Kill()
	}

	data, err := os.ReadFile(file)
	require.NoError(t, err)
	requireKeyUses := func(from *backup.Reader, err error) {
		require.NoError(t, err)
		defer from.Close()
		require.NoError(t, from.Skim())
		require.NotEmpty(t, from.KeyUses)
	}
	requireKeyUses(backup.Open(t.Context(), bytes.NewReader(data)))
	catalog := backup.Catalog{Store: archive.Folder(vfs.Default, s.archive()), Cluster: "local", Site: "yard"}
	requireKeyUses(catalog.Open(t.Context(), single.Name))
	requireKeyUses(catalog.Open(t.Context(), ""))

	// The continuous backup comes first, since each restored site begins a newer one.
	for _, source := range [][]string{{address}, {address, "--backup", single.Name}, {file}} {
		for _, name := range yardServers {
			s.hosts[name].Kill()
			require.NoError(t, os.RemoveAll(filepath.Join(s.Dir, name)))
		}
		args := append([]string{"backup", "restore", "--replace", "--config", filepath.Join(s.Dir, "s1.generated.yaml")}, source...)
		out, err := exec.Command(old.tessel, args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		s.start(old.depot, yardServers...)
		s.client = s.dial(s.Addresses()...)
		s.await("the servers are whole", s.serversAreWhole)
		s.order("b", depot.Order{Note: "the same key", Lift: true, Key: order.Key})
		s.awaitNotes([]string{"a", "b"}, "lifted keyed", "dropped the same key")
		s.requireCarriedOut([]string{"a"}, order)
		require.Zero(t, s.crane.started("the same key"))
	}
}
