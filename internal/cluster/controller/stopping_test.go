package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// soundShard is on a, b and c, and led by c. Its witnesses are d and e.
func soundShard() (*pb.SiteMap, *membership.View) {
	m := &pb.SiteMap{Groups: []*pb.Placement{{Want: []uint64{1, 2, 3}}}}
	view := &membership.View{Heard: map[string]membership.Member{}, Leaders: []membership.Leader{{Link: membership.Link{Name: "c"}}}}
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		m.Servers = append(m.Servers, &pb.Server{Name: name, State: tesselv1.ServerState_ACTIVE})
		view.Heard[name] = membership.Member{Presence: &pb.Presence{Recovered: true}}
	}
	view.Heard["c"].Groups = map[uint32]*pb.GroupReport{0: {Voters: []uint64{1, 2, 3}, Witnesses: []uint64{4, 5}}}
	return m, view
}

func TestNoHolderOfHistoryIsSafeToStopWhileAReplicaLacksIt(t *testing.T) {
	m, view := soundShard()
	m.Groups[0].Formers = []*pb.Former{{Server: 6}}
	lack := func(lost uint32, names ...string) {
		for _, name := range names {
			view.Heard[name].History = &pb.HistoryReport{Shards: map[uint32]*pb.ShardHistory{0: {Missing: 2}}, Unavailable: lost}
		}
	}
	require.Empty(t, NeededBy(m, view, "c"))
	lack(0, "a")
	require.NotEmpty(t, NeededBy(m, view, "c"), "one copy would be left")
	require.Empty(t, NeededBy(m, view, "a"))
	require.Empty(t, NeededBy(m, view, "d"))
	lack(0, "b", "c")
	require.NotEmpty(t, NeededBy(m, view, "f"), "a former holder has the last")
	lack(2, "a", "b", "c")
	require.Empty(t, NeededBy(m, view, "c"), "it has nothing that the others could fetch")
}

func TestAWitnessIsNotSafeToStopWhileItsShardHasNoLeader(t *testing.T) {
	m, view := soundShard()
	require.Empty(t, NeededBy(m, view, "d"))
	delete(view.Heard, "c")
	require.NotEmpty(t, NeededBy(m, view, "d"))
}

func TestAServerThatLacksOtherSegmentsIsNotSafeToStop(t *testing.T) {
	m, view := soundShard()
	for name, bits := range map[string]uint64{"a": 1, "b": 1, "c": 2} {
		view.Heard[name].History = &pb.HistoryReport{Shards: map[uint32]*pb.ShardHistory{0: {Missing: 1, MissingBits: bits}}, Unavailable: 1}
	}
	require.True(t, needs(m, view, 0, 3))
	view.Heard["c"].History.Shards[0].MissingBits = 1
	require.Empty(t, NeededBy(m, view, "c"))
}

func TestAnArchiveThatFailsStandsInForNoServer(t *testing.T) {
	for archive, needed := range map[*tesselv1.ArchiveStatus]bool{{}: false, {Failure: "denied"}: true, {Unconfirmed: true}: true} {
		m, view := soundShard()
		for _, name := range []string{"a", "b"} {
			view.Heard[name].Archive, view.Heard[name].History = archive, &pb.HistoryReport{Shards: map[uint32]*pb.ShardHistory{0: {AbsentBits: 1}}}
		}
		require.Equal(t, needed, needs(m, view, 0, 3), archive)
	}
}
