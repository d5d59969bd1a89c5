package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/chain"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestALargeStateKeepsItsSnapshotForReaders(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.record(10, 1)
	large := r.snapshot(9)
	large.Data = make([]byte, 8<<10)
	large.Checksum = chain.Checksum(large.Data)
	r.ok(st.Snapshot(job, large))
	r.ok(r.lastStep())
	require.EqualValues(t, 9, r.image(job).Snapshot.GetPosition())
}
