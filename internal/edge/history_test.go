package edge_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

var hungArchive = fault.ArchiveFaults{Delay: time.Hour}

// inArchivedYard has servers that keep no segment once the archive has it.
func inArchivedYard(t *testing.T, test func(*testing.T, *yard, *fault.Archive)) {
	objects := fault.NewArchive(1)
	inYard(t, 1, func(t *testing.T, y *yard) { test(t, y, objects) }, func(y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Archive, cfg.SegmentBytes, cfg.LocalHistoryBytes = objects, 64<<10, 1
		}
	})
}

// archiveHistory saves enough to a subject for it to take a snapshot, and for all earlier entries to be dropped.
func (y *yard) archiveHistory(subject string) {
	random := rand.NewChaCha8([32]byte{})
	for range 40 {
		data := make([]byte, 16<<10)
		_, _ = random.Read(data)
		request := nodetest.Append(subject, "")
		request.Data = pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "filler", Data: data}}})
		_, err := y.client.Send(y.ctx, request)
		require.NoError(y.T, err)
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(10 * time.Second)
}

func (tr *tractor) syncBacklog() {
	tr.heal()
	tr.await("the backlog is synced", func() bool { return tr.Status().Backlog == 0 })
}

func TestATractorThatHasSyncedStartsWithNoArchive(t *testing.T) {
	inArchivedYard(t, func(_ *testing.T, y *yard, objects *fault.Archive) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.recordMany(tesselv1.Status_PROVISIONAL, "offline", 1200)
		tr.syncBacklog()
		time.Sleep(time.Second)
		tr.kill()
		y.archiveHistory("yard/log/filler")
		objects.Set(hungArchive)
		tr.start().awaitHolding().record(tesselv1.Status_SAVED, "new")
	})
}

func TestAnUploadThatNeedsTheArchiveHoldsUpOnlyItsTractor(t *testing.T) {
	inArchivedYard(t, func(t *testing.T, y *yard, objects *fault.Archive) {
		tr := y.tractor("t1")
		tr.goOffline()
		ids := tr.recordMany(tesselv1.Status_PROVISIONAL, "offline", 1200)
		unsynced := tr.copyDisk()
		tr.syncBacklog()
		tr.kill()
		y.archiveHistory("yard/log/filler")
		objects.Set(hungArchive)
		// It must link to the server whose own host shares its queue.
		leader := y.Await("a leader", func(s *tesselv1.SiteStatus) bool { return s.Shards[0].Leader != "" }).Shards[0].Leader
		for _, server := range y.Servers() {
			if server != leader {
				y.Net.Cut(tr.machine, server)
			}
		}
		tr.disk = unsynced
		tr.start()
		tr.await("it links", func() bool { return tr.Status().Online })
		time.Sleep(3 * time.Second)
		require.NotZero(t, tr.Status().Backlog, "its upload must need the archive")
		for range 30 {
			began := time.Now()
			receipt, err := y.direct().Send(y.ctx, nodetest.Append("yard/log/filler", "e"))
			require.NoError(t, err)
			require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
			require.Less(t, time.Since(began), 300*time.Millisecond)
			time.Sleep(300 * time.Millisecond)
		}

		objects.Set(fault.ArchiveFaults{Delay: 700 * time.Millisecond})
		tr.await("it syncs through a slow archive", func() bool { return tr.Status().Backlog == 0 })
		objects.Set(fault.ArchiveFaults{})
		require.Equal(t, ids, tr.events())
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestAKeptReportOnArchivedWorkHoldsUpNoSync(t *testing.T) {
	inArchivedYard(t, func(_ *testing.T, y *yard, objects *fault.Archive) {
		tr := y.tractor("t1")
		id := tr.record(saved, "long ago", &tesselv1.Call{Target: "crane"}).Commitments[0]
		done := tr.awaitState(id, fulfilled)
		done.ReportWithinMs = 1 // As a long action whose call was answered at once.
		token := commitment.TokenOf(done)
		y.archiveHistory(tr.subject)
		objects.Set(hungArchive)
		tr.goOffline()
		y.told(tr.onBoard().ReportDone(y.ctx, token, nil))
		tr.record(provisional, "offline")
		tr.syncBacklog()
		tr.awaitHolding().record(saved, "online")
	})
}

func TestATractorTakesItsSubjectUpWithNoArchiveAndRepeatsNoRequest(t *testing.T) {
	inArchivedYard(t, func(t *testing.T, y *yard, objects *fault.Archive) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		first := tr.call("ashore")
		y.archiveHistory(tr.subject)
		objects.Set(hungArchive)
		tr.undock()
		tr.awaitHolding().record(tesselv1.Status_SAVED, "on board")
		retry, _ := tr.Send(y.ctx, tr.request("ashore"))
		require.Zero(t, retry.GetPosition(), "it must not run again")

		objects.Set(fault.ArchiveFaults{})
		time.Sleep(30 * time.Second)
		require.Equal(t, first.Position, tr.record(tesselv1.Status_SAVED, "ashore").Position)
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "with every id learnt")
	})
}

func TestATractorWorksOfflineThoughItsSubjectsOldEntriesCannotBeRead(t *testing.T) {
	inArchivedYard(t, func(t *testing.T, y *yard, objects *fault.Archive) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		ashore := []*tesselv1.SendRequest{tr.request("ashore"), tr.inLane("first", 1), tr.inLane("second", 2)}
		for _, req := range ashore {
			_, err := y.client.Send(y.ctx, req)
			require.NoError(t, err)
		}
		y.archiveHistory(tr.subject)
		objects.Set(hungArchive)
		tr.undock()
		tr.awaitHolding().goOffline()
		for _, req := range ashore {
			receipt, _ := tr.Send(y.ctx, req)
			require.Zero(t, receipt.GetPosition(), "it must not run again")
		}
		receipt, _ := tr.Send(y.ctx, tr.request("new"))
		require.Equal(t, tesselv1.Status_PROVISIONAL, receipt.GetStatus(), "it refuses new ids offline")
	})
}

func TestManyOldRetriesForATractorsSubjectGetTheirFirstResults(t *testing.T) {
	inArchivedYard(t, func(t *testing.T, y *yard, _ *fault.Archive) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		var positions []uint64
		for i := range 100 {
			positions = append(positions, tr.call(fmt.Sprint(i)).Position)
		}
		y.archiveHistory(tr.subject)
		tr.undock()
		tr.awaitHolding()
		server := y.direct()
		for i, position := range positions {
			receipt, err := server.Send(y.ctx, tr.request(fmt.Sprint(i)))
			require.NoError(t, err, i)
			require.Equal(t, position, receipt.Position, receipt)
		}
	})
}
