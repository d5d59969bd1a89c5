package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// restoreWithWorker replaces a site with a backup, and leaves the loss open.
func restoreWithWorker(site *nodetest.Site, file []byte) {
	site.Restore(file)
	site.Start(site.Name + "-worker")
	site.AllowUndated()
}

// requireWaitForNorth checks that a restored south starts nothing until it has north's keys, and then only what is new.
func (b *billing) requireWaitForNorth(t *testing.T, south *nodetest.Site) {
	south.CloseLoss() // No system has seen a key since the backup.
	b.billIn(t, south, invoice)
	b.billIn(t, south, "second")
	require.EqualValues(t, 1, b.charges.Load(), "the restored home ran a key before it had the old one's")
	require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
	require.EqualValues(t, 2, b.charges.Load(), "only the second key is new")
}

func TestARestoredHomeRepeatsNoKeyThatIsImportedBeforeTheLossIsClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		south := b.afterNorthIsGone(t)
		restoreWithWorker(south, south.Backup())
		b.billIn(t, south, invoice)
		b.billIn(t, south, "second")
		require.EqualValues(t, 1, b.charges.Load(), "a key ran while the loss was open")

		require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
		require.EqualValues(t, 1, b.charges.Load(), "a key ran while the loss was open")
		south.CloseLoss()
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2, b.charges.Load(), "only the second key is new")
	})
}

func TestARestoredHomeStillWaitsForTheKeysOfOneThatIsGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		south := b.afterNorthIsGone(t)
		restoreWithWorker(south, south.Backup())
		b.requireWaitForNorth(t, south)
	})
}

func TestAHomeRestoredFromBeforeAnImportWaitsForItAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		south := b.afterNorthIsGone(t)
		file := south.Backup()
		require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
		restoreWithWorker(south, file)
		b.requireWaitForNorth(t, south)
	})
}

func TestAContinuousBackupSaysWhoseKeysItLacksAtEachPoint(t *testing.T) {
	t.Parallel()
	for _, imported := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b, objects := newBilling(), fault.NewArchive(1)
			south := b.afterNorthIsGone(t, func(cfg *node.Config) { cfg.Archive, cfg.ContinuousBackup = objects, true })
			time.Sleep(10 * time.Second)
			if !imported {
				objects.Set(fault.ArchiveFaults{Fail: 1})
			}
			require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
			time.Sleep(4 * time.Second)
			south.Kill(south.Servers()...)
			objects.Set(fault.ArchiveFaults{})
			south.RestoreFrom(objects, "")
			south.Start("south-worker")
			south.AllowUndated()
			if !imported {
				b.requireWaitForNorth(t, south)
				return
			}
			south.CloseLoss()
			b.billIn(t, south, invoice)
			require.EqualValues(t, 1, b.charges.Load(), "an imported key ran")
			b.billIn(t, south, "second")
			require.EqualValues(t, 2, b.charges.Load(), "the home waits for keys that its backup has")
		})
	}
}

func TestAWorkerThatIsQuickerThanItsRestoredServersWaitsForTheKeysToo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		b := newBilling()
		south := b.afterNorthIsGone(t, func(cfg *node.Config) {
			cfg.Env.FS = errorfs.Wrap(cfg.Env.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slow.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "key-homes") {
					time.Sleep(time.Second)
				}
				return nil
			}))
		})
		south.Restore(south.Backup())
		south.CloseLoss()
		south.AllowUndated()
		slow.Store(true)
		south.Start("south-worker")
		b.billIn(t, south, invoice)
		require.EqualValues(t, 1, b.charges.Load(), "the worker ran a key before the servers knew its home")
	})
}

func TestAServerThatLeavesForARestoredSiteBringsNoImportAlong(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBilling()
		south := b.afterNorthIsGone(t)
		file := south.Backup()
		require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))

		// The first server comes back empty, and hears of the import from one that cannot give it a copy.
		south.Kill(south.Servers()...)
		delete(south.Disks, "south1")
		south.Start("south1", "south2")
		time.Sleep(3 * time.Second)
		south.Kill("south2")
		delete(south.Disks, "south2")
		delete(south.Disks, "south3")
		south.Kill("south1")
		require.NoError(t, south.TryRestore("south3", file))
		south.Restored = true
		south.Start("south1", "south3")
		time.Sleep(3 * time.Second)
		south.Start("south2")
		south.AwaitHealth()
		south.Start("south-worker")
		south.AllowUndated()
		b.requireWaitForNorth(t, south)
	})
}

// loseImport has south's third server hear of an import and get none of its keys. The site then goes on from that server alone.
func loseImport(t *testing.T, south *nodetest.Site, keys ...string) {
	south.AwaitHealth()
	south.Kill("south3")
	require.NoError(t, completeImport(t, south, "north", keys...))

	south.Kill(south.Servers()...)
	require.NoError(t, vfs.CopyAcrossFS(south.Disks["south1"], "/data/key-uses", south.Disks["south3"], "/data/key-uses"))
	south.Start("south3")
	awaitProblem(south, "no leader")
	time.Sleep(5 * time.Second)
	_, err := abandon(t, south, true, "south1", "south2")
	require.NoError(t, err)
	south.Start("south-worker")
	time.Sleep(5 * time.Second)
	south.AllowUndated()
}

