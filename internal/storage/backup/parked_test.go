package backup_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestParkedWorkComesBackFromABackupAndStartsNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var broken atomic.Bool
	clerks := defineClerk()
	owe := tessel.Command(clerks.Kind, "owe", func(d *tessel.Decision, _ []string, job string) error {
		if broken.Load() {
			panic("a bug")
		}
		clerks.lift.Owe(d, order{Job: job})
		return nil
	})
	start := tessel.Command(clerks.Kind, "start", func(d *tessel.Decision, _ []string, _ int) error {
		owe.Tell(d, named("b"), "message")
		owe.Tell(d, named("b"), "behind")
		owe.Schedule(d, "soon", d.Now(), "timer")
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		y, jobs := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks).found(), []string{"message", "behind", "timer"}
		broken.Store(true)
		_, _, err := start.Send(t.Context(), y.client, named("a"), 0)
		require.NoError(t, err)
		y.Await("all to be parked", func(status *tesselv1.SiteStatus) bool { return status.Stalled.GetParked() == 3 })
		time.Sleep(10 * time.Minute) // The timer is long overdue at the backup.
		file := y.Backup()
		broken.Store(false)
		y.restart()
		for _, job := range jobs {
			y.awaitStart(job)
		}

		y.Restore(file)
		for _, job := range jobs {
			require.True(t, y.awaitState(job, inDoubt).Reopened, job)
		}
		y.requireNoRepeat()
	})
}
