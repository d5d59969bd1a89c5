//go:build long

package release

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/test/release/depot"
)

// TestRecordArchive kills a release's servers once they have dropped history, and keeps their disks, their archive and its continuous backup.
func TestRecordArchive(t *testing.T) {
	if *recordCommit == "" {
		t.Skip("needs -commit and -name")
	}
	old := buildCommit(t, *recordCommit, 0)
	folder := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(folder, "archive.confirmed"), nil, 0o600))
	s := startSite(t, old.depot)
	for name, server := range s.hosts {
		server.Prepare = func(cmd *exec.Cmd) {
			cmd.Env = append(cmd.Env, "TESSEL_ARCHIVE=file://"+folder, "TESSEL_CONTINUOUS_BACKUP=true", "TESSEL_LOCAL_HISTORY_MIB=1", "TESSEL_SEGMENT_KIB=64")
		}
		s.deploy(old.depot, name)
	}
	var kept recording
	s.order("box0", depot.Order{Note: "keyed", Lift: true, Key: "key"})
	s.awaitNotes([]string{"box0"}, "lifted keyed")
	kept.InDoubt = s.order(doubter, depot.Order{Note: "lost", Lift: true}).Commitments[0]
	s.awaitDoubt(doubter, kept.InDoubt)
	s.order("box1", depot.Order{Note: "a bug in a letter", To: id("box2")})
	s.order("box1", depot.Order{Note: "wait", Lift: true})

	segments := func(dir string) (count int) {
		_ = filepath.WalkDir(dir, func(_ string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				count++
			}
			return nil
		})
		return count
	}
	for i := 0; segments(filepath.Join(folder, "yard", "segments")) < 2+segments(filepath.Join(s.Dir, "s1", "segments")); i++ {
		require.Less(t, i, 2000, "no segment is dropped")
		noise := ""
		for range 40 {
			noise += rand.Text()
		}
		req := request("box0", depot.Order{Note: noise})
		req.RequestId = fmt.Sprint("noise ", i)
		s.sendVia(s.client, req)
		time.Sleep(20 * time.Millisecond)
	}
	kept.AtBackup = s.hashes(archivedSubjects...)
	// The continuous backup is cut every 3 s.
	time.Sleep(10 * time.Second)
	for _, host := range s.hosts {
		host.Kill()
	}
	kept.KilledAt, kept.Crane = time.Now(), s.crane
	require.NoError(t, os.Rename(folder, filepath.Join(s.Dir, "archive")))
	s.pack(path.Join("testdata", *recordName+".archived.zip"), "s1", "s2", "s3", "archive")
	text, err := json.Marshal(&kept)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path.Join("testdata", *recordName+".archived.json"), text, 0o644))
}
