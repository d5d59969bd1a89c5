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
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// The long run is: go test -tags long ./test -run HistoryExpires -v -timeout 2h -expiry-run 1h -expiry-period 4m
var (
	expiryRun    = flag.Duration("expiry-run", 40*time.Second, "how long history expires under load and faults")
	expiryPeriod = flag.Duration("expiry-period", 16*time.Second, "the keep_history of that run")
	expiryRate   = flag.Int("expiry-rate", 100, "its steps a second, of 1 KiB each")
)

const expiryShards = 4

// expiringSite has a period, an object store, and an export of all that it has saved.
type expiringSite struct {
	*site
	objects *archivetest.Server
	export  *export
}

func logSubject(name any) string { return fmt.Sprint(devcluster.Site, "/log/", name) }

func TestHistoryExpiresOnDisksAndInAnObjectStoreUnderLoadAndFaults(t *testing.T) {
	t.Setenv(shortHistory, "1")
	defer func(least time.Duration) { limits.LeastHistory = least }(limits.LeastHistory)
	limits.LeastHistory = time.Second // The restore runs in this process.
	period, s := *expiryPeriod, &expiringSite{objects: archivetest.StartServer(t)}
	s.site = startSealingSite(t, "--shards", fmt.Sprint(expiryShards), "--archive", s.objects.Address, "--local-history-mib", "4", "--keep-history", period.String())
	s.export = s.startExport()

	early, marker, end := logSubject("early"), rand.Text(), time.Now().Add(*expiryRun+period)
	first := s.append(early, fmt.Sprintf(`{"events":[{"type":"driver","data":%[1]q}],"commitments":[{"target":"crane","key":"box-1","data":%[1]q}]}`, marker))
	s.awaitCommitment(early, first.Commitments[0], settled)
	waiting := s.append(early, fmt.Sprintf(`{"commitments":[{"target":"crane","earliest_start":%q}]}`, end.UTC().Format(time.RFC3339))).Commitments[0]
	jammed := s.append(logSubject("jammed"), `{"commitments":[{"target":"crane","data":{"jam":true}}]}`).Commitments[0]
	tractor := s.sendTractorAway()

	load := s.startExpiryLoad(*expiryRate)
	time.Sleep(period * 5 / 4)
	require.NotEmpty(t, s.filesWith(marker))
	require.NotEmpty(t, s.objectsWith(marker))
	require.Nil(t, s.describe(early).HistoryBegins, "nothing goes before it is confirmed")
	require.Contains(t, run(t, 1, "history", "expire", "--server", s.Addresses()[0]), "entries in")
	s.awaitWarning(t, "no operator has confirmed")
	s.run(t, "history", "expire", "--yes")
	await(t, "the marker's entry expires", func() bool { return s.describe(early).HistoryBegins != nil })
	// A backup is compressed, so a search might miss the marker there.
	earlyParts := archivetest.Names(t, s.objects.Direct, partsFolder)

	s.requireLevel(s.sufferUntil(end), period)
	load.stop()

	s.requireTractorBack(tractor)
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.awaitCommitment(early, waiting, settled).State)
	s.awaitCommitment(logSubject("jammed"), jammed, inDoubt)
	s.run(t, "commitment", "resolve", logSubject("jammed"), jammed, "fulfilled", "--reason", "the box is on the quay")
	_, err := s.client.API().GetCommitment(s.context(), &tesselv1.GetCommitmentRequest{Subject: early, Id: first.Commitments[0]})
	require.True(t, refusal.Is(err, refusal.Expired), "%v", err)
	s.requireKeyUsed(early, "box-1")
	s.export.requireKept(load, s.crane.Records())
	s.requireStates(true)
	require.Contains(t, s.run(t, "journal", "verify", logSubject(0)), "have expired, and were not checked")
	require.Contains(t, s.run(t, "subject", "journal", early), "have expired")
	require.Contains(t, s.run(t, "history", "show"), "are left")

	s.awaitGone(marker, earlyParts, period)
	s.export.stop()
	s.restoreOldest()
	s.requireStates(false)
}

const partsFolder = devcluster.Site + "/backups/local/parts"

