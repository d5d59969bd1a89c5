//go:build long && linux

package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
)

var archiveOutage = flag.Duration("archive-outage", 8*time.Second, "how long the archive stays down, once the status says that it is")

const (
	localHistoryMiB = 2
	bulkSubjects    = 8
)

// startSealingSite has few shards and small segments, so that a few MiB make a history.
func startSealingSite(t *testing.T, flags ...string) *site {
	s := startSite(t)
	s.loseDisks()
	require.NoError(t, s.FoundIfEmpty())
	for _, server := range s.Servers {
		server.Args = slices.Concat(server.Args, []string{"--segment-kib", "256"}, flags)
	}
	s.startServers()
	return s
}

func startArchivingSite(t *testing.T, address string) *site {
	return startSealingSite(t, "--shards", "2", "--archive", address, "--local-history-mib", fmt.Sprint(localHistoryMiB))
}

func bulkSubject(i int) string { return fmt.Sprint(devcluster.Site, "/log/bulk-", i%bulkSubjects) }

// fillBulk saves events that do not compress.
func (s *site) fillBulk(mib int) {
	data := make([]byte, 64<<10)
	for i := range 16 * mib {
		for j := range data {
			data[j] = byte(rand.Uint32())
		}
		request := appendRequest(bulkSubject(i), "")
		request.Command, request.Data = "append.proto", pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "bulk", Data: data}}})
		_, err := s.client.Send(s.context(), request)
		require.NoError(s.t, err)
	}
}

func (s *site) awaitStatus(what string, ok func(*tesselv1.SiteStatus) bool) {
	s.t.Helper()
	var status *tesselv1.SiteStatus
	defer func() {
		if s.t.Failed() {
			s.t.Logf("the status: %q, %v", status.GetProblems(), status.GetArchive())
		}
	}()
	await(s.t, what, func() bool {
		time.Sleep(100 * time.Millisecond)
		status, _ = s.client.Admin().GetSite(s.context(), new(tesselv1.GetSiteRequest))
		return status != nil && ok(status)
	})
}

func (s *site) awaitProblem(words string) {
	s.t.Helper()
	s.awaitStatus("the status says: "+words, func(status *tesselv1.SiteStatus) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), words)
	})
}

// localSegments lists the segments of entries on a server's disk.
func (s *site) localSegments(server *devcluster.Server) (names []string, bytes int64) {
	files, err := os.ReadDir(filepath.Join(s.Dir, server.Name, "segments"))
	require.NoError(s.t, err)
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), ".segment") && strings.Split(file.Name(), "-")[1] == "0" {
			names, bytes = append(names, file.Name()), bytes+info.Size()
		}
	}
	return names, bytes
}

func (s *site) awaitLevelling() {
	s.t.Helper()
	s.awaitStatus("all is archived, and each disk is within its limit", func(status *tesselv1.SiteStatus) bool {
		return len(status.Problems) == 0 && status.Archive.GetArchivedSegments() > 0 && status.Archive.WaitingSegments == 0 &&
			!slices.ContainsFunc(s.Servers, func(server *devcluster.Server) bool {
				_, bytes := s.localSegments(server)
				return bytes > localHistoryMiB<<20
			})
	})
}

func (s *site) bulkJournals() (journals [][]*tesselv1.JournalEntry) {
	for i := range bulkSubjects {
		journal, err := s.reader.VerifiedJournal(s.t.Context(), bulkSubject(i))
		require.NoError(s.t, err)
		journals = append(journals, journal)
	}
	return journals
}

func (s *site) readBulk() (entries int) {
	for _, journal := range s.bulkJournals() {
		entries += len(journal)
	}
	return entries
}

func objectOf(segment string) string {
	shard, _, _ := strings.Cut(segment, "-")
	return devcluster.Site + "/segments/" + shard + "/" + segment
}

