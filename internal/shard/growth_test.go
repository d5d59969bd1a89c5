package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestLiveStateDoesNotGrowWithSettledCommitments(t *testing.T) {
	knownbug.Expect(t, "rows are left")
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
	require.Less(t, len(r.tables.rows), commitments, "a month later, their rows are left")
}
