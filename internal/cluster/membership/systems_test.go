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

func TestAGuestWhoseTargetDiffersOnlyByItsQueryTakesLogs(t *testing.T) {
	view := &View{Heard: map[string]Member{}}
	for name, address := range map[string]uint64{"s1": 1<<32 | 7, "yard.s1": 2<<32 | 7} {
		view.Heard[name] = Member{Presence: &pb.Presence{Kinds: []string{"log"}, Targets: map[string]uint64{"crane": address}, Guest: name != "s1"}}
	}
	require.True(t, view.Takes("yard.s1", "log"))
}

func TestAGuestWhosePerformerCallsAnotherSystemTakesOnlyOtherKinds(t *testing.T) {
	view := &View{Heard: map[string]Member{}}
	for name, place := range map[string]uint64{"s1": 1, "yard.s1": 2} {
		view.Heard[name] = Member{Presence: &pb.Presence{Kinds: []string{"log", "job"}, Targets: map[string]uint64{"job/lift": place}, Guest: name != "s1"}}
	}
	require.True(t, view.Takes("yard.s1", "log"))
	require.False(t, view.Takes("yard.s1", "job"))
}