func TestAnArchiveThatIsSlowFailsGoesDownAndLosesObjects(t *testing.T) {
	server := archivetest.StartServer(t)
	s := startArchivingSite(t, server.Address)
	tr := s.startTraffic()
	server.Set(archivetest.Slow(200 * time.Millisecond))
	s.fillBulk(4)
	s.awaitLevelling()
	server.Set(archivetest.Failing(2))
	s.fillBulk(4)
	s.awaitLevelling()
	first, err := paging.Call(t.Context(), patience, s.reader.API.ReadJournal, &tesselv1.ReadJournalRequest{Subject: bulkSubject(0), Limit: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1, first.Entries[0].Entry.Position)

	server.Set(archivetest.Down)
	s.awaitProblem("the archive s3://tessel/archive fails")
	before := map[string][]string{}
	for _, server := range s.Servers {
		before[server.Name], _ = s.localSegments(server)
	}
	s.fillBulk(4)
	for turn, end := 0, time.Now().Add(*archiveOutage); time.Now().Before(end); turn++ {
		victim := s.Servers[turn%devcluster.Size]
		victim.Kill()
		tr.awaitSaves()
		s.fillBulk(1)
		require.NoError(t, victim.Start())
		require.NoError(t, s.AwaitReady(t.Context()))
		time.Sleep(*archiveOutage / 10)
	}
	_, err = paging.Call(t.Context(), 5*time.Second, s.reader.API.ReadJournal, &tesselv1.ReadJournalRequest{Subject: bulkSubject(0)})
	require.True(t, refusal.Is(err, refusal.Unavailable), "a dropped entry: %v", err)
	s.awaitProblem("the archive s3://tessel/archive fails")
	for _, server := range s.Servers {
		now, bytes := s.localSegments(server)
		require.Subset(t, now, before[server.Name], "no copy is dropped meanwhile")
		require.Greater(t, bytes, int64(localHistoryMiB<<20))
	}
	server.Set(nil)
	s.awaitLevelling()

	// These have copies on the servers, which find them bad before they would drop those.
	kept, _ := s.localSegments(s.Servers[0])
	require.NoError(t, server.Direct.Delete(t.Context(), objectOf(kept[0])))
	archivetest.Damage(t, server.Direct, objectOf(kept[1]))
	await(t, "no server has those copies", func() bool {
		s.fillBulk(1)
		return !slices.ContainsFunc(s.Servers, func(server *devcluster.Server) bool {
			now, _ := s.localSegments(server)
			return slices.Contains(now, kept[0]) || slices.Contains(now, kept[1])
		})
	})
	s.awaitLevelling()
	journals := s.bulkJournals()

	// This one has none left.
	data, err := server.Direct.Get(t.Context(), objectOf(kept[0]), 0, 1<<30)
	require.NoError(t, err)
	require.NoError(t, server.Direct.Delete(t.Context(), objectOf(kept[0])))
	// Only the feed is sure to pass through it, whichever subjects it holds.
	reading, stopReading := context.WithCancel(t.Context())
	defer stopReading()
	feed, err := s.client.API().FollowFeed(reading, new(tesselv1.FollowFeedRequest))
	require.NoError(t, err)
	caughtUp := make(chan bool)
	go func() {
		for {
			if page, err := feed.Recv(); err != nil || page.CaughtUp {
				caughtUp <- err == nil
				return
			}
		}
	}()
	s.awaitProblem(kept[0])
	stopReading()
	require.False(t, <-caughtUp, "the feed went past entries that are lost")
	tr.awaitSaves()
	require.NoError(t, server.Direct.Put(t.Context(), objectOf(kept[0]), archive.Bytes(data)))
	s.awaitLevelling()
	for i, now := range s.bulkJournals() {
		length := len(journals[i])
		require.GreaterOrEqual(t, len(now), length)
		require.Equal(t, journals[i][length-1].Hash, now[length-1].Hash)
		for _, later := range now[length:] { // Subjects may still be moving back to the restarted servers.
			t.Log("a later entry:", later.Entry)
			require.Empty(t, later.Entry.Events)
			require.Nil(t, later.Entry.Request)
			require.True(t, later.Entry.Begin != nil || later.Entry.HandOver != nil)
		}
	}
	tr.judge()
	for _, server := range s.Servers {
		require.NotContains(t, logOf(t, server.Process), archivetest.SecretKey)
		require.NotContains(t, logOf(t, server.Process), archivetest.AccessKey)
	}
}

func (tr *traffic) heads() map[string]*tesselv1.Description {
	heads := map[string]*tesselv1.Description{}
	for _, w := range tr.subjects {
		heads[w.subject] = tr.describe(w.subject)
	}
	return heads
}

func (s *site) requireHeads(heads map[string]*tesselv1.Description) {
	for subject, head := range heads {
		entries, err := s.reader.VerifiedJournal(s.t.Context(), subject)
		require.NoError(s.t, err)
		require.GreaterOrEqual(s.t, uint64(len(entries)), head.Position, subject)
		require.Equal(s.t, head.Hash, entries[head.Position-1].Hash, subject)
	}
}

func TestASiteThatLosesAllItsDisksIsRestoredFromItsContinuousBackup(t *testing.T) {
	server := archivetest.StartServer(t)
	s := startArchivingSite(t, server.Address)
	tr := s.startTraffic()
	s.fillBulk(16)
	tr.awaitSaves()
	heads, entries, seen := tr.heads(), s.readBulk(), time.Now()
	s.awaitStatus("the backup has those", func(status *tesselv1.SiteStatus) bool { return status.Archive.GetBackedUp().AsTime().After(seen) })
	// The traffic allows no unknown outcome, so the disks go under another load.
	tr.judge()
	load := syncx.NewGroup()
	for i := range 16 {
		load.Go(func(ctx context.Context) {
			for syncx.Sleep(ctx, time.Millisecond) {
				_, _ = s.client.Send(ctx, appendRequest(fmt.Sprint(devcluster.Site, "/log/load-", i), `{"events":[{"type":"e"}]}`))
			}
		})
	}
	time.Sleep(2 * time.Second)
	s.loseDisks()
	load.Stop()
	before := s.calls()

	catalog := []string{server.Address, "--cluster", "local", "--site", devcluster.Site}
	require.Contains(t, run(t, 0, append([]string{"backup", "list"}, catalog...)...), "continuous")
	require.Contains(t, run(t, 0, append([]string{"backup", "verify"}, catalog...)...), "every hash chain whole")
	require.Contains(t, run(t, 0, s.restoreCommand(server.Address)...), "all that was saved after")
	segments, _ := s.localSegments(s.Servers[0])
	require.Empty(t, segments, "the history stays in the archive")
	s.startServers()
	s.requireHeads(heads)
	require.GreaterOrEqual(t, s.readBulk(), entries)
	s.awaitLevelling()
	require.Equal(t, before, s.calls())
}

// SeaweedFS 4.18 ends a listing after about 1,000 delete markers, and calls it whole.
func TestTheNewestBackupIsRestoredFromABucketFullOfDeleteMarkers(t *testing.T) {
	server := archivetest.StartServer(t)
	server.KeepVersions(t)
	for i := range 1100 {
		name := fmt.Sprintf("%s/backups/local/points/2001%04d", devcluster.Site, i)
		require.NoError(t, server.Direct.Put(t.Context(), name, archive.Bytes([]byte("old"))))
		require.NoError(t, server.Direct.Delete(t.Context(), name))
	}
	s := startSealingSite(t, "--shards", "2")
	for _, one := range s.Servers {
		one.Kill()
		one.Args = append(one.Args, "--archive", server.Address)
		require.NoError(t, one.Start())
	}
	s.fillBulk(1)
	entries, seen := s.readBulk(), time.Now()
	s.awaitStatus("the backup has those", func(status *tesselv1.SiteStatus) bool { return status.Archive.GetBackedUp().AsTime().After(seen) })
	s.loseDisks()

	require.Contains(t, run(t, 0, "backup", "verify", server.Address, "--cluster", "local", "--site", devcluster.Site), "every hash chain whole")
	require.NotContains(t, run(t, 0, s.restoreCommand(server.Address)...), "missing")
	for _, one := range s.Servers {
		require.NoError(t, one.Start())
	}
	s.awaitStatus("the shards have leaders", func(status *tesselv1.SiteStatus) bool {
		return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Leader == "" })
	})
	require.GreaterOrEqual(t, s.readBulk(), entries)
}

func TestABackupCompletesWhileEachServerIsFrozenKilledAndRestarted(t *testing.T) {
	s := startSealingSite(t, "--shards", "12")
	tr := s.startTraffic()
	s.fillBulk(24)
	tr.awaitSaves()
	heads, entries := tr.heads(), s.readBulk()
	path, done := filepath.Join(t.TempDir(), "yard.backup"), make(chan struct{})
	go func() {
		defer close(done)
		run(t, 0, "backup", "take", path, "--rate", "1", "--server", strings.Join(s.Addresses(), ","))
	}()
	for _, f := range faults {
		for _, server := range s.Servers {
			require.NoFileExists(t, path, "the backup must meet every fault")
			require.NoError(t, f.strike(server.Process))
			time.Sleep(time.Second)
			require.NoError(t, f.mend(server.Process))
			require.NoError(t, s.AwaitReady(t.Context()))
		}
	}
	<-done
	tr.judge()
	s.loseDisks()
	require.Contains(t, run(t, 0, s.restoreCommand(path)...), "every hash chain whole")
	s.startServers()
	s.requireHeads(heads)
	require.GreaterOrEqual(t, s.readBulk(), entries)
}
