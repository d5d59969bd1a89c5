package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func blockID(block, member int) *tesselv1.RequestID {
	return &tesselv1.RequestID{Name: fmt.Sprintf("77%08d%08d~1", block, member)}
}

func blockIDs(block, count int) (ids []*tesselv1.RequestID) {
	for member := range count {
		ids = append(ids, blockID(block, member))
	}
	return ids
}

// uploadIDs is one upload, with a step for each id. They have the content of rig.handle's for "x".
func (r *rig) uploadIDs(ids ...*tesselv1.RequestID) *pb.Command {
	u := &pb.Upload{Subject: job, Anchored: true}
	for i, id := range ids {
		step, e := r.handle(job, id, "x", 0).GetStep(), new(entry)
		require.NoError(r, e.UnmarshalVT(step.Entry))
		e.Position += uint64(i)
		u.PreviousHash, u.Entries = step.PreviousHash, append(u.Entries, pb.Encode(e))
	}
	return &pb.Command{Command: &pb.Command_Upload{Upload: u}}
}

func onTractor(t *testing.T) *rig {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	return r
}

func TestTheIDsOfABlockShareARowAndEachKeepsItsResult(t *testing.T) {
	r := onTractor(t)
	rows := len(r.tables.rows)
	ids := append(blockIDs(1, lane.BlockIDs), blockIDs(2, 50)...)
	r.ok(r.uploadIDs(ids[:100]...))
	second := r.uploadIDs(ids[100:]...)
	r.ok(second)
	r.idle(second)
	require.Len(t, r.tables.rows, rows+2)

	r.reopen()
	r.ok(r.handOver(""))
	r.ok(r.begin(job, runB))
	for i, id := range ids {
		require.EqualValues(t, i+2, r.outcome(id).Receipt.GetPosition())
		require.EqualValues(t, i+2, r.expect(pb.Verdict_DUPLICATE, r.handle(job, id, "x", 0)).Receipt.Position)
	}
	r.refused(refusal.IDConflict, st.Queue(job, ids[7], []byte("y")))
	for _, unknown := range []*tesselv1.RequestID{blockID(2, 50), {Name: ids[0].Name + "0"}, {Name: ids[0].Name, Sequence: 1}} {
		require.Nil(t, r.outcome(unknown).Receipt)
		r.ok(r.handle(job, unknown, "x", 0))
		require.NotNil(t, r.outcome(unknown).Receipt)
	}
}

func TestABlockWithTooManyIDsForgetsNone(t *testing.T) {
	r := onTractor(t)
	ids := blockIDs(1, lane.BlockIDs+20)
	r.ok(r.uploadIDs(ids...))
	want := map[uint64]bool{}
	for i, id := range ids {
		require.EqualValues(t, i+2, r.outcome(id).Receipt.GetPosition())
		want[shard.Fingerprint(id.Name, 0)] = i >= 10
	}
	recall := &pb.Recall{Subject: job, After: 11, Through: 1000, Rows: new(pb.RowCursor)}
	told := r.Query(&pb.Query{Query: &pb.Query_Recall{Recall: recall}}).GetRecalled().Fingerprints
	require.Len(t, told, len(ids)-10)
	for _, fingerprint := range told {
		require.True(t, want[fingerprint])
	}
}

func TestTheFirstResultOfAnIDInABlockStands(t *testing.T) {
	r := newRig(t)
	ashore, twice := blockID(1, 0), blockID(1, 1)
	r.ok(r.begin(job, runA))
	r.ok(r.handle(job, ashore, "x", 0))
	r.ok(r.handOver(""))
	r.ok(r.begin(job, firstBoot))
	r.ok(r.uploadIDs(ashore, twice, twice))
	r.clock = day
	r.ok(r.uploadIDs(twice, blockID(1, 2)))
	require.EqualValues(t, 2, r.outcome(ashore).Receipt.Position)
	require.EqualValues(t, 6, r.outcome(twice).Receipt.Position)

	r.clock = 2 * day
	r.tick()
	require.Nil(t, r.outcome(twice).Receipt)
	require.EqualValues(t, 9, r.outcome(blockID(1, 2)).Receipt.Position, "it is remembered for a day from its own step")
}

func TestAnIDInABlockAnswersItsQueuedCopyOrContestsAnother(t *testing.T) {
	r := onTractor(t)
	ids := blockIDs(1, 4)
	r.ok(st.Queue(job, ids[1], []byte("x")))
	r.ok(st.Queue(job, ids[2], []byte("y")))
	upload := r.uploadIDs(ids...)
	require.Equal(t, []uint64{4}, r.ok(upload).TookIds)
	require.Equal(t, []uint64{4}, r.idle(upload).TookIds)
	require.EqualValues(t, 3, r.inbox(job)[0].AnsweredAt)
	for i, id := range ids {
		require.EqualValues(t, i+2, r.outcome(id).Receipt.Position)
	}
}

func TestAnIDInABlockFindsItsQueuedCopyInAnInboxOfAnyLength(t *testing.T) {
	for _, before := range []int{0, 20, 200} {
		r := onTractor(t)
		ids := blockIDs(1, 2)
		for i := range before {
			r.ok(st.Queue(job, &tesselv1.RequestID{Name: fmt.Sprint("other", i)}, nil))
		}
		r.ok(st.Queue(job, ids[1], []byte("y")))
		require.Equal(t, []uint64{3}, r.ok(r.uploadIDs(ids...)).TookIds, "behind %d others", before)
	}
}

func TestARejectedStepLeavesItsIDOutOfItsBlock(t *testing.T) {
	r := onTractor(t)
	ids := blockIDs(1, 3)
	upload := r.uploadIDs(ids...)
	entries := upload.GetUpload().Entries
	entries[2] = pb.Encode(&entry{Position: 4, Epoch: 1, Run: firstBoot, Takes: 9, Request: &tesselv1.Handled{Id: ids[2], Digest: chain.Digest(job, "", nil)}})
	require.EqualValues(t, 2, r.apply(st.Batch(r.clock, r.wall, upload))[0].SavedEntries)
	require.EqualValues(t, 3, r.outcome(ids[1]).Receipt.Position)
	require.Nil(t, r.outcome(ids[2]).Receipt)
}
