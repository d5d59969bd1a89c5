package backup_test

import (
	"fmt"
	"testing"
)

func TestTheMessagesOfASiteThatIsFoundedAnewArrive(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored before: ", restored), func(t *testing.T) {
			inYard(t, func(_ *testing.T, y *yard) {
				quay, servers := y.foundWithQuay(), y.Servers()
				if restored {
					y.Restore(y.Backup())
					y.client = y.Client()
				}
				y.ship("old")
				quay.awaitNote("old")
				y.Kill(servers...)
				clear(y.Disks)
				y.found().ship("new")
				quay.awaitNotes(dock, "old", "new")
				quay.send(dock, order{To: named("voice"), Then: &order{Note: "answer"}})
				y.awaitNotes(named("voice"), "answer")
			})
		})
	}
}
