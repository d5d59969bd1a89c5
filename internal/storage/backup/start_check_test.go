package backup_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestOldDisksRepeatNoActionBeforeTheyHalt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "earlier"})
		time.Sleep(5 * time.Second)
		all, images := y.Servers(), map[string]*vfs.MemFS{}
		for _, name := range all {
			images[name] = y.Copy(name)
		}
		y.send(named("voice"), order{Job: "lift", Key: "box"})
		y.awaitState("lift", fulfilled)
		time.Sleep(10 * time.Second)
		y.Kill(all...)
		maps.Copy(y.Disks, images)
		objects.Set(fault.ArchiveFaults{Delay: 500 * time.Millisecond})
		y.Start(all...)

		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, _, _ = y.obey.Send(ctx, y.Client(), named("voice"), order{Job: "lift", Key: "box"})
		<-ctx.Done()
		y.requireNoRepeat()
		for _, name := range all {
			select {
			case err := <-y.Running[name].Failed():
				require.ErrorContains(t, err, "they have gone back")
			default:
				require.FailNow(t, name+" goes on")
			}
		}
	})
}

func TestASiteStartsWhileItsArchiveHangs(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found().send(named("a"), order{Note: "earlier"})
		time.Sleep(5 * time.Second)
		all := y.Servers()
		y.Kill(all...)
		objects.Set(fault.ArchiveFaults{Delay: time.Hour})
		began := time.Now()
		y.Start(all...)
		y.client = y.Client()
		y.send(named("a"), order{Note: "later"})
		require.Less(t, time.Since(began), 3*time.Second)
	})
}
