package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestALeaderWritesOnlyRulesThatEveryServerKnows(t *testing.T) {
	own := version.Range{Oldest: 2, Newest: 3}
	site := &pb.SiteMap{Servers: []*pb.Server{{Name: "a"}, {Name: "b"}, {Name: "c", State: tesselv1.ServerState_DRAINING}, {Name: "gone", State: tesselv1.ServerState_REMOVED}}}
	for name, c := range map[string]struct {
		heard         map[string]uint32
		applied, want uint32
	}{
		"after the first release":    {map[string]uint32{"a": 3}, 1, 2},
		"one is not upgraded":        {map[string]uint32{"a": 3, "b": 3, "c": 2}, 2, 2},
		"one is silent":              {map[string]uint32{"a": 3, "b": 3}, 2, 2},
		"all are upgraded":           {map[string]uint32{"a": 3, "b": 4, "c": 3}, 2, 3},
		"one falls silent after all": {map[string]uint32{"a": 3, "b": 3}, 3, 3},
	} {
		view := &membership.View{Heard: map[string]membership.Member{}}
		for server, knows := range c.heard {
			view.Heard[server] = membership.Member{Presence: &pb.Presence{Code: &tesselv1.Code{Version: knows}}}
		}
		require.Equal(t, c.want, rulesToWrite(own, c.applied, view.VersionOfAll(site)), name)
	}
}
