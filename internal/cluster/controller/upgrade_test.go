package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// upgradedSite has one shard, which a leads, and a removed server that is silent.
func upgradedSite() (*pb.SiteMap, *membership.View) {
	m := &pb.SiteMap{Version: 7, Servers: []*pb.Server{{Name: "a"}, {Name: "b"}, {Name: "gone", State: tesselv1.ServerState_REMOVED}}}
	view := &membership.View{Heard: map[string]membership.Member{}, Leaders: []membership.Leader{{Link: membership.Link{Name: "a"}, Term: 1}, {}}}
	for name, class := range map[string]tesselv1.HostClass{"a": tesselv1.HostClass_SERVER, "b": tesselv1.HostClass_SERVER, "w": tesselv1.HostClass_WORKER, "quay.q": tesselv1.HostClass_WORKER} {
		view.Heard[name] = membership.Member{Presence: &pb.Presence{Class: class, Guest: name == "quay.q", Code: &tesselv1.Code{Version: version.Current}}}
	}
	view.Heard["a"].Upgrades = map[uint32]*pb.ShardUpgrade{0: {Format: 4}}
	return m, view
}

func TestWhatBlocksAFinish(t *testing.T) {
	require.Empty(t, func() []string { m, view := upgradedSite(); return blockers(m, view, nil) }())
	for want, spoil := range map[string]func(*membership.View){
		"the server b is silent":                                        func(v *membership.View) { delete(v.Heard, "b") },
		"the server b runs version 4":                                   func(v *membership.View) { v.Heard["b"].Code.Version = 4 },
		"the worker w runs version 4":                                   func(v *membership.View) { v.Heard["w"].Code.Version = 4 },
		"the guest quay.q runs version 4":                               func(v *membership.View) { v.Heard["quay.q"].Code.Version = 4 },
		"the tractor t1 holds its subject, and is older than version 6": func(v *membership.View) { v.Heard["a"].Upgrades[0].OldTractors = []string{"t1"} },
		"shard 0: no leader has said which tractors hold subjects":      func(v *membership.View) { v.Leaders[0] = membership.Leader{} },
	} {
		m, view := upgradedSite()
		spoil(view)
		require.Equal(t, []string{want}, blockers(m, view, nil))
	}
}

func TestAShardsOldTractorsAreAllAccountedFor(t *testing.T) {
	m, view := upgradedSite()
	view.Heard["a"].Upgrades[0] = &pb.ShardUpgrade{OldTractors: []string{"t1", "t2"}, MoreOldTractors: true}
	require.Equal(t, []string{
		"the tractor t1 holds its subject, and is older than version 6",
		"the tractor t2 holds its subject, and is older than version 6",
		"shard 0: more such tractors hold subjects; see tessel host list",
	}, blockers(m, view, nil))
}

func TestAFormatBecomesActiveOnlyOnceEveryShardHasIt(t *testing.T) {
	m, view := upgradedSite()
	m = followUpgrade(m, view)
	require.Equal(t, []uint32{6, 6}, []uint32{m.LogFormat, m.ActiveFormat}, "an older map names the least format that is written")
	require.Nil(t, followUpgrade(m, view))
	m.LogFormat = 7
	require.Nil(t, followUpgrade(m, view))
	view.Heard["a"].Upgrades[0].Format = 7
	require.EqualValues(t, 7, followUpgrade(m, view).Active())

	m.LogFormat = 6
	next := followUpgrade(m, view)
	require.Equal(t, []uint32{7, 6}, []uint32{next.Logs(), next.Active()}, "a map that has lost the decision takes it up again")
}
