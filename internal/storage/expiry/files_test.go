package expiry_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func (s *site) catalog() backup.Catalog {
	return backup.Catalog{Store: s.archive, Cluster: "test", Site: "yard"}
}

func (s *site) requireSound(from *backup.Reader, err error) {
	s.T.Helper()
	require.NoError(s.T, err)
	defer from.Close()
	scratch, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/store", SegmentDir: "/segments", Site: "yard"})
	require.NoError(s.T, err)
	defer scratch.Close()
	require.NoError(s.T, from.Verify(s.T.Context(), scratch))
	require.Empty(s.T, from.Summary.MissingObjects)
	require.True(s.T, from.Summary.Verified)
}

func TestNoOldOrEmptyDiskBringsExpiredEntriesBack(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(30)
		time.Sleep(4 * time.Second)
		old := s.Copy("yard1")
		s.awaitExpiry()
		for name, disk := range map[string]*vfs.MemFS{"yard1": old, "yard2": vfs.NewCrashableMem()} {
			s.Kill(name)
			s.Disks[name] = disk
			s.Start(name)
			s.AwaitHealth()
		}
		s.awaitExpiry()
		s.Kill("yard3")
		s.fill(1)
		s.requireStates()
		s.await("both have every floor", func() bool {
			return floors(s.Running["yard1"].Expiry()) == 360 && floors(s.Running["yard2"].Expiry()) == 360
		})
	})
}

func TestTheArchiveLosesWhatHasExpiredThoughItComesBack(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.archive, s.continuous, s.localBytes = fault.NewArchive(1), true, 1
		s.found().confirm(period)
		s.fill(60)
		time.Sleep(period / 2)
		require.Empty(t, s.files(), "the beginnings must come from the archive")
		info, _ := segment.ParseName(s.objects()[0])
		name := fmt.Sprintf("yard/segments/%d/%s", info.Shard, info.Name())
		data, err := s.archive.Get(t.Context(), name, 0, info.Bytes)
		require.NoError(t, err)
		s.awaitExpiry()
		s.await("the archive has none", func() bool { return len(s.objects()) == 0 })

		require.NoError(t, s.archive.Put(t.Context(), name, archive.Bytes(data)))
		s.await("a late upload goes", func() bool { return len(s.objects()) == 0 })
		require.Empty(t, s.AwaitHealth().Problems)
		s.requireStates()
		s.requireSound(s.catalog().Open(t.Context(), ""))

		s.RestoreFrom(s.archive, "")
		s.requireStates()
		s.AllowUndated()
		s.fill(20)
		time.Sleep(settled)
		require.Less(t, s.begins(named(0)).After, s.head(named(0)).Position, "a restore ends the confirmation")
		s.confirm(period)
		s.awaitHold("the record of a loss is open")
		s.CloseLoss()
		s.awaitExpiry()
		s.await("the archive has none", func() bool { return len(s.objects()) == 0 })
		s.requireStates()
	})
}

func TestABackupByHandKeepsWhatItNeeds(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.archive, s.continuous = fault.NewArchive(1), true
		s.found().confirm(period)
		s.fill(20)
		s.awaitExpiry()
		s.fill(20)
		time.Sleep(4 * time.Second)
		taken, err := backup.TakeToArchive(t.Context(), s.client.Admin(), time.Minute, 0)
		require.NoError(t, err)
		file, then := s.Backup(), maps.Clone(s.want)
		s.requireSound(backup.Open(t.Context(), bytes.NewReader(file)))
		needed := s.objects()
		s.fill(20)
		s.awaitExpiry()
		s.awaitHold("the backup " + taken.Name + " needs them")
		s.await("the later ones go", func() bool {
			return !slices.ContainsFunc(s.objects(), func(name string) bool { return !slices.Contains(needed, name) })
		})
		s.requireSound(s.catalog().Open(t.Context(), taken.Name))

		s.want = then
		s.RestoreFrom(s.archive, taken.Name)
		s.requireStates()
		s.archive = nil
		s.Restore(file)
		s.requireStates()
	})
}

func TestADrillDeletesNothingOfTheLiveSites(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.archive, s.continuous = fault.NewArchive(1), true
		s.found().confirm(period)
		s.fill(30)
		time.Sleep(8 * time.Second)
		before := s.objects()
		s.RestoresUnasked = true
		s.RestoreFrom(s.archive, "")
		time.Sleep(settled)
		s.requireNoneExpired()
		s.confirm(period)
		s.CloseLoss()
		s.awaitExpiry()
		time.Sleep(period)
		require.ElementsMatch(t, before, s.objects())
	})
}

