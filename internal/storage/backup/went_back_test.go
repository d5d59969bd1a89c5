package backup_test

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestASiteWhoseDisksAreBehindItsContinuousBackupHalts(t *testing.T) {
	for name, restores := range map[string]bool{"and is restored": true, "and goes on if told to": false} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects := fault.NewArchive(1)
				y.withArchive(objects, true)
				y.found().send(named("a"), order{Note: "earlier"})
				all, images := y.Servers(), map[string]*vfs.MemFS{}
				time.Sleep(5 * time.Second)
				for _, name := range all {
					images[name] = y.Copy(name)
				}
				y.send(named("a"), order{Note: "saved"})
				time.Sleep(20 * time.Second)
				y.Kill(all...)
				maps.Copy(y.Disks, images)
				y.Start(all...)
				for _, name := range all {
					select {
					case err := <-y.Running[name].Failed():
						require.ErrorContains(t, err, "they have gone back")
					case <-time.After(5 * time.Second):
						require.FailNow(t, name+" goes on")
					}
				}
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
