package backup_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func (y *yard) images() map[string]*vfs.MemFS {
	images := map[string]*vfs.MemFS{}
	for _, name := range y.Servers() {
		images[name] = y.Copy(name)
	}
	return images
}

// requireHaltOn stops the site, and starts it on some images.
func (y *yard) requireHaltOn(images map[string]*vfs.MemFS) {
	y.Kill(y.Servers()...)
	maps.Copy(y.Disks, images)
	y.Start(slices.Sorted(maps.Keys(images))...)
	for name := range images {
		select {
		case err := <-y.Running[name].Failed():
			require.ErrorContains(y.T, err, "they have gone back")
		case <-time.After(5 * time.Second):
			require.FailNow(y.T, name+" goes on")
		}
	}
}

func TestASiteWhoseDisksAreBehindItsContinuousBackupHalts(t *testing.T) {
	for name, restores := range map[string]bool{"and is restored": true, "and goes on if told to": false} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects := fault.NewArchive(1)
				y.withArchive(objects, true)
				y.found().send(named("a"), order{Note: "earlier"})
				time.Sleep(5 * time.Second)
				all, images := y.Servers(), y.images()
				y.send(named("a"), order{Note: "saved"})
				time.Sleep(20 * time.Second)
				y.requireHaltOn(images)
				if restores {
					y.RestoreFrom(objects, "")
					require.Equal(t, []string{"earlier", "saved"}, y.notes(named("a")))
					return
				}
				y.Kill(all...)
				for _, name := range all {
					require.NoError(t, y.Disks[name].Remove("/data/halted"))
				}
				y.Start(all...)
				time.Sleep(20 * time.Second)
				y.AwaitHealth()
				require.Equal(t, []string{"earlier"}, y.notes(named("a")))
			})
		})
	}
}

// After the first halt the operator tries later images, and then the current disks.
func TestEachSetOfOldDisksHalts(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.withArchive(fault.NewArchive(1), true)
		y.found()
		var tries []map[string]*vfs.MemFS
		for _, note := range []string{"first", "second", "third"} {
			y.send(named("a"), order{Note: note})
			time.Sleep(10 * time.Second)
			tries = append(tries, y.images())
		}
		y.requireHaltOn(tries[0])
		y.requireHaltOn(tries[1])
		all := y.Servers()
		y.Kill(all...)
		maps.Copy(y.Disks, tries[2])
		y.Start(all...)
		time.Sleep(20 * time.Second)
		require.Equal(t, []string{"first", "second", "third"}, y.notes(named("a")))
	})
}

func TestDisksFromBeforeAnAbandonmentThatTheBackupHasHalt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.withArchive(fault.NewArchive(1), true)
		y.found().send(named("a"), order{Note: "earlier"})
		time.Sleep(5 * time.Second)
		images, lost := y.images(), y.Servers()[1:]
		y.Kill(lost...)
		time.Sleep(3 * time.Second)
		_, err := y.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: lost, Yes: true, NothingLost: true})
		require.NoError(t, err)
		y.send(named("a"), order{Note: "saved"})
		time.Sleep(20 * time.Second)
		y.requireHaltOn(images)
	})
}

func TestNoPowerCutOrAbandonmentHaltsASiteThatIsNotBehindItsBackup(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.withArchive(fault.NewArchive(1), true)
		y.found()
		all := y.Servers()
		cutPower := func() {
			for gap := time.Duration(0); gap < 4*time.Second; gap += 900 * time.Millisecond {
				y.send(named("a"), order{Note: "note"})
				time.Sleep(gap)
				y.Kill(all...)
				y.Start(all...)
			}
			time.Sleep(10 * time.Second)
			y.AwaitHealth()
		}
		cutPower()

		// The backup has a step that the survivor lacks.
		y.Kill(all[0])
		y.send(named("a"), order{Note: "lost"})
		time.Sleep(10 * time.Second)
		y.Kill(all[1:]...)
		for _, name := range all[1:] {
			y.Disks[name] = vfs.NewCrashableMem()
		}
		y.Start(all...)
		y.abandonDisks()
		y.AwaitHealth()
		cutPower()
		require.NotContains(t, y.notes(named("a")), "lost")
	})
}

func TestASiteHaltsWhenAnotherHasSeenMoreOfIt(t *testing.T) {
	for name, c := range map[string]struct{ receiver, strangers, otherIsDown bool }{
		"the sender":                        {},
		"the receiver":                      {receiver: true},
		"from before their first message":   {strangers: true},
		"once the other is back":            {otherIsDown: true},
		"the receiver, once that is back":   {receiver: true, otherIsDown: true},
		"the receiver of its first message": {receiver: true, strangers: true},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				quay := y.foundWithQuay()
				old, other := y, quay
				if c.receiver {
					old, other = quay, y
				}
				if !c.strangers {
					y.ship("first")
					quay.awaitNote("first")
				}
				time.Sleep(time.Second)
				all, others, images := old.Servers(), other.Servers(), old.images()
				y.ship("second")
				quay.awaitNote("second")
				time.Sleep(time.Second)
				old.Kill(all...)
				maps.Copy(old.Disks, images)
				if c.otherIsDown {
					other.Kill(others...)
					for range 2 {
						old.Start(all...)
						for range 10 {
							old.send(old.Name+"/clerk/dock", order{Note: "new"})
							old.send(old.Name+"/clerk/voice", order{Note: "new"})
						}
						time.Sleep(5 * time.Second)
						old.Kill(all...)
					}
					other.Start(others...)
				}
				if old.Start(all...); c.strangers {
					y.ship("third")
				}
				old.requireHalt(all, 10*time.Second)

				old.Kill(all...)
				for _, name := range all {
					require.NoError(t, old.Disks[name].Remove("/data/halted"))
				}
				old.Start(all...)
				time.Sleep(10 * time.Second)
				old.Kill(all...)
				for _, name := range all {
					require.NoError(t, old.Disks[name].Remove("/data/went-back"), "as on servers that join later")
				}
				old.Start(all...)
				time.Sleep(10 * time.Second)
				old.AwaitHealth()
				other.AwaitHealth()
			})
		})
	}
}

func TestNoPowerCutHaltsSitesThatExchangeMessages(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		for i := range 8 {
			y.ship(fmt.Sprint(i))
			time.Sleep(time.Duration(i) * time.Millisecond)
			[]*yard{y, quay}[i%2].restart()
			quay.awaitNote(fmt.Sprint(i))
		}
		time.Sleep(10 * time.Second)
		y.AwaitHealth()
		quay.AwaitHealth()
	})
}
