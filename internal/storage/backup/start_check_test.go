package backup_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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

// backOnOldDisks has a crane lift a box, and then puts back images from before that. The site is left stopped.
func (y *yard) backOnOldDisks(objects *fault.Archive) {
	y.withArchive(objects, true)
	y.found().send(named("a"), order{Note: "earlier"})
	time.Sleep(5 * time.Second)
	images := y.images()
	y.send(named("a"), order{Note: "saved"})
	y.send(named("voice"), order{Job: "lift", Key: "box"})
	y.awaitState("lift", fulfilled)
	time.Sleep(10 * time.Second)
	y.Kill(y.Servers()...)
	maps.Copy(y.Disks, images)
}

func (y *yard) requireHalt(servers []string, within time.Duration) {
	y.T.Helper()
	late := time.After(within)
	for _, name := range servers {
		select {
		case err := <-y.Running[name].Failed():
			require.ErrorContains(y.T, err, "they have gone back")
		case <-late:
			require.FailNow(y.T, name+" goes on")
		}
	}
}

func TestOldDisksNeitherActNorAnswerWhileASlowArchiveIsAsked(t *testing.T) {
	for name, c := range map[string]struct {
		faults     fault.ArchiveFaults
		mendedIn   time.Duration
		startTwice bool
	}{
		"slow":                   {faults: fault.ArchiveFaults{Delay: 3 * time.Second}},
		"very slow":              {faults: fault.ArchiveFaults{Delay: 14 * time.Second}},
		"slow at a second start": {faults: fault.ArchiveFaults{Delay: 10 * time.Second}, startTwice: true},
		"back in time":           {faults: fault.ArchiveFaults{Fail: 1}, mendedIn: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects, all := fault.NewArchive(1), []string{"yard1", "yard2", "yard3"}
				y.backOnOldDisks(objects)
				objects.Set(c.faults)
				if y.Start(all...); c.startTwice {
					time.Sleep(5 * time.Second)
					y.Kill(all...)
					y.Start(all...)
				}
				if c.mendedIn > 0 {
					time.AfterFunc(c.mendedIn, func() { objects.Set(fault.ArchiveFaults{}) })
				}
				ctx, cancel := context.WithTimeout(t.Context(), 18*time.Second)
				defer cancel()
				var calls sync.WaitGroup
				caller := y.Client()
				calls.Go(func() {
					_, _, err := y.obey.Send(ctx, caller, named("voice"), order{Job: "lift", Key: "box"})
					assert.Error(t, err)
				})
				calls.Go(func() {
					notes, _, err := y.Load(ctx, caller, named("a"))
					assert.Error(t, err, "it read %v", notes)
				})
				calls.Wait()
				y.requireNoRepeat()
				y.requireHalt(all, time.Second)
			})
		})
	}
}

func TestOldDisksHaltWhenADeadArchiveIsBackThoughTheyHaveMadeUpTheirSteps(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		objects, all := fault.NewArchive(1), []string{"yard1", "yard2", "yard3"}
		y.backOnOldDisks(objects)
		objects.Set(fault.ArchiveFaults{Fail: 1})
		y.Start(all...)
		time.Sleep(21 * time.Second)
		y.client = y.Client()
		for range 20 {
			y.send(named("a"), order{Note: "other"})
			y.send(named("voice"), order{Note: "other"})
		}
		y.Kill(all...)
		y.Start(all...)
		time.Sleep(30 * time.Second)
		objects.Set(fault.ArchiveFaults{})
		y.requireHalt(all, 10*time.Second)
	})
}

func TestAStartAfterAPowerCutWaitsOnlyAsLongAsItsArchiveTakes(t *testing.T) {
	for delay, most := range map[time.Duration]time.Duration{0: 2 * time.Second, 4 * time.Second: 6 * time.Second, time.Hour: 22 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				objects := fault.NewArchive(1)
				y.withArchive(objects, true)
				y.found().send(named("a"), order{Note: "earlier"})
				time.Sleep(5 * time.Second)
				all := y.Servers()
				y.Kill(all...)
				time.Sleep(time.Minute)
				objects.Set(fault.ArchiveFaults{Delay: delay})
				began := time.Now()
				y.Start(all...)
				y.client = y.Client()
				y.send(named("a"), order{Note: "later"})
				require.Less(t, time.Since(began), most)
			})
		})
	}
}

func TestANewSiteDoesNotWaitForTheMarkThatItIsToMake(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.withArchive(fault.NewArchive(1), true)
		began := time.Now()
		y.found()
		for i := range pairs {
			y.send(sender(i), order{Note: "first"})
		}
		require.Less(t, time.Since(began), 10*time.Second)
	})
}

func TestOneServerThatRestartsDoesNotWaitForAHungArchive(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		objects := fault.NewArchive(1)
		y.withArchive(objects, true)
		y.found()
		objects.Set(fault.ArchiveFaults{Delay: time.Hour})
		for _, name := range y.Servers() {
			y.Kill(name)
			time.Sleep(5 * time.Second)
			y.Start(name)
			for i := range 40 {
				began := time.Now()
				y.send(named(fmt.Sprint(i)), order{Note: "note"})
				require.Less(t, time.Since(began), time.Second)
				time.Sleep(500 * time.Millisecond)
			}
		}
	})
}
