//go:build long && linux

package test

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
)

var expiryRun = flag.Duration("expiry-run", 45*time.Second, "how long history expires under load and kills")

// filesWith lists those of the servers' that hold some text.
func (s *site) filesWith(text string) (paths []string) {
	require.NoError(s.t, filepath.WalkDir(s.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
				paths = append(paths, strings.TrimPrefix(path, s.Dir))
			}
		}
		return nil // A file may go meanwhile.
	}))
	return paths
}

func TestHistoryExpiresOnDisksAndInAnObjectStoreUnderLoadAndKills(t *testing.T) {
	const period = 10 * time.Second
	t.Setenv(shortHistory, "1")
	objects := archivetest.StartServer(t)
	s := startSealingSite(t, "--shards", "2", "--archive", objects.Address, "--local-history-mib", "4", "--keep-history", period.String())
	early, marker := devcluster.Site+"/log/early", rand.Text()
	first := s.append(early, `{"events":[{"type":"driver","data":"`+marker+`"}],"commitments":[{"target":"crane","key":"box-1"}]}`)
	s.awaitCommitment(early, first.Commitments[0], settled)

	s.fillBulk(2)
	time.Sleep(period + 2*time.Second)
	require.Nil(t, s.describe(early).HistoryBegins)
	require.Contains(t, run(t, 1, "history", "expire", "--server", s.Addresses()[0]), "entries in")
	s.awaitWarning(t, "no operator has confirmed")
	s.run(t, "history", "expire", "--yes")

	written, mostObjects := 2, 0
	for turn, end := 0, time.Now().Add(*expiryRun); time.Now().Before(end); turn++ {
		victim := s.Servers[turn/8%devcluster.Size]
		if turn%8 == 5 {
			victim.Kill()
		} else if turn%8 == 6 {
			require.NoError(t, victim.Start())
		}
		next := time.Now().Add(time.Second)
		s.fillBulk(1)
		written++
		time.Sleep(time.Until(next))
		archived := len(archivetest.Names(t, objects.Direct, devcluster.Site+"/segments/0")) + len(archivetest.Names(t, objects.Direct, devcluster.Site+"/segments/1"))
		if mostObjects = max(mostObjects, archived); turn%20 == 0 {
			bytes, _ := s.DiskBytes()
			t.Logf("after %d MiB: %d objects, and %d MiB on the three disks", written, archived, bytes>>20)
		}
	}
	for _, server := range s.Servers {
		if !server.Running() {
			require.NoError(t, server.Start())
		}
	}
	require.NoError(t, s.AwaitReady(t.Context()))

	require.Contains(t, s.run(t, "journal", "verify", bulkSubject(0)), "have expired, and were not checked")
	require.Contains(t, s.run(t, "subject", "journal", early), "have expired")
	require.Contains(t, s.run(t, "history", "show"), "are left")
	again := s.append(early, `{"commitments":[{"target":"crane","key":"box-1"}]}`)
	require.Equal(t, tesselv1.CommitmentState_CANCELLED, s.awaitCommitment(early, again.Commitments[0], settled).State)
	for i := range bulkSubjects {
		state, err := s.client.API().GetState(s.context(), &tesselv1.GetStateRequest{Subject: bulkSubject(i), Replay: true})
		require.NoError(t, err)
		require.Contains(t, string(state.Data), fmt.Sprintf(`{"events":%d,`, 16*written/bulkSubjects))
	}
	await(t, "no disk and no archive has a segment of entries", func() bool {
		time.Sleep(200 * time.Millisecond)
		left := len(archivetest.Names(t, objects.Direct, devcluster.Site+"/segments/0")) + len(archivetest.Names(t, objects.Direct, devcluster.Site+"/segments/1"))
		for _, server := range s.Servers {
			names, _ := s.localSegments(server)
			left += len(names)
		}
		return left == 0
	})
	t.Logf("the archive had up to %d objects; the marker is still in %q", mostObjects, s.filesWith(marker))
}