// filesWith lists those of the servers' that hold some text.
func (s *expiringSite) filesWith(text string) (paths []string) {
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

// archived gives the size of each object that may hold entries.
func (s *expiringSite) archived() map[string]int64 {
	folders, sizes := []string{partsFolder}, map[string]int64{}
	for shard := range expiryShards {
		folders = append(folders, fmt.Sprint(devcluster.Site, "/segments/", shard))
	}
	for _, folder := range folders {
		for object, err := range s.objects.Direct.List(s.t.Context(), folder) {
			require.NoError(s.t, err)
			sizes[folder+"/"+object.Name] = object.Size
		}
	}
	return sizes
}

func (s *expiringSite) objectsWith(text string) (names []string) {
	for name, size := range s.archived() {
		if data, _ := s.objects.Direct.Get(s.t.Context(), name, 0, size); bytes.Contains(data, []byte(text)) {
			names = append(names, name)
		}
	}
	return names
}

// awaitGone need not wait at all after a run of many periods.
func (s *expiringSite) awaitGone(marker string, parts []string, period time.Duration) {
	began := time.Now()
	for ; ; time.Sleep(time.Second) {
		left := slices.Concat(s.filesWith(marker), s.objectsWith(marker))
		now := archivetest.Names(s.t, s.objects.Direct, partsFolder)
		if left = append(left, slices.DeleteFunc(now, func(name string) bool { return !slices.Contains(parts, name) })...); len(left) == 0 {
			s.t.Logf("the marker is in no file or object, after %v more", time.Since(began).Round(time.Second))
			return
		}
		require.True(s.t, *expiryRun < 10*period && time.Since(began) < 3*patience, "these may still have the marker: %q", left)
	}
}

// usage is in bytes.
type usage struct{ disks, archive int64 }

// sufferUntil has one fault after another strike, and gives the usage before each.
func (s *expiringSite) sufferUntil(end time.Time) (all []usage) {
	lasts := min(*expiryPeriod/8, 20*time.Second)
	faults := []func(*devcluster.Server){
		func(victim *devcluster.Server) { victim.Kill() },
		func(victim *devcluster.Server) {
			victim.Kill()
			require.NoError(s.t, os.RemoveAll(filepath.Join(s.Dir, victim.Name)))
		},
		func(*devcluster.Server) { s.objects.Set(archivetest.Failing(2)) },
		func(*devcluster.Server) {
			for _, server := range s.Servers {
				server.Kill()
			}
		},
		func(victim *devcluster.Server) { require.NoError(s.t, victim.Freeze()) },
		func(*devcluster.Server) { s.objects.Set(archivetest.Down) },
		func(victim *devcluster.Server) { victim.Stop() },
	}
	for turn, began := 0, time.Now(); time.Now().Before(end); turn++ {
		var now usage
		now.disks, _ = s.DiskBytes() // A file may go meanwhile.
		for _, size := range s.archived() {
			now.archive += size
		}
		all = append(all, now)
		s.t.Logf("after %v and %d entries: %d MiB on the three disks, and %d MiB in the archive",
			time.Since(began).Round(time.Second), s.export.count(), now.disks>>20, now.archive>>20)
		s.requireNothingEarly()

		victim := s.Servers[turn%devcluster.Size]
		faults[turn%len(faults)](victim)
		time.Sleep(lasts)
		s.objects.Set(nil)
		for _, server := range s.Servers {
			if server.Running() {
				require.NoError(s.t, server.Thaw())
			} else {
				require.NoError(s.t, server.Start())
			}
		}
		time.Sleep(2 * lasts)
		s.awaitStatus("the site is well", func(status *tesselv1.SiteStatus) bool { return len(status.Problems) == 0 })
	}
	return all
}

// requireLevel compares the last two thirds of a run of many periods. Without expiry the last would take half as much again.
func (s *expiringSite) requireLevel(all []usage, period time.Duration) {
	if *expiryRun < 10*period {
		return
	}
	var thirds [3]usage
	for i, u := range all {
		most := &thirds[3*i/len(all)]
		most.disks, most.archive = max(most.disks, u.disks), max(most.archive, u.archive)
	}
	s.t.Logf("the most bytes in each third of the run: %+v", thirds)
	require.Less(s.t, thirds[2].disks, thirds[1].disks*6/5)
	require.Less(s.t, thirds[2].archive, thirds[1].archive*6/5)
}

func (s *expiringSite) requireNothingEarly() {
	for i := range 8 {
		if start := s.describe(logSubject(i)).HistoryBegins; start != nil {
			last := s.export.at(logSubject(i), start.After)
			require.Greater(s.t, time.Since(last.time), *expiryPeriod)
			require.Equal(s.t, last.hash, start.AfterHash)
		}
	}
}

// requireStates compares each subject's state and hash with what the export gives for its position.
func (s *expiringSite) requireStates(whole bool) {
	for subject, exported := range s.export.positions() {
		head, err := s.client.API().Describe(s.context(), &tesselv1.DescribeRequest{Subject: subject})
		if !whole && refusal.Is(err, refusal.NotFound) {
			continue
		}
		require.NoError(s.t, err)
		if whole {
			require.GreaterOrEqual(s.t, head.Position, exported)
			require.Equal(s.t, s.export.at(subject, head.Position).hash, head.Hash, subject)
		}
		for _, replay := range []bool{false, true} {
			state, err := s.client.API().GetState(s.context(), &tesselv1.GetStateRequest{Subject: subject, Replay: replay})
			require.NoError(s.t, err)
			position := state.Position
			if !whole { // A restored site may have begun an epoch, which adds no event.
				position = s.lastRestored(subject, state.Position)
			}
			require.JSONEq(s.t, s.export.at(subject, position).state(), string(state.Data), subject)
		}
	}
}

// lastRestored is the last position, up to one, at which a restored journal has the export's hash.
func (s *expiringSite) lastRestored(subject string, through uint64) uint64 {
	start := s.describe(subject).HistoryBegins
	last := start.GetAfter()
	require.Equal(s.t, s.export.at(subject, last).hash, start.GetAfterHash())
	for e, err := range s.reader.Journal(s.t.Context(), &tesselv1.ReadJournalRequest{Subject: subject, After: last, AfterHash: start.GetAfterHash()}) {
		require.NoError(s.t, err)
		if e.Entry.Position > through || e.Entry.Epoch > 1<<32 {
			break
		}
		last = e.Entry.Position
		require.Equal(s.t, s.export.at(subject, last).hash, e.Hash)
	}
	return last
}

func (s *expiringSite) requireKeyUsed(subject, key string) {
	again := s.append(subject, fmt.Sprintf(`{"commitments":[{"target":"crane","key":%q}]}`, key))
	require.Equal(s.t, tesselv1.CommitmentState_CANCELLED, s.awaitCommitment(subject, again.Commitments[0], settled).State)
}

func (s *expiringSite) sendOnBoard(tractor *devcluster.Tractor, id string) string {
	return run(s.t.(*testing.T), 0, "subject", "send", tractor.Subject, "append", `{"events":[{"type":"moved"}]}`, "--id", id,
		"--server", tractor.API, "--api-token-file", tractor.TokenFile, "--timeout", "1m")
}

// sendTractorAway leaves one without a link, with one step that is saved and one that is not.
func (s *expiringSite) sendTractorAway() *devcluster.Tractor {
	tractor, err := s.AddTractor("t1", 0, s.crane.Targets())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { showLogOnFailure(s.t, tractor.Process) })
	require.NoError(s.t, tractor.AwaitHolding(s.t.Context()))
	s.sendOnBoard(tractor, "linked")
	s.awaitEvents(tractor.Subject, 1)
	tractor.SetWiFi(false)
	require.Contains(s.t, s.sendOnBoard(tractor, "away"), "provisional")
	tractor.Kill()
	return tractor
}

