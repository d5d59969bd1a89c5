package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// A field that copyFrom lacks has every such commitment write rows, which is right and much slower.
func TestAReleaseToAnOutsideSystemStaysInMemory(t *testing.T) {
	record := &commitment.Record{Commitment: new(tesselv1.Commitment)}
	entry := &tesselv1.Entry{Run: 1, Epoch: 1, Position: 1}
	release := &commitment.Change{Id: "c", Change: &tesselv1.CommitmentChange_Release{Release: true}, KeySpelling: 1, SentTo: 2, System: "cranes", FirstCallUnixMs: 3}
	commitment.Apply(record, nil, "s/log/a", commitment.Promise("c", &tesselv1.Promise{Action: "crane", Repeat: tesselv1.Repeat_DEDUPLICATED}), entry)
	commitment.Apply(record, nil, "s/log/a", release, entry)
	held := new(unwrittenRecord)
	require.True(t, held.copyFrom(record, record.SizeVT()))
	require.Equal(t, "cranes", held.commitment.System)
}
