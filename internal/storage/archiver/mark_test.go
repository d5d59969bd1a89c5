package archiver_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
)

// mount is an address at which one store can take another's place.
type mount struct{ atomic.Pointer[fault.Archive] }

func (m *mount) String() string { return "mount" }

func (m *mount) CanBeMountedOver() {}

func (m *mount) Put(ctx context.Context, name string, content *io.SectionReader) error {
	return m.Load().Put(ctx, name, content)
}

func (m *mount) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return m.Load().Get(ctx, name, offset, length)
}

func (m *mount) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return m.Load().List(ctx, folder)
}

func (m *mount) Delete(ctx context.Context, name string) error { return m.Load().Delete(ctx, name) }

func (s *site) restart() {
	servers := s.Servers()
	s.Kill(servers...)
	s.Start(servers...)
}

func (s *site) mount(m *mount) {
	adjust := s.Adjust
	m.Store(s.archive)
	s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Archive = m }
}

func (s *site) useMount() *mount {
	require.NoError(s.T, s.archive.Put(s.T.Context(), archiver.Confirmation, archive.Bytes(nil)))
	m := new(mount)
	s.mount(m)
	s.restart()
	s.AwaitHealth()
	return m
}

func TestNothingIsDroppedForAnEmptyFolderInTheArchivesPlace(t *testing.T) {
	for name, before := range map[string]int{"with segments archived": 8, "with none yet": 0} {
		t.Run(name, func(t *testing.T) {
			onSite(t, limit, func(t *testing.T, s *site) {
				m := s.useMount()
				s.write(before)
				time.Sleep(10 * time.Second)
				m.Store(fault.NewArchive(2))
				s.write(30)
				s.restart()
				s.write(30)
				time.Sleep(10 * time.Second)
				kept, _ := s.local("s1")
				require.Zero(t, kept[0].After)
				s.awaitProblem("lacks the site's mark")
				m.Store(s.archive)
				s.awaitLevelling()
				s.requireAllEvents()
			})
		})
	}
}

func TestAnOperatorCanMarkANewArchive(t *testing.T) {
	onSite(t, 0, func(t *testing.T, s *site) {
		m := s.useMount()
		s.write(20)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		s.archive = fault.NewArchive(2)
		m.Store(s.archive)
		var mark string
		s.Await("the status to name the mark", func(status *tesselv1.SiteStatus) (named bool) {
			_, mark, named = strings.Cut(status.Archive.GetFailure(), "named ")
			return named
		})
		require.NoError(t, s.archive.Put(t.Context(), mark, archive.Bytes(nil)))
		time.Sleep(15 * time.Second)
		s.requireArchived(kept)
	})
}

func TestARestoredSiteMarksOnlyTheStoreThatHasItsHistory(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		m := s.useMount()
		s.write(40)
		s.awaitLevelling()
		file := s.Backup()
		s.Kill(s.Servers()...)
		clear(s.Disks)
		require.NoError(t, s.TryRestore("s1", file))
		m.Store(fault.NewArchive(2))
		s.Start("s1", "s2", "s3")
		time.Sleep(20 * time.Second)
		require.Empty(t, archivetest.Names(t, m, "s"))
		require.Empty(t, archivetest.Names(t, m, folder))
		s.awaitProblem("lacks the site's mark")
		m.Store(s.archive)
		s.awaitLevelling()
		s.requireAllEvents()
	})
}

// onNewMount founds a site whose archive is an empty folder.
func onNewMount(t *testing.T, test func(*testing.T, *site, *mount)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m := newSite(t, limit), new(mount)
		s.mount(m)
		s.client = s.Found().Client()
		test(t, s, m)
	})
}

func TestASiteThatFirstStartsOnABareMountPointDropsNothing(t *testing.T) {
	onNewMount(t, func(t *testing.T, s *site, m *mount) {
		s.write(60)
		time.Sleep(10 * time.Second)
		s.restart()
		time.Sleep(10 * time.Second)
		m.Store(fault.NewArchive(2))
		s.awaitProblem("lacks the site's mark")
		_, err := s.read()
		require.NoError(t, err, "history is hidden under the mount")
	})
}

func TestHistoryIsDroppedOnceANewFolderIsConfirmed(t *testing.T) {
	onNewMount(t, func(t *testing.T, s *site, _ *mount) {
		s.write(60)
		s.Await("a warning", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Warnings, ""), archiver.Confirmation)
		})
		require.NoError(t, s.archive.Put(t.Context(), archiver.Confirmation, archive.Bytes(nil)))
		s.awaitLevelling()
		s.Await("no warning", func(status *tesselv1.SiteStatus) bool { return len(status.Warnings) == 0 })
		s.requireAllEvents()
	})
}

func TestTheStatusSaysWhyHistoryIsFetchedBackFromAnArchiveThatLostItsConfirmation(t *testing.T) {
	onNewMount(t, func(t *testing.T, s *site, _ *mount) {
		confirm := func() {
			require.NoError(t, s.archive.Put(t.Context(), archiver.Confirmation, archive.Bytes(nil)))
			s.awaitLevelling()
			kept, _ := s.local("s1")
			require.NotZero(t, kept[0].After)
		}
		s.write(60)
		confirm()
		require.NoError(t, s.archive.Delete(t.Context(), archiver.Confirmation))
		s.restart()
		time.Sleep(time.Minute)
		kept, _ := s.local("s1")
		require.Zero(t, kept[0].After)
		require.Contains(t, strings.Join(s.AwaitHealth().Warnings, ""), "fetch back")
		confirm()
		s.requireAllEvents()
	})
}

func TestAnArchiveCanBeSwitchedOnOneServerAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		objects, with := fault.NewArchive(1), map[string]bool{}
		s.Adjust = func(cfg *node.Config) {
			if cfg.Shards = 3; with[cfg.Name] {
				cfg.Archive, cfg.ContinuousBackup = objects, true
			}
		}
		s.Found()
		for _, server := range []string{"s3", "s2", "s1"} {
			with[server] = true
			s.Kill(server)
			s.Start(server)
			time.Sleep(20 * time.Second)
			require.Empty(t, s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }).Problems, server)
		}
		require.NotNil(t, s.AwaitHealth().Archive.BackedUp)
	})
}

func TestAFolderThatHadTheSitesHistoryBeforeItWasMarkedNeedsNoConfirmation(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		s.write(20)
		s.awaitLevelling()
		file := s.Backup()
		s.mount(new(mount))
		s.Restore(file)
		s.write(40)
		s.awaitLevelling()
		kept, _ := s.local("s1")
		require.NotZero(t, kept[0].After)
	})
}

func TestASiteThatIsRestoredFromAFileOntoABareMountPointKeepsItsHistory(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		m := s.useMount()
		s.write(40)
		s.awaitLevelling()
		file := s.Backup()
		m.Store(fault.NewArchive(2))
		s.Restore(file)
		s.write(40)
		time.Sleep(20 * time.Second)
		m.Store(fault.NewArchive(3))
		s.awaitProblem("lacks the site's mark")
		_, err := s.read()
		require.NoError(t, err, "history is hidden under the mount")
	})
}

type readOnly struct{ archive.Store }

func (readOnly) Put(context.Context, string, *io.SectionReader) error {
	return errors.New("access denied")
}

func TestTheStatusSaysWhyTheMarkCannotBeMade(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &site{Site: nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)}
		s.Found()
		s.Adjust = func(cfg *node.Config) { cfg.Archive = readOnly{fault.NewArchive(1)} }
		s.restart()
		// Only the first shard's leader tries to make it, and that is not the first server.
		_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		s.awaitProblem("access denied")
	})
}
