package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// It is not parallel, since it has the whole process write an earlier format.
func TestARestoredSiteIsSentAllThatWasDeliveredBeforeAnUpgrade(t *testing.T) {
	longtest.Only(t)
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

// Version 3 has them searched for first. It is not parallel either.
func TestLostMessagesThatWaitForTheArchiveShowInTheStatus(t *testing.T) {
	longtest.Only(t)
	current := version.Peers
	defer func() { version.Peers = current }()
	for _, sentBy := range []version.Range{{Oldest: 3, Newest: 3}, current} {
		synctest.Test(t, func(t *testing.T) {
			version.Peers = sentBy
			y, objects := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)), fault.NewArchive(1)
			y.withArchive(objects, false)
			adjust := y.Adjust
			y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.LocalHistoryBytes = 1 }
			quay := y.foundWithQuay()
			file := quay.Backup()
			large := &order{Note: strings.Repeat("x", 200<<10)}
			y.send(named("voice"), order{To: dock, Then: &order{Note: "old"}})
			for range 10 { // A snapshot lets the earlier entries go.
				y.send(named("voice"), *large)
				time.Sleep(5 * time.Second)
			}
			objects.Set(fault.ArchiveFaults{Fail: 1})
			// The shard then keeps only another sender's messages, so the first has no queue to show.
			other := named("other")
			for subject.Shard(other, nodetest.Shards) != subject.Shard(named("voice"), nodetest.Shards) {
				other += "s"
			}
			for i := range 25 {
				y.send(other, order{To: dock, Then: &order{Note: fmt.Sprint(i), Else: large}})
			}
			quay.awaitNote("24")
			y.Kill(y.Servers()...)
			quay.Kill(quay.Servers()...)
			version.Peers = current
			y.Start("yard1", "yard2", "yard3")

			quay.Restore(file)
			warns := func(status *tesselv1.SiteStatus) bool {
				return strings.Contains(strings.Join(status.Warnings, "\n"), "what quay lost in a restore")
			}
			quay.awaitNote("24")
			time.Sleep(20 * time.Second)
			require.NotContains(t, quay.notes(dock), "old")
			y.Await("a warning", warns)
			objects.Set(fault.ArchiveFaults{})
			y.Await("its end", func(status *tesselv1.SiteStatus) bool { return !warns(status) })
			quay.awaitNote("old")
		})
	}
}
