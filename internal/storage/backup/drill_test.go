package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// onOtherMachines has later restores go unasked to machines that the site has not run on, under its addresses.
func (y *yard) onOtherMachines() {
	adjust := y.Adjust
	y.RestoresUnasked, y.Adjust = true, func(cfg *node.Config) {
		adjust(cfg)
		cfg.Env.Hostname = "spare"
	}
}

func TestADrillTouchesNothingOutsideUntilItReplacesTheSite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.crane.setAway(true)
		y.send(named("a"), order{Job: "old", Key: "old"})
		file := y.Backup()
		y.onOtherMachines()
		y.Restore(file)
		y.restart()
		require.Contains(t, strings.Join(y.AwaitHealth().Warnings, "\n"), "restored as a drill")
		y.client = y.Client()
		y.crane.setAway(false)
		y.send(named("b"), order{Job: "new"})
		y.send(named("c"), order{To: dock, Then: &order{Note: "sent"}})
		time.Sleep(time.Minute)
		require.Equal(t, inDoubt, y.commitments()["old"][0].State, "a check would have closed its key")
		require.Empty(t, y.crane.started())
		require.Empty(t, quay.notes(dock))

		y.RestoresUnasked = false
		y.Restore(y.Backup())
		y.client = y.Client()
		y.awaitState("old", cancelled)
		y.awaitState("new", inDoubt) // As is all that is pending in a backup.
		y.send(named("b"), order{Job: "newer"})
		y.awaitState("newer", fulfilled)
		quay.awaitNote("sent")
		time.Sleep(time.Minute)
		require.Equal(t, inDoubt, y.commitments()["new"][0].State)
		require.Equal(t, map[string]int{"newer": 1}, y.crane.started())
		require.Equal(t, []string{"sent"}, quay.notes(dock))
	})
}

func TestADrillLeavesNoBackupForALaterRestoreToTake(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "real"})
		time.Sleep(10 * time.Second)
		y.onOtherMachines()
		require.True(t, y.RestoreFrom(objects, "").Drill)
		y.client = y.Client()
		y.send(named("a"), order{Note: "practice"})
		time.Sleep(10 * time.Second)
		y.RestoresUnasked = false
		require.False(t, y.RestoreFrom(objects, "").Drill)
		require.Equal(t, []string{"real"}, y.notes(named("a")))
	})
}

func TestARestoreInTheEarlierSitesVeryPlaceIsNoDrill(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Env.Machine = "the only one" }
		y.found().RestoresUnasked = true
		y.Restore(y.Backup())
		y.client = y.Client()
		y.send(named("a"), order{Job: "new"})
		y.awaitStart("new")
	})
}

func TestADrillThatIsRestoredFromItsOwnBackupStaysOne(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		adjust, machine := y.Adjust, "the live one"
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Env.Machine = machine }
		y.found().RestoresUnasked = true
		machine = "the drill's"
		for range 2 {
			y.Restore(y.Backup())
		}
		y.client = y.Client()
		y.send(named("a"), order{Job: "new"})
		time.Sleep(10 * time.Second)
		require.Empty(t, y.crane.started())
	})
}

func TestADrillIsClosedToProgramsThatKnowOfNone(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.UnfinishedAt(5)
		y.found().send(named("a"), order{Note: "real"})
		file := y.Backup()
		y.onOtherMachines()
		y.Restore(file)
		require.EqualValues(t, version.Current, y.AwaitHealth().Upgrade.GetFormat())
		y.client = y.Client()
		require.Equal(t, []string{"real"}, y.notes(named("a")))
	})
}

func TestADrillWithContactsIsRefused(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		file, adjust := y.found().Backup(), y.Adjust
		y.Kill(y.Servers()...)
		clear(y.Disks)
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Contacts = []node.Member{{Name: "live", Address: "live:1"}} }
		y.onOtherMachines()
		require.ErrorContains(t, y.TryRestore(y.Name+"1", file), "contacts")
	})
}
