package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestALostSegmentHoldsUpNoNewMessageAfterTheReceiversAbandonment(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.SegmentBytes = 64 << 10 }
		quay := y.foundWithQuay()
		quay.Kill("quay3")
		y.ship("lost twice")
		quay.awaitNote("lost twice")
		for range 40 { // The step is sealed, and a snapshot follows it.
			y.send(named("voice"), order{Note: strings.Repeat("x", 16<<10)})
			time.Sleep(100 * time.Millisecond)
		}
		y.ship("lost once")
		quay.awaitNote("lost once")
		time.Sleep(10 * time.Second)
		servers := y.Servers()
		y.Kill(servers...)
		for _, server := range servers {
			names, err := y.Disks[server].List("/data/segments")
			require.NoError(t, err)
			first := slices.IndexFunc(names, func(name string) bool {
				info, ok := segment.ParseName(name)
				return ok && info.Level == 0 && info.After == 0
			})
			require.NoError(t, y.Disks[server].Remove("/data/segments/"+names[first]))
		}
		y.Start(servers...)
		quay.Kill("quay1", "quay2")
		quay.Start("quay3")
		quay.abandonDisks("quay1", "quay2")
		quay.send(dock, order{Note: "awake"})
		y.ship("new")
		time.Sleep(30 * time.Second)
		require.Equal(t, []string{"awake"}, quay.notes(dock), "a copy may yet be put back")
		y.Await("the reason", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(fmt.Sprint(status.Warnings), "lost in a restore or an abandonment")
		})
		waiting := y.Loss().Waiting
		require.Len(t, waiting, 1)
		gap := waiting[0].GetMessages()
		require.Equal(t, []string{named("voice"), dock}, []string{gap.From, gap.To})
		for after, readable := range map[uint64]bool{gap.FirstPosition - 1: false, gap.LastPosition - 1: false, gap.LastPosition: true} {
			_, err := y.Direct(servers[0]).ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: gap.From, After: after, Limit: 1})
			require.Equal(t, readable, err == nil, "entry %d of %v: %v", after+1, gap, err)
		}

		y.WriteOff()
		quay.awaitNotes(dock, "awake", "lost once", "new")
		y.Kill(servers...)
		y.Start(servers...)
		loss := y.Loss()
		require.Empty(t, loss.Waiting)
		require.Len(t, loss.WrittenOff, 1)
		require.Equal(t, gap.String(), loss.WrittenOff[0].GetMessages().String())
	})
}
