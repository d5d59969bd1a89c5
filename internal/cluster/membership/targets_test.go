package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAGuestWhoseTargetIsAnotherSystemTakesNoLog(t *testing.T) {
	view := &View{Heard: map[string]Member{}}
	for name, address := range map[string]uint64{"s1": 1, "north.s1": 1, "yard.s1": 2} {
		member := Member{Presence: &pb.Presence{Kinds: []string{"log"}, Targets: map[string]uint64{"crane": address}}}
		member.Guest = name != "s1"
		view.Heard[name] = member
	}
	require.True(t, view.Takes("north.s1", "log"))
	require.False(t, view.Takes("yard.s1", "log"))
}

func TestAGuestWhoseTargetDiffersByItsQueryTakesLogsButEndsNoDoubtOfTheSite(t *testing.T) {
	const own, guests = 1<<32 | 7, 2<<32 | 7
	view := &View{Heard: map[string]Member{}}
	for name, address := range map[string]uint64{"s1": own, "north.s1": own, "yard.s1": guests} {
		view.Heard[name] = Member{Presence: &pb.Presence{Kinds: []string{"log"}, Targets: map[string]uint64{"crane": address}, Guest: name != "s1"}}
	}
	view.targets = lastTargets(view, view.Heard)
	require.True(t, view.Takes("yard.s1", "log"))
	require.False(t, view.KeepsTarget(func(address uint64) bool { return address == guests }))
	require.True(t, view.KeepsTarget(func(address uint64) bool { return address == own }))
}

func TestAChangeOfTargetIsKnownThoughItsServerForgotItAndFellSilent(t *testing.T) {
	view := new(View)
	for _, address := range []uint64{1, 2} {
		view.targets = lastTargets(view, map[string]Member{"s1": {Presence: &pb.Presence{Targets: map[string]uint64{"crane": address}}}})
	}
	view.targets = lastTargets(view, nil)
	require.False(t, view.KeepsTarget(func(address uint64) bool { return address == 1 }))
	require.True(t, view.KeepsTarget(func(address uint64) bool { return address == 2 }))
}
