package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestTheClocksDecideAgainstASurvivorOfVersionFive(t *testing.T) {
	side := func(version uint32, unixMS int64, dormant bool) *pb.Presence {
		return &pb.Presence{Code: &tesselv1.Code{Version: version}, Abandonments: &pb.Abandonments{UnixMs: []int64{unixMS}}, Dormant: dormant}
	}
	for _, dormant := range []bool{false, true} {
		require.Empty(t, whyYield(side(6, 2, dormant), side(5, 1, false)), "both sides would halt")
		require.NotEmpty(t, whyYield(side(6, 1, dormant), side(5, 2, false)), "neither side would halt")
	}
}
