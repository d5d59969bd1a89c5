package lane_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/lane"
	"github.com/tessel-freight/tessel/internal/refusal"
)

func TestTheLaneFreedLastIsTakenFirst(t *testing.T) {
	var pool lane.Pool
	a, b := pool.Take(), pool.Take()
	require.NotEqual(t, a.Name, b.Name)
	require.True(t, pool.Finish(a, &tesselv1.Receipt{Status: tesselv1.Status_SAVED}))
	require.True(t, pool.Finish(b, refusal.Receipt(refusal.New(refusal.Invalid, "no"))))
	require.Equal(t, lane.ID{Name: b.Name, Sequence: 2}, pool.Take())
	require.Equal(t, lane.ID{Name: a.Name, Sequence: 2}, pool.Take())
	require.EqualValues(t, 1, pool.Take().Sequence)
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
		id := pool.Take()
		require.False(t, pool.Finish(id, last), "%v", last)
		require.NotEqual(t, id.Name, pool.Take().Name)
	}
}
