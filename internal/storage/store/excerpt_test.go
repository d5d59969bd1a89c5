package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAnAnswerFromMemoryReadsNothingOfTheLastBatch(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 1, 1)
	r.sealAll()
	r.ask(w, 0)
	r.record(w, 1, 1)
	excerpt, err := r.Excerpt(t.Context(), &pb.Excerpt{Subject: job, First: 2, Count: 1})
	require.NoError(t, err)
	batch := st.Batch(0, 0)
	batch.Excerpts = []*pb.Excerpt{excerpt}
	r.logged(batch)

	excerpt.Entry = pb.Encode(&tesselv1.Entry{Position: 99}) // The batch's memory is put to another use.
	answer := r.Query(&pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: "id-0"}}})
	require.EqualValues(t, 2, answer.GetOutcome().GetReceipt().GetPosition())
}