func TestAHomeWaitsAgainForAnImportThatAnAbandonmentMayHaveLost(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"the clocks are right": 0, "they are behind the old home's start": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBilling()
				south := b.afterNorthIsGone(t)
				south.Adjust = withClocksOff(south.Adjust, skew)
				loseImport(t, south, "north/k/"+invoice)
				b.requireWaitForNorth(t, south)

				south.Start("south1", "south2")
				south.AwaitHealth()
				b.billIn(t, south, "third")
				require.EqualValues(t, 3, b.charges.Load(), "one abandonment asked for the keys twice")
			})
		})
	}
}

// A restored site counts its abandonments from none.
func TestARestoredHomeWaitsAsItDidAfterAnAbandonment(t *testing.T) {
	t.Parallel()
	for _, imported := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBilling()
			south := b.afterNorthIsGone(t)
			loseImport(t, south, "north/k/"+invoice)
			south.Start("south1", "south2")
			south.AwaitHealth()
			if imported {
				require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
			}
			restoreWithWorker(south, south.Backup())
			if !imported {
				b.requireWaitForNorth(t, south)
				return
			}
			south.CloseLoss()
			b.billIn(t, south, "second")
			require.EqualValues(t, 2, b.charges.Load(), "the home waits for keys that its backup has")

			loseImport(t, south)
			south.CloseLoss()
			b.billIn(t, south, "third")
			require.EqualValues(t, 2, b.charges.Load(), "the restored site's own abandonment doubted no import")
		})
	}
}

func TestAHomeRestoredFromBeforeTheFinishWaitsForTheKeysOfOneThatIsGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, homes := newBilling(), map[string]string{"north": "north", "south": "north"}
		sites := b.twoSites(t, homes)
		sites["south"].UnfinishedAt(version.Previous).Found().Start("south-worker")
		sites["north"].Found().Start("north-worker")
		time.Sleep(3 * time.Second)
		require.NoError(t, completeImport(t, sites["north"], "south"), "a site that ran version 6 may have used keys")
		south := b.loseNorth(t, sites, homes)
		restoreWithWorker(south, south.Backup())
		south.Finish()
		b.requireWaitForNorth(t, south)
	})
}

func TestAHomeWhoseBackupCannotTellOfTheOldOneRepeatsNoKeyThatIsImported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, homes := newBilling(), map[string]string{"north": "north", "south": "north"}
		sites := b.twoSites(t, homes)
		beforeNorth := sites["south"].Found().Backup()
		sites["south"].Start("south-worker")
		sites["north"].Found().Start("north-worker")
		time.Sleep(3 * time.Second)
		south := b.loseNorth(t, sites, homes)
		restoreWithWorker(south, beforeNorth)
		b.billIn(t, south, invoice)
		b.billIn(t, south, "second")
		require.EqualValues(t, 1, b.charges.Load(), "a key ran while the loss was open")

		require.ErrorContains(t, completeImport(t, south, "north"), "waits for no keys of north")
		_, err := south.Client().Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{FromSite: "north", Keys: []string{"north/k/" + invoice}})
		require.NoError(t, err)
		south.CloseLoss()
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2, b.charges.Load(), "only the second key is new")
	})
}

func TestAHomeWaitsForASiteThatForgotWhenItLastBeganAndWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	restore := func(_ *testing.T, north *nodetest.Site, file []byte) { north.Restore(file) }
	goOnFromTheAbsent := func(t *testing.T, north *nodetest.Site, _ []byte) {
		north.Kill(north.Servers()...)
		north.Start("north3")
		awaitProblem(north, "no leader")
		time.Sleep(5 * time.Second)
		_, err := abandon(t, north, true, "north1", "north2")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
	}
	for name, run := range map[string]struct {
		forget func(*testing.T, *nodetest.Site, []byte)
		cut    bool
	}{"restored in a cut": {restore, true}, "restored with a link": {restore, false}, "after an abandonment": {goOnFromTheAbsent, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, homes := newBilling(), map[string]string{"north": "north", "south": "north"}
				sites, _ := b.inTwoSites(t, homes)
				north, south := sites["north"], sites["south"]
				north.AwaitHealth()
				file := north.Backup()

				// North begins again by clocks that are ahead, unknown to its backup and its third server.
				rightClocks := north.Adjust
				north.Adjust = withClocksOff(rightClocks, time.Hour)
				north.Kill(north.Servers()...)
				north.Start("north1", "north2", "north-worker")
				time.Sleep(3 * time.Second)
				moveHome(sites, homes, "south")
				require.NoError(t, completeImport(t, south, "north"))

				southern := south.Servers()
				if run.cut {
					south.Kill(southern...)
					homes["north"] = tessel.EachSite
				}
				north.Adjust = rightClocks
				run.forget(t, north, file)
				north.Start("north-worker")
				north.AllowUndated()
				north.CloseLoss()
				if !run.cut {
					b.billIn(t, south, "first")
					require.EqualValues(t, 1, b.charges.Swap(0), "the home waits for a site that has run nothing")
					moveHome(sites, homes, tessel.EachSite)
				}
				b.billIn(t, north, invoice)
				require.EqualValues(t, 1, b.charges.Load())

				if run.cut {
					south.Start(southern...)
					time.Sleep(20 * time.Second)
				}
				moveHome(sites, homes, "south")
				b.billIn(t, south, invoice)
				b.billIn(t, south, "second")
				require.EqualValues(t, 1, b.charges.Load(), "the home ran a key that north had used meanwhile")
				require.NoError(t, completeImport(t, south, "north", "north/k/"+invoice))
				require.EqualValues(t, 2, b.charges.Load(), "only the second key is new")
			})
		})
	}
}
