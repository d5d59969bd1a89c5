package edge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

// The shard takes a rejected step's evidence only once, and needs the steps before it for that.
func TestNoRejectedStepCanBeListedAheadOfAnEarlierOne(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.recordMany(provisional, "rejected", 1200)
		listed, inVain := 0, 0
		tr.UploadTo(func(upload *pb.Upload, behindAnother bool) *pb.Result {
			if upload.Anchored {
				require.False(t, behindAnother, "the one before may not be listed")
				listed++
			} else {
				inVain++
			}
			return &pb.Result{Verdict: pb.Verdict_FENCED, Listed: upload.Anchored}
		})
		require.Greater(t, listed, 8)
		require.Less(t, inVain, 4, "only those that left before the first verdict are sent twice")
	})
}

// A tractor of version 5 anchors an upload that descends from a rejected step, though the one before it may be unanchored.
func TestADoneInARejectedStepShowsThoughAnOlderTractorAnchorsItTooSoon(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		id := tr.record(provisional, "opens", &tesselv1.Call{Target: "coast"}).Commitments[0]
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		tr.recordMany(provisional, "between", uplink.CreditBytes/200)
		y.told(tr.onBoard().ReportDone(y.ctx, y.vehicle.calls(id)[0], []byte("there")))
		var uploads []*pb.Upload
		tr.UploadTo(func(upload *pb.Upload, _ bool) *pb.Result {
			uploads = append(uploads, upload.CloneVT())
			return pb.Accepted
		})
		require.Greater(t, len(uploads), 1)
		tr.kill()
		tr.takeOver()
		tr.heal()
		session := tr.rawLink(&pb.TractorLink{Name: tr.name, Subject: tr.subject}).Await(y.ctx)

		for _, firstIsAnchored := range []bool{false, true} {
			results := make(chan *pb.Result, len(uploads))
			for i, upload := range uploads {
				upload.Anchored = firstIsAnchored || i > 0
				session.Upload(upload, false, func(result *pb.Result) { results <- result })
			}
			for range uploads {
				require.True(t, (<-results).Listed || !firstIsAnchored)
			}
		}
		y.await("the report shows", func() bool { return string(tr.commitment(id).GetContradiction().GetData()) == "there" })
	}, withTLS)
}
