package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestHeirsLeaveTheSurvivorsEven(t *testing.T) {
	heirs := func(leaders, restarting string) (names string) {
		m, view := new(pb.SiteMap), &membership.View{Heard: map[string]membership.Member{}}
		for _, name := range []string{"a", "b", "c"} {
			m.Servers = append(m.Servers, &pb.Server{Name: name})
			view.Heard[name] = membership.Member{Presence: &pb.Presence{Recovered: name != restarting}}
		}
		for _, leader := range leaders + "a" { // The last is the control group's.
			m.Groups = append(m.Groups, &pb.Placement{Want: []uint64{1, 2, 3}})
			view.Leaders = append(view.Leaders, membership.Leader{Link: membership.Link{Name: string(leader)}})
		}
		for _, id := range Heirs(m, view) {
			names += m.Server(id).GetName()
		}
		return names
	}
	require.Equal(t, "bcacab", heirs("aabbcc", ""))
	require.Equal(t, "cccccc", heirs("aaabbb", ""))
	require.Equal(t, "bbbaaa", heirs("aaabbb", "c"))
}