func (s *expiringSite) requireTractorBack(tractor *devcluster.Tractor) {
	head := s.describe(tractor.Subject)
	require.Equal(s.t, head.Position, head.HistoryBegins.GetAfter())
	tractor.SetWiFi(true)
	require.NoError(s.t, tractor.Start())
	s.awaitEvents(tractor.Subject, 2)
	require.NoError(s.t, tractor.AwaitHolding(s.t.Context()))
	s.sendOnBoard(tractor, "back")
	s.awaitEvents(tractor.Subject, 3)
	tractor.Stop()
}

func (s *expiringSite) awaitEvents(subject string, events int) {
	await(s.t, fmt.Sprint(subject, " has ", events, " events"), func() bool { return s.export.at(subject, s.export.positions()[subject]).events == events })
}

func (s *expiringSite) restoreOldest() {
	s.loseDisks()
	list, err := backup.Catalog{Store: s.objects.Direct, Cluster: "local", Site: devcluster.Site}.List(s.t.Context())
	require.NoError(s.t, err)
	oldest := list.Backups[0]
	s.t.Logf("restoring the oldest of %d backups, from %v ago", len(list.Backups), time.Since(oldest.Taken.AsTime()).Round(time.Second))
	require.NotContains(s.t, run(s.t.(*testing.T), 0, s.restoreCommand(s.objects.Address, "--backup", oldest.Name)...), "missing")
	s.startServers()
}
