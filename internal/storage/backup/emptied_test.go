package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// inYardOfFour has a server to spare, so that the site outlives all the copies of a shard.
func inYardOfFour(t *testing.T, test func(y, quay *yard)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 4))
		test(y, y.foundWithQuay())
	})
}

// emptyVoice loses every copy of the voice's shard.
func (y *yard) emptyVoice() {
	y.T.Helper()
	y.AwaitHealth()
	time.Sleep(time.Minute)
	replicas := y.AwaitHealth().Shards[subject.Shard(named("voice"), nodetest.Shards)].Replicas
	y.Kill(replicas...)
	y.abandonDisks(replicas...)
}

// exchange has the voice tell a note to the quay and to subjects of its own site, and be told it by the quay.
func (y *yard) exchange(quay *yard, note string) {
	y.T.Helper()
	y.ship(note)
	quay.awaitNote(note)
	quay.send(dock, order{To: named("voice"), Then: &order{Note: note}})
	y.await(note+" comes from the quay", func() bool { return slices.Contains(y.notes(named("voice")), note) })
	for i := range nodetest.Shards {
		to := named(fmt.Sprint("ear", i))
		y.send(named("voice"), order{To: to, Then: &order{Note: note}})
		y.await(note+" reaches "+to, func() bool { return slices.Contains(y.notes(to), note) })
	}
}

func TestAnEmptiedShardOfARestoredSiteSendsAndTakesMessages(t *testing.T) {
	longtest.Only(t)
	inYardOfFour(t, func(y, quay *yard) {
		y.Restore(y.Backup())
		y.exchange(quay, "before")
		y.emptyVoice()
		y.exchange(quay, "after")
	})
}

func TestAShardThatIsEmptiedTwiceSendsItsMessages(t *testing.T) {
	longtest.Only(t)
	inYardOfFour(t, func(y, quay *yard) {
		for _, note := range []string{"once", "twice"} {
			y.emptyVoice()
			y.exchange(quay, note)
		}
	})
}