func TestTheArchiveKeepsWhatAnAbsentServerWouldNeedAsTheOnlySurvivor(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.archive, s.localBytes = fault.NewArchive(1), 1
		s.found().confirm(period)
		s.fill(30)
		time.Sleep(6 * time.Second)
		s.Kill("yard1")
		s.awaitExpiry()
		s.awaitHold("yard1 may still need them")

		s.Kill("yard2", "yard3")
		s.Start("yard1")
		s.client = s.Client()
		s.await("it goes on alone", func() bool {
			_, err := s.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"yard2", "yard3"}, Yes: true, OldDisks: true})
			return err == nil
		})
		s.requireStates()
	})
}

func TestStatesSurviveExpiryUnderLoadAndFaults(t *testing.T) {
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random, s := rand.New(rand.NewPCG(seed, 1)), newSite(t, 3+int(seed%3))
				objects := fault.NewArchive(seed)
				if seed%2 == 0 {
					s.archive, s.continuous, s.localBytes = objects, true, int64(seed%4)<<12
				}
				s.found().confirm(period)
				end := time.Now().Add(4 * period)
				var callers sync.WaitGroup
				for i := range 8 {
					callers.Go(func() {
						for n := 0; time.Now().Before(end); n++ {
							o := order{Add: n}
							if n%8 == 0 {
								o.Job, o.Key = fmt.Sprint(i, "-", n), fmt.Sprint(i, "-", n)
							}
							_, err := s.trySend(named(fmt.Sprint(i, "-", n/(40*(i+1)))), o)
							assert.NoError(t, err)
							time.Sleep(100 * time.Millisecond)
						}
					})
				}
				for time.Now().Before(end) {
					name := s.Servers()[random.IntN(len(s.Running))]
					objects.Set(fault.ArchiveFaults{Fail: float64(random.IntN(3)) / 10})
					if s.Kill(name); random.IntN(3) == 0 {
						s.Disks[name] = vfs.NewCrashableMem()
					}
					time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
					s.Start(name)
					objects.Set(fault.ArchiveFaults{})
					s.AwaitHealth()
					time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				}
				callers.Wait()
				require.NotNil(t, s.begins(named("0-0")))
				s.requireStates()
				s.requireSound(backup.Open(t.Context(), bytes.NewReader(s.Backup())))
				s.awaitExpiry()
				s.requireStates()
				for job, starts := range s.starts {
					require.Equal(t, 1, starts, job)
				}
			})
		})
	}
}

// foundAndLoseSegment deletes the only copy of a segment.
func (s *site) foundAndLoseSegment() (info segment.Info, putBack func()) {
	t := s.T
	t.Helper()
	s.archive, s.localBytes = fault.NewArchive(1), 1
	s.found().fill(10)
	s.await("only the archive has them", func() bool { return len(s.objects()) > 0 && len(s.files()) == 0 })
	info, _ = segment.ParseName(s.objects()[0])
	name := fmt.Sprintf("yard/segments/%d/%s", info.Shard, info.Name())
	data, err := s.archive.Get(t.Context(), name, 0, info.Bytes)
	require.NoError(t, err)
	require.NoError(t, s.archive.Delete(t.Context(), name))
	return info, func() { require.NoError(t, s.archive.Put(t.Context(), name, archive.Bytes(data))) }
}

func TestALostSegmentHoldsOnlyItsShardUntilACopyIsPutBack(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		info, putBack := s.foundAndLoseSegment()
		s.confirm(period)
		s.awaitHold(info.Name() + " is lost")
		time.Sleep(period / 4)
		for subject := range s.want {
			require.Equal(t, shardOf(subject) == info.Shard, s.head(subject).HistoryBegins == nil, subject)
		}
		putBack()
		s.awaitExpiry()
		s.requireStates()
	})
}

// A fix may need an operator's word, which this test would then give. journal/expiry.md has a design.
func TestHistoryExpiresPastASegmentThatIsLostForGood(t *testing.T) {
	knownbug.Expect(t, "is lost, so its subjects cannot be replayed")
	onSite(t, func(t *testing.T, s *site) {
		info, _ := s.foundAndLoseSegment()
		s.confirm(period)
		time.Sleep(settled)
		for subject := range s.want {
			if shardOf(subject) != info.Shard {
				continue
			}
			var holds string
			s.await("it expires or is held", func() bool {
				holds = s.holds()
				return s.head(subject).HistoryBegins != nil || strings.Contains(holds, info.Name()+" is lost")
			})
			require.NotNil(t, s.head(subject).HistoryBegins, "%s keeps its history: %s", subject, holds)
		}
		s.requireStates()
	})
}
