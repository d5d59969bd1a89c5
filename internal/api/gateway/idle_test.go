package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

type lostHistory struct{ Backend }

func (lostHistory) Query(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
	return nil, refusal.New(refusal.Unavailable, "a segment is lost")
}

func TestAnUnreadableJournalKeepsOnlyItsOwnSubjectFromRetiring(t *testing.T) {
	err := checkNeverOnBoard(t.Context(), shard{backend: lostHistory{}}, "yard/job/1", 0, 5)
	require.True(t, refusal.Is(err, refusal.WrongState), "a command over many subjects goes on past this, and not %v", err)
	require.ErrorContains(t, err, "a segment is lost")
}

// lostLastEntry still describes its subjects.
type lostLastEntry struct{ lostHistory }

func (l lostLastEntry) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	if q.GetDescribe() != nil {
		return new(pb.Answer), nil
	}
	return l.lostHistory.Query(ctx, shard, q)
}

func TestAnUnreadableLastEntryKeepsOnlyItsOwnSubjectFromRetiring(t *testing.T) {
	err := checkIdle(t.Context(), shard{backend: lostLastEntry{}}, &tesselv1.RetireSubjectRequest{Subject: "yard/job/1"}, 5)
	require.True(t, refusal.Is(err, refusal.WrongState), "a command over many subjects goes on past this, and not %v", err)
	require.ErrorContains(t, err, "a segment is lost")
}
