package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestAShardGoesOnFromTheServerThatKeepsMost(t *testing.T) {
	found := []*tesselv1.ShardLoss{
		{From: "s1", Kept: 7},
		{From: "s2", Kept: 12, Obstacle: outvotedReplica},
		{From: "s4", Kept: 9},
		{From: "s3", Kept: 9},
	}
	require.Equal(t, "s3", slices.MinFunc(found, bestFirst).From)
}
