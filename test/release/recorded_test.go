package release

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/test/release/depot"
)

const (
	// farOff is the delay of a timer that is still set when the hosts are killed.
	farOff  = 90 * time.Second
	nowhere = "nowhere/" + depot.Name + "/x"
)

var (
	noting = []string{"t1", "t2", "box0", "box1", "box2", "box3"}
	// The last has a full outbox, and a journal that is slow to read.
	recordedSubjects = append(slices.Clip(noting), "full")
)

// recording is what TestRecord saw. The files in testdata come from released versions, and must never be replaced.
type recording struct {
	KilledAt time.Time
	// Orders were accepted, and must be carried out.
	Orders []depot.Order
	// Journals are as that release read them from the disks, and AtBackup as they were just before the backup.
	Journals map[string][]recordedEntry
	AtBackup map[string][]string
	// InDoubt is a commitment of box3.
	InDoubt string
	Crane   *crane
}

type recordedEntry struct {
	Hash string
	// Last says that it was written so late that it may be on one disk only, and then an election decides.
	Last bool `json:",omitempty"`
}

func shortHash(linked *tesselv1.JournalEntry) string { return hex.EncodeToString(linked.Hash[:6]) }

// resume goes forward to the moment of the kill, with the crane as it was then.
func (s *memorySite) resume(release string) *recording {
	text, err := os.ReadFile("testdata/" + release + ".json")
	require.NoError(s.t, err)
	kept := new(recording)
	require.NoError(s.t, json.Unmarshal(text, kept))
	s.crane = kept.Crane
	s.crane.proceed()
	time.Sleep(time.Until(kept.KilledAt) + time.Second)
	return kept
}

func (s *memorySite) requireWhole(kept *recording) {
	s.await("the servers are whole", s.serversAreWhole)
	for name, want := range kept.Journals {
		got := s.journal(name)
		for i, entry := range want {
			if entry.Last && (i >= len(got) || got[i].Entry.Time.AsTime().After(kept.KilledAt)) {
				break
			}
			require.Greater(s.t, len(got), i, name)
			require.Equal(s.t, entry.Hash, shortHash(got[i]), "entry %d of %s", i+1, name)
		}
	}
	require.EqualValues(s.t, 1, s.describe("t2").RejectedCount)
	s.awaitDoubt("box3", kept.InDoubt)
	s.requireCarriedOut(noting, slices.DeleteFunc(slices.Clone(kept.Orders), func(o depot.Order) bool { return o.After == farOff })...)
	require.Zero(s.t, s.describe("t1").RejectedCount)
	for job, starts := range s.crane.snapshot() {
		require.Equal(s.t, 1, starts, job)
	}
	for _, host := range s.status().Hosts {
		require.Empty(s.t, host.SetAside)
	}
}

func (s *memorySite) requireJournalsBegin(hashes map[string][]string) {
	for name, want := range hashes {
		got := s.hashes(name)[name]
		require.Equal(s.t, want, got[:min(len(got), len(want))], name)
	}
}

func (y *yard) hashes(names ...string) map[string][]string {
	hashes := map[string][]string{}
	for _, name := range names {
		for _, linked := range y.journal(name) {
			hashes[name] = append(hashes[name], shortHash(linked))
		}
	}
	return hashes
}

// releases names the recordings in testdata, from version 1 on.
var releases = []string{"first", "second", "third", "fourth", "fifth", "sixth"}

func forEachRelease(t *testing.T, test func(t *testing.T, s *memorySite, release string)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			inMemory(t, func(t *testing.T, s *memorySite) { test(t, s, release) })
		})
	}
}

func TestAReleasesDisksOpenWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, s *memorySite, release string) {
		kept := s.resume(release)
		s.Disks = nodetest.UnpackUpgraded(t, "testdata/"+release+".zip", servers...)
		s.startServers()
		s.startTractor("t1")
		s.requireWhole(kept)

		position := s.describe("box0").Position
		require.Less(t, s.order("box0", depot.Order{Note: "keyed", Lift: true, Key: "key"}).Position, position, "its request id is remembered")
		s.order("box1", depot.Order{Note: "the same key", Key: "key"})
		s.awaitNotes(noting, "dropped the same key")
		// One attempt. A client retries until its deadline, and rightly says "unknown" if that cuts its last attempt short.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		receipt, err := s.Direct("s1").Send(ctx, request("full", depot.Order{Note: "one more", To: nowhere}))
		require.Contains(t, fmt.Sprint(receipt.GetRefusal(), err), "not yet delivered")
		require.EqualValues(t, max(version.Oldest, slices.Index(releases, release)+1), s.status().Upgrade.Format)
		time.Sleep(farOff / 2)
		s.Finish()
		time.Sleep(farOff / 2)
		s.awaitNotes(noting, "rang far off")
		// Meanwhile the replicas were compared. s1 applied under that release what the others have replayed under this one.
		s.requireWhole(kept)
		require.NotContains(t, s.problems(), "differ")
		for _, server := range servers {
			sealed, err := s.Disks[server].List("/data/segments")
			require.NoError(t, err)
			require.NotEmpty(t, sealed)
		}
	})
}

// powerCut copies every disk as a loss of power would leave it, just before one of their writes.
type powerCut struct {
	mu     sync.Mutex
	writes int
	before int
	live   map[string]*vfs.MemFS
	left   map[string]*vfs.MemFS
}

func (p *powerCut) inject(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writes++; p.writes == p.before {
		p.left = map[string]*vfs.MemFS{}
		for name, disk := range p.live {
			p.left[name] = fault.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (p.before % 2), RNG: rand.New(rand.NewPCG(uint64(p.before), 0))})
		}
	}
	return nil
}

func (p *powerCut) happened() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.left != nil
}

func cutPowerDuringFirstStart(t *testing.T, beforeWrites ...int) {
	for _, before := range beforeWrites {
		t.Run(fmt.Sprint("before write ", before), func(t *testing.T) {
			forEachRelease(t, func(t *testing.T, s *memorySite, release string) {
				kept := s.resume(release)
				cut := &powerCut{before: before, live: nodetest.UnpackUpgraded(t, "testdata/"+release+".zip", servers...)}
				s.Disks, s.wrap = maps.Clone(cut.live), func(disk vfs.FS) vfs.FS { return errorfs.Wrap(disk, errorfs.InjectorFunc(cut.inject)) }
				// The crane is out of this life's reach, which goes on for a moment after its disks were copied.
				s.crane = newCrane()
				s.crane.deaf = true
				s.startTractor("t1")
				s.startServers()
				s.await("the power is cut", cut.happened)
				s.killTractor("t1")
				s.Kill(servers...)

				s.Disks, s.wrap, s.crane = cut.left, nil, kept.Crane
				s.startServers()
				s.startTractor("t1")
				s.requireWhole(kept)
			})
		})
	}
}

func TestAPowerCutDuringTheFirstStartLosesNothing(t *testing.T) {
	cutPowerDuringFirstStart(t, 5, 45, 250)
}

func TestAReleasesBackupRestoresWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, s *memorySite, release string) {
		kept := s.resume(release)
		packed, err := os.ReadFile("testdata/" + release + ".backup.gz")
		require.NoError(t, err)
		unpacked, err := gzip.NewReader(bytes.NewReader(packed))
		require.NoError(t, err)
		file, err := io.ReadAll(unpacked)
		require.NoError(t, err)
		require.NoError(t, s.TryRestore("s1", file))
		s.startServers()
		s.await("the servers are whole", s.serversAreWhole)
		s.requireJournalsBegin(kept.AtBackup)
		before := s.crane.snapshot()
		s.awaitNotes(noting, "lifted a bug in an outcome")
		time.Sleep(farOff)
		s.awaitNotes(noting, "rang far off")
		require.Equal(t, before, s.crane.snapshot(), "a restore starts nothing that it brings back")
		require.True(t, slices.ContainsFunc(s.describe("box2").Owes, func(c *tesselv1.Commitment) bool {
			return strings.Contains(string(c.Promise.Data), "wait and move") && c.State == tesselv1.CommitmentState_IN_DOUBT
		}))
	})
}
