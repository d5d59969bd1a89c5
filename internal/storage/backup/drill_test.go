package backup_test

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

func TestADrillTouchesNothingOutsideUntilItReplacesTheSite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.crane.setAway(true)
		y.send(named("a"), order{Job: "old", Key: "old"})
		file := y.Backup()
		y.RestoresUnasked = true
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
		y.RestoresUnasked = true
		require.True(t, y.RestoreFrom(objects, "").Drill)
		y.client = y.Client()
		y.send(named("a"), order{Note: "practice"})
		time.Sleep(10 * time.Second)
		y.RestoresUnasked = false
		require.False(t, y.RestoreFrom(objects, "").Drill)
		require.Equal(t, []string{"real"}, y.notes(named("a")))
	})
}

// The site may have left that server since, or the restore may be in a twin of its container.
func TestARestoreInTheEarlierSitesVeryPlaceIsADrillToo(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Env.Machine = "the only one" }
		y.found().RestoresUnasked = true
		y.Restore(y.Backup())
		y.client = y.Client()
		y.send(named("a"), order{Job: "new"})
		time.Sleep(10 * time.Second)
		require.Empty(t, y.crane.started())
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

func TestARestoreOfADrillsBackupSaysWhenTheLiveSitesHistoryEnded(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		open := func(file []byte) *backup.Reader {
			from, err := backup.Open(t.Context(), bytes.NewReader(file))
			require.NoError(t, err)
			return from
		}
		// restore returns when its backup was taken, and what the command and the status say.
		restore := func() (taken, said, status string) {
			time.Sleep(5 * time.Second)
			from := open(y.Backup())
			servers := y.Servers()
			y.Kill(servers...)
			clear(y.Disks)
			require.NoError(t, y.TryRestoreFrom(y.Name+"1", from))
			y.Start(servers...)
			return from.Summary.Taken.AsTime().Format(time.RFC3339), render.Backup(from.Summary), strings.Join(y.AwaitHealth().Warnings, "\n")
		}
		y.found().RestoresUnasked = true
		live, _, _ := restore()
		for _, y.RestoresUnasked = range []bool{true, false} { // A drill of a drill, and then the real site.
			_, said, status := restore()
			require.Contains(t, said, "saved after "+live)
			require.Contains(t, status, "saved after "+live)
		}
		taken, said, status := restore()
		require.Contains(t, said, "saved after "+taken)
		require.Contains(t, status, "saved after "+taken)
	})
}

func TestADrillIsClosedToProgramsThatKnowOfNone(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Unfinished()
		y.found().send(named("a"), order{Note: "real"})
		file := y.Backup()
		y.RestoresUnasked = true
		y.Restore(file)
		require.EqualValues(t, version.Current, y.AwaitHealth().Upgrade.GetFormat())
		y.client = y.Client()
		require.Equal(t, []string{"real"}, y.notes(named("a")))
	})
}

func TestADrillInTheLiveClusterIsRefused(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		ofLive := y.found().Backup()
		y.RestoresUnasked = true
		y.Restore(ofLive)
		ofDrill, adjust := y.Backup(), y.Adjust
		y.Kill(y.Servers()...)
		clear(y.Disks)
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Cluster = "test" }
		for _, file := range [][]byte{ofLive, ofDrill} {
			require.ErrorContains(t, y.TryRestore(y.Name+"1", file), "a cluster of its own")
		}
	})
}

func TestADrillChangesNothingInTheLiveArchive(t *testing.T) {
	for _, source := range []string{"the archive", "a file"} {
		t.Run(source, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects := newVersioned()
				y.withArchive(objects, true)
				y.found().fill(2)
				y.send(named("a"), order{Note: "real"})
				time.Sleep(10 * time.Second)
				file := y.Backup()
				y.Kill(y.Servers()...)
				var before map[string]int
				objects.locked(func() { before = maps.Clone(objects.writes) })

				if y.RestoresUnasked = true; source == "a file" {
					y.Restore(file)
				} else {
					y.RestoreFrom(objects, "")
				}
				y.client = y.Client()
				y.fill(2)
				y.send(named("a"), order{Note: "practice"})
				time.Sleep(20 * time.Second)
				y.AwaitHealth()
				y.journal("yard/log/0")
				objects.locked(func() { require.Equal(t, before, objects.writes) })

				y.RestoresUnasked = false
				y.Restore(y.Backup())
				y.client = y.Client()
				require.Equal(t, []string{"real", "practice"}, y.notes(named("a")))
				y.journal("yard/log/0")
			})
		})
	}
}

// drillBeside grows the site by yard4, and restores a drill on drill1. Its processes have the live ones' names, and list yard4 as a contact.
func (y *yard) drillBeside() *nodetest.Site {
	y.found().Start("yard4")
	y.awaitServers(4)
	drill := y.elsewhere("drill", func(cfg *node.Config) { cfg.Contacts = []node.Member{{Name: "yard4", Address: "yard4:1"}} })
	drill.RestoresUnasked = true
	require.NoError(y.T, drill.TryRestore("drill1", y.Backup()))
	return drill
}

func (y *yard) awaitServers(count int) {
	y.Await("a whole live site", func(status *tesselv1.SiteStatus) bool {
		return len(status.Hosts) == count && len(status.Problems) == 0 && !nodetest.Moving(status) &&
			!strings.Contains(strings.Join(status.Warnings, "\n"), "drill")
	})
}

func TestADrillShutsNoLiveServerOutOfItsContacts(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		drill := y.drillBeside()
		drill.Start("drill1", "drill2", "drill3")
		drill.AwaitHealth()
		for _, name := range []string{"yard1", "yard2"} {
			y.Kill(name)
			time.Sleep(2 * time.Second)
			y.Start(name)
			time.Sleep(2 * time.Second)
			y.awaitServers(4)
		}
	})
}

func TestADrillTakesInNoEmptiedContact(t *testing.T) {
	for name, early := range map[string][]string{"started after it": nil, "linked to it before the drill is known": {"drill2", "drill3"}} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				drill := y.drillBeside()
				y.Kill(y.Servers()...)
				delete(y.Disks, "yard4")
				y.Start("yard4")
				drill.Start(early...)
				time.Sleep(time.Second)
				drill.Start([]string{"drill1", "drill2", "drill3"}[:3-len(early)]...)
				time.Sleep(3 * time.Second)
				require.Nil(t, nodetest.Host(drill.AwaitHealth(), "yard4"))
				y.Start("yard1", "yard2", "yard3")
				y.awaitServers(4)
			})
		})
	}
}

func TestADrillGrowsByAServerThatIsNamedLikeAContact(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		drill := y.drillBeside()
		drill.Start("drill1", "drill2", "drill3", "drill4")
		drill.Await("it has replicas", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "yard4").GetReplicas() > 0 && len(status.Problems) == 0 && !nodetest.Moving(status)
		})
		y.awaitServers(4)
	})
}

func TestADrillsEmptyServerThatStartsFirstStaysOutOfTheLiveSite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.drillBeside().Start("drill5")
		time.Sleep(5 * time.Second)
		require.Nil(t, nodetest.Host(y.Await("a status", func(*tesselv1.SiteStatus) bool { return true }), "yard5"), "it joined the live site")
	})
}

func TestADrillTakesNoBackupIntoTheArchive(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found()
		time.Sleep(10 * time.Second)
		y.RestoresUnasked = true
		y.RestoreFrom(objects, "")
		_, err := backup.TakeToArchive(t.Context(), y.Client().Admin(), time.Minute, 0)
		require.ErrorContains(t, err, "drill")
		y.RestoreFrom(objects, "")
	})
}
