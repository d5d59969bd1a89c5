//go:build long && linux

package test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster/vaulttest"
	"github.com/tessel-freight/tessel/personal"
	"github.com/tessel-freight/tessel/personal/vault"
)

// crew has three people's names. The one that is sent in the clear is the control: a search that misses it proves nothing.
type crew struct {
	Erased, Kept personal.Value
	Clear        string
}

func TestNoFileHasAnErasedPersonsName(t *testing.T) {
	keyStore := vaulttest.Start(t)
	ctx, keys := t.Context(), vault.New(keyStore.Root, vaulttest.Mount)
	outside := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(outside, "archive"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(outside, "archive", "archive.confirmed"), nil, 0o600))
	archive := "file://" + filepath.Join(outside, "archive")
	s := startSealingSite(t, "--shards", "1", "--archive", archive, "--continuous-backup")
	tractor, err := s.AddTractor("t1", 0, s.crane.Targets())
	require.NoError(t, err)
	t.Cleanup(func() { showLogOnFailure(t, tractor.Process) })
	require.NoError(t, tractor.AwaitHolding(ctx))
	const gate = "yard/log/gate"
	site := strings.Join(s.Addresses(), ",")
	tessel := func(server string, args ...string) string {
		t.Helper()
		return run(t, 0, append(args, "--server", server, "--timeout", "1m")...)
	}

	// A name repeats itself, so that a compressor does not leave it whole.
	newName := func() string { return strings.Repeat(rand.Text(), 3) }
	erasedName, keptName, clearName := newName(), newName(), newName()
	secrets := []string{erasedName, keptName}
	// Each call stands for a caller that has started afresh.
	compose := func(requestID string) string {
		erased, err := personal.For(ctx, keys, "p-erased")
		require.NoError(t, err)
		kept, err := personal.For(ctx, keys, "p-kept")
		require.NoError(t, err)
		data, err := json.Marshal(crew{erased.Encrypt(requestID, erasedName), kept.Encrypt(requestID, keptName), clearName})
		require.NoError(t, err)
		return fmt.Sprintf(`{"events":[{"type":"crew","data":%s}],"commitments":[{"target":"crane","data":%[1]s,"earliest_start":"2999-01-01T00:00:00Z"}]}`, data)
	}
	ashore, onBoard := compose("r1"), compose("r2")
	for _, person := range []string{"p-erased", "p-kept"} {
		key, err := keys.Get(ctx, person)
		require.NoError(t, err)
		secrets = append(secrets, string(key[:32]))
	}
	search := func(dir string, controls ...string) {
		t.Helper()
		finds := searchFiles(t, dir, append(secrets, clearName)...)
		for _, control := range controls {
			require.Regexp(t, "(?m)^"+control+"$", finds[clearName])
		}
		t.Log("the control is in:\n" + finds[clearName])
		delete(finds, clearName)
		require.Empty(t, finds)
	}

	keyStore.Kill()
	tractor.SetWiFi(false)
	tessel(site, "subject", "send", gate, "append", ashore, "--id", "r1")
	require.Contains(t, tessel(tractor.API, "subject", "send", tractor.Subject, "append", onBoard, "--id", "r2"), "provisional")
	search(s.Dir, `t1/.* as raw`, `s\d/log/.* as raw`)
	keyStore.Resume()
	tessel(site, "subject", "send", gate, "append", compose("r1"), "--id", "r1")
	tractor.SetWiFi(true)
	await(t, "the tractor's step is saved", func() bool { return len(s.crews(tractor.Subject)) > 0 })

	s.fillBulk(2)
	filled := time.Now()
	s.awaitStatus("all is archived and backed up", func(status *tesselv1.SiteStatus) bool {
		a := status.Archive
		return a.GetArchivedSegments() > 0 && a.WaitingSegments == 0 && a.GetBackedUp().AsTime().After(filled)
	})
	backup, export := filepath.Join(outside, "yard.backup"), filepath.Join(outside, "export")
	tessel(site, "backup", "take", backup)
	tessel(site, "journal", "export", gate, "--output", export)
	require.NoError(t, os.WriteFile(filepath.Join(outside, "feed"), []byte(tessel(site, "feed", "--cloudevents")), 0o600))

	read := func(wantName string, wantErr error) {
		t.Helper()
		for _, subject := range []string{gate, tractor.Subject} {
			crews := s.crews(subject)
			require.Len(t, crews, 1)
			name, err := crews[0].Erased.Decrypt(ctx, keys)
			require.ErrorIs(t, err, wantErr)
			require.Equal(t, wantName, name)
			name, err = crews[0].Kept.Decrypt(ctx, keys)
			require.NoError(t, err)
			require.Equal(t, keptName, name)
		}
	}
	read(erasedName, nil)
	require.NoError(t, personal.Erase(ctx, keys, "p-erased"))
	read("", personal.ErrErased)
	run(t, 0, "journal", "verify", "--file", export)

	tractor.Stop()
	for _, server := range s.Servers {
		server.Kill()
	}
	require.Contains(t, run(t, 0, "backup", "verify", archive, "--cluster", "local", "--site", "yard"), "every hash chain whole")
	search(s.Dir, `s\d/segments/.* as minlz`)
	search(outside, `archive/yard/segments/.* as minlz`, `archive/.* as zstd`, `yard.backup as zstd`, `feed as raw`, `export as raw`)

	// Only a restore is sure to have put the open commitments in tables.
	s.loseDisks()
	run(t, 0, s.restoreCommand(backup)...)
	search(s.Dir, `s\d/store/.* as table`)
	s.startServers()
	read("", personal.ErrErased)
}

// crews reads them from a journal whose hash chain it checks.
func (s *site) crews(subject string) (crews []crew) {
	entries, err := s.reader.VerifiedJournal(s.t.Context(), subject)
	require.NoError(s.t, err)
	for _, entry := range entries {
		for _, event := range entry.Entry.Events {
			var c crew
			require.NoError(s.t, json.Unmarshal(event.Data, &c))
			crews = append(crews, c)
		}
	}
	return crews
}
