package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// It is not parallel, since it has the whole process write an earlier format.
func TestARestoredSiteIsSentAllThatWasDeliveredBeforeAnUpgrade(t *testing.T) {
	current := version.Peers
	defer func() { version.Peers = current }()
	synctest.Test(t, func(t *testing.T) {
		const idle = "quay/clerk/idle"
		version.Peers = version.Range{Oldest: 3, Newest: 3}
		y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3))
		quay := y.foundWithQuay()
		sent := []string{"in the backup"}
		y.ship(sent[0])
		quay.awaitNote(sent[0])
		file := quay.Backup()
		y.send(named("voice"), order{To: idle, Then: &order{Note: "job", Job: "job"}})
		quay.awaitStart("job")
		for i := range 30 {
			sent = append(sent, fmt.Sprint(i))
			y.send(named("voice"), order{To: dock, Then: &order{Note: fmt.Sprint(i), Else: &order{Note: strings.Repeat("x", 200<<10)}}})
		}
		quay.awaitNote("29")
		y.Kill(y.Servers()...)
		quay.Kill(quay.Servers()...)
		version.Peers = current
		y.Start("yard1", "yard2", "yard3")

		for _, last := range []string{"new", "newer"} {
			y.restart()
			y.ship(last)
			sent = append(sent, last)
			quay.Restore(file)
			quay.awaitNote(last)
			require.Equal(t, sent, quay.notes(dock))
			require.True(t, quay.awaitState("job", inDoubt).Reopened)
			require.Equal(t, []string{"job"}, quay.notes(idle))
			quay.requireNoRepeat()
			quay.Kill(quay.Servers()...)
		}
	})
}
