package backup_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// restoreAlone leaves every server stopped, and every disk empty but yard1's.
func (y *yard) restoreAlone() {
	y.found().send(named("a"), order{Note: "kept"})
	file := y.Backup()
	y.Kill(y.Servers()...)
	clear(y.Disks)
	require.NoError(y.T, y.TryRestore("yard1", file))
}

func TestARestoredSiteWorksBeforeItsLastFounderStarts(t *testing.T) {
	for _, founders := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(founders), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", founders))
				y.restoreAlone()
				for i := range founders - 1 {
					y.Start(y.Server(i + 1))
				}
				y.client = y.Client() // One that knows only the earlier site could not tell which site had an unanswered request.
				began := time.Now()
				for i := range 3 * nodetest.Shards {
					y.send(named(fmt.Sprint("new", i)), order{Note: "early"})
				}
				require.Less(t, time.Since(began), 5*time.Second)
				y.Start(y.Server(founders))
				y.AwaitHealth()
				require.Equal(t, []string{"kept"}, y.notes(named("a")))
			})
		})
	}
}

func TestARestoredServerMayRestartBeforeTheOthersStart(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.restoreAlone()
		y.Start("yard1")
		time.Sleep(time.Second)
		y.Kill("yard1")
		y.Start("yard1", "yard2", "yard3")
		y.AwaitHealth()
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
	})
}

func TestARestoredServerMayLosePowerAsItFirstStarts(t *testing.T) {
	for restarts := range 3 {
		t.Run(fmt.Sprint(restarts, " more starts alone"), func(t *testing.T) { losePowerAtFirstStart(t, restarts) })
	}
}

func losePowerAtFirstStart(t *testing.T, restarts int) {
	inYard(t, func(t *testing.T, y *yard) {
		y.restoreAlone()
		// The copy is of the moment when the site has its id, and no log.
		disk := y.Disks["yard1"]
		var cut atomic.Pointer[vfs.MemFS]
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/data/log/") {
					cut.CompareAndSwap(nil, fault.CrashClone(disk, vfs.CrashCloneCfg{}))
				}
				return nil
			}))
		}
		y.Start("yard1")
		time.Sleep(time.Second)
		y.Kill("yard1")
		require.NotNil(t, cut.Load())
		y.Adjust, y.Disks["yard1"] = adjust, cut.Load()
		for range restarts {
			y.Start("yard1")
			time.Sleep(3 * time.Second)
			y.Kill("yard1")
		}
		y.Start("yard1", "yard2", "yard3")
		y.AwaitHealth()
		require.Equal(t, []string{"kept"}, y.notes(named("a")))
	})
}

// The restored server's disk goes back to before it had any copy, and the second is emptied.
func TestAnOldCopyOfARestoredServerDoesNotGoOnWithoutTheThird(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.restoreAlone()
		y.Start("yard1")
		time.Sleep(time.Second)
		old := y.Copy("yard1")
		y.Start("yard2", "yard3")
		y.AwaitHealth()
		y.send(named("a"), order{Note: "later"})
		time.Sleep(time.Second)
		y.Kill(y.Servers()...)
		y.Disks["yard1"], y.Disks["yard2"] = old, nil
		y.Start("yard1", "yard2")
		_, _, err := y.obey.Send(t.Context(), y.client, named("b"), order{Note: "too soon"})
		require.Error(t, err)
		y.Start("yard3")
		y.AwaitHealth()
		require.Equal(t, []string{"kept", "later"}, y.notes(named("a")))
	})
}

func (y *yard) replaceTwoFounders(t *testing.T) {
	y.Start("yard4", "yard5")
	y.awaitServers(5)
	for _, founder := range []string{"yard1", "yard2"} {
		_, err := y.client.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: founder})
		require.NoError(t, err)
		y.Await("the removal", func(status *tesselv1.SiteStatus) bool {
			host := nodetest.Host(status, founder)
			return host == nil || host.State == tesselv1.ServerState_REMOVED
		})
		y.Kill(founder)
		y.AwaitHealth()
	}
}

func TestARestoredSiteWaitsForNoFounderThatWasRemoved(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().replaceTwoFounders(t)
		file := y.Backup()
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.ErrorContains(t, y.TryRestore("yard3", file), "--bring-back yard1,yard2")
		y.BringsBack = []string{"yard1"}
		require.ErrorContains(t, y.TryRestore("yard3", file), "--bring-back yard2")
		y.BringsBack = []string{"yard1", "yard2"}
		y.Restore(file)

		y.BringsBack, y.Founders = nil, []node.Member{y.Founders[2], {Name: "yard4", Address: "yard4:1"}, {Name: "yard5", Address: "yard5:1"}}
		y.Restore(file)
		_, _, err := y.obey.Send(t.Context(), y.Client(), named("a"), order{Note: "new"})
		require.NoError(t, err, "the site waits")
	})
}

func TestAContinuousBackupKnowsOfFoundersThatWereRemovedSinceItBegan(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		catalog := y.withArchive(fault.NewArchive(1), true)
		y.found().send(named("a"), order{Note: "saved"})
		time.Sleep(10 * time.Second)
		y.replaceTwoFounders(t)
		time.Sleep(10 * time.Second)
		y.Kill(y.Servers()...)
		clear(y.Disks)
		from, err := catalog.Open(t.Context(), "")
		require.NoError(t, err)
		defer from.Close()
		require.ErrorContains(t, y.TryRestoreFrom("yard3", from), "--bring-back yard1,yard2")
	})
}
