package lane_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func TestTheLaneFreedLastIsTakenFirst(t *testing.T) {
	var pool lane.Pool
	a, b := pool.TakeIn(0, 0), pool.TakeIn(0, 0)
	require.NotEqual(t, a.Name, b.Name)
	require.True(t, pool.Finish(a, &tesselv1.Receipt{Status: tesselv1.Status_SAVED}))
	require.True(t, pool.Finish(b, refusal.Receipt(refusal.New(refusal.Invalid, "no"))))
	require.Equal(t, lane.ID{Name: b.Name, Sequence: 2}, pool.TakeIn(0, 0))
	require.Equal(t, lane.ID{Name: a.Name, Sequence: 2}, pool.TakeIn(0, 0))
	require.EqualValues(t, 1, pool.TakeIn(0, 0).Sequence)
}

func TestALaneServesOneShard(t *testing.T) {
	var pool lane.Pool
	served := map[string]uint32{}
	for i := range 10_000 {
		to := subject.HashOf(fmt.Sprint("a/log/", i))
		id := pool.TakeIn(0, to)
		if shard, used := served[id.Name]; used {
			require.Equal(t, shard, to.Shard(24))
		}
		served[id.Name] = to.Shard(24)
		pool.Finish(id, &tesselv1.Receipt{Status: tesselv1.Status_SAVED})
	}
	require.Less(t, len(served), 100)
}

func TestALaneIsRetiredWithoutAFinalAnswer(t *testing.T) {
	for _, last := range []*tesselv1.Receipt{
		nil,
		{Status: tesselv1.Status_QUEUED},
		{Status: tesselv1.Status_PROVISIONAL},
		refusal.Receipt(refusal.New(refusal.Unknown, "lost")),
		refusal.Receipt(refusal.New(refusal.Moving, "not now")),
	} {
		var pool lane.Pool
		id := pool.TakeIn(0, 0)
		require.False(t, pool.Finish(id, last), "%v", last)
		require.NotEqual(t, id.Name, pool.TakeIn(0, 0).Name)
	}
}

func TestProvisionalAnswersTurnAPoolToBlocksUntilAStepIsSaved(t *testing.T) {
	var pool lane.Pool
	provisional := &tesselv1.Receipt{Status: tesselv1.Status_PROVISIONAL, Position: 1, ProvisionalRun: 1}
	require.False(t, pool.Finish(pool.TakeIn(5, 0), provisional))
	names, blocks := map[string]bool{}, map[string]int{}
	for range 3 * lane.BlockIDs {
		id := pool.TakeIn(5, 0)
		member, ok := lane.MemberOf(id.Name)
		require.True(t, ok)
		require.Zero(t, id.Sequence)
		require.EqualValues(t, 5, lane.EraOf(id.Name))
		require.Equal(t, id.Name, pool.Tell(id, provisional).RequestId)
		names[id.Name] = true
		blocks[member.Block]++
	}
	require.Len(t, names, 3*lane.BlockIDs)
	require.Len(t, blocks, 3)

	require.True(t, pool.Finish(pool.TakeIn(5, 0), refusal.Receipt(refusal.New(refusal.Invalid, "no"))))
	last := pool.TakeIn(5, 0)
	require.Zero(t, last.Sequence)
	require.Empty(t, pool.Tell(last, &tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 2}).RequestId)
	require.EqualValues(t, 1, pool.TakeIn(5, 0).Sequence)
}
