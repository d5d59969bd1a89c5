package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestLiveStateDoesNotGrowWithSettledCommitments(t *testing.T) {
	const commitments = 200
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for i := range commitments {
		id := r.newID(job, fmt.Sprint("c", i))
		r.ok(r.change(job, plain(id), st.Release(id)))
		r.ok(r.change(job, st.Settle(id, []tesselv1.CommitmentState{fulfilled, cancelled}[i%2], tesselv1.Basis_REPORT)))
	}
	for range 30 {
		r.clock += uint64((24 * time.Hour).Milliseconds())
		r.wall += (24 * time.Hour).Milliseconds()
		r.tick()
	}
	require.Less(t, len(r.tables.rows), 15, "a month later, their rows are left")
	require.Len(t, allCommitments(t, r.tables, &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{cancelled}}), commitments/2)
}
