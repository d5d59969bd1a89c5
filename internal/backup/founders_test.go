package backup_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/nodetest"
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
