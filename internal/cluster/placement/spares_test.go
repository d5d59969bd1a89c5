package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Each letter is a server's room, and a dash is none.
func TestOnlyASiteThatAlwaysKeepsFourServersHasSpares(t *testing.T) {
	for rooms, want := range map[string]bool{
		"-----": false, "------": true, "aabbz": false, "aaabbz": false, "aabbcc": true, "aaabbbz": true, "aabbccz": false, "aaabbb": true,
	} {
		m := new(pb.SiteMap)
		for _, room := range strings.Split(rooms, "") {
			m.Servers = append(m.Servers, &pb.Server{Room: strings.Trim(room, "-")})
		}
		m.StartAt(version.UsesSpares)
		require.Equal(t, want, HasSpares(m), rooms)
		m.StartAt(version.UsesSpares - 1)
		require.False(t, HasSpares(m), rooms)
	}
}

func TestTheSixthServerGoesOnlyOnceEveryGroupHasGivenUpItsSpares(t *testing.T) {
	m := new(pb.SiteMap)
	for _, name := range strings.Split("abcdef", "") {
		m.Servers = append(m.Servers, &pb.Server{Name: name, State: tesselv1.ServerState_ACTIVE})
	}
	m.StartAt(version.UsesSpares)
	sixth, last := m.Servers[5], &pb.GroupReport{UsesSpares: true}
	sixth.State = tesselv1.ServerState_LEAVING
	p := planner{m, Survey{Servers: map[string]Sighting{"f": {Heard: true, Drained: true}}, Leaders: []*pb.GroupReport{{}, nil, last}}}
	require.False(t, HasSpares(m))
	p.retire()
	require.Equal(t, tesselv1.ServerState_LEAVING, sixth.State)
	last.UsesSpares = false
	p.retire()
	require.Equal(t, tesselv1.ServerState_REMOVED, sixth.State)
}
