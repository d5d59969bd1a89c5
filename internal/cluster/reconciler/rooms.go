package reconciler

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// A replica that moves within its room makes two of four voters there. So it is promoted in its predecessor's place, which leaves the other two a quorum.
// An earlier format has no such membership. So whatever can be is done before the promotion, and the removal comes straight after.

func (s steering) far(id multiraft.NodeID) bool { return s.m.Server(uint64(id)).GetFar() }

// makesWay reports whether the leader should go to a near server: it is far, or its successor is about to be promoted.
func (s steering) makesWay() bool {
	return s.far(s.status.Leader) || s.m.HasRooms() && !s.wanted(s.status.Leader) && slices.ContainsFunc(s.status.Learners, s.caughtUp)
}

// promote first makes sure that no room has just gone. The other two would save the promotion, and then be too few.
// It asks no far voter, whose answer would leave the others' stale.
func (s steering) promote(ctx context.Context, group *multiraft.Group, learner multiraft.NodeID) error {
	if s.m.HasRooms() {
		voters := slices.DeleteFunc(slices.Clone(s.status.Voters), func(id multiraft.NodeID) bool { return s.far(id) || !s.caughtUp(id) })
		if err := group.Muster(ctx, append(voters, learner)); err != nil {
			return err
		}
	}
	return group.PromoteInPlaceOf(ctx, learner, s.predecessor(learner))
}

// predecessor returns the unwanted voter in a learner's room, or zero.
func (s steering) predecessor(learner multiraft.NodeID) multiraft.NodeID {
	if len(s.status.Voters) < placement.Copies {
		return 0
	}
	for _, id := range s.status.Voters {
		if !s.wanted(id) && placement.RoomClashes(s.m, []uint64{uint64(id), uint64(learner)}) > 0 {
			return id
		}
	}
	return 0
}

// removesFirst reports whether a fourth voter goes before the witnesses are seen to. With a server away, the removal may need a new witness.
func (s steering) removesFirst() bool {
	away := func(id multiraft.NodeID) bool {
		_, heard := s.member(id)
		return !heard
	}
	return s.m.HasRooms() && len(s.status.Voters) > len(s.place.Want) && s.spareVoter() != 0 &&
		!slices.ContainsFunc(slices.Concat(s.status.Voters, s.status.Witnesses), away)
}

// keepsRoomsApart reports whether no other unwanted voter's removal would leave the rest in more rooms.
func (s steering) keepsRoomsApart(removed multiraft.NodeID) bool {
	clashesWithout := func(gone multiraft.NodeID) int {
		return placement.RoomClashes(s.m, slices.DeleteFunc(convert[uint64](s.status.Voters), func(id uint64) bool { return id == uint64(gone) }))
	}
	return !slices.ContainsFunc(s.status.Voters, func(other multiraft.NodeID) bool {
		return !s.wanted(other) && clashesWithout(other) < clashesWithout(removed)
	})
}
