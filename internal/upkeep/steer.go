package upkeep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/placement"
	"github.com/tessel-freight/tessel/internal/roster"
)

const (
	steerEvery = 100 * time.Millisecond
	// changeTime bounds one change of members. One that is cut short is looked at again.
	changeTime = 5 * time.Second
	// returnAfter is how long a server must have been well before it gets its
	// shards back, so that one which comes and goes does not keep taking them.
	returnAfter = 10 * time.Second
	// transferEvery spaces the transfers that are only for balance.
	transferEvery = 500 * time.Millisecond
)

// steering is one led group, with all that decides its next change.
type steering struct {
	status consensus.Status
	place  *pb.Placement
	m      *pb.SiteMap
	view   *roster.View
}

// steerGroups moves each group that this server leads toward its placement, a step at a time.
func (k *Keeper) steerGroups(ctx context.Context) {
	tick := time.NewTicker(steerEvery)
	defer tick.Stop()
	changing := make([]atomic.Bool, len(k.Roster.View().Leaders))
	wellSince := map[string]time.Duration{}
	var lastTransfer time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.steerIsDue:
		case <-tick.C:
		}
		m, view, now := k.Maps.Map(), k.Roster.View(), k.Clock.Uptime()
		wellSince = stillWell(wellSince, view, now)
		for i, place := range m.GetGroups() {
			group := k.Replicas.Raft(uint32(i))
			if group == nil || view.Leaders[i].Link.Name != k.Roster.Name() || changing[i].Load() {
				continue
			}
			s := steering{group.Status(), place, m, view}
			if heir := s.urgentHeir(); heir != 0 {
				group.Transfer(heir)
			} else if change := s.nextChange(group); change != nil {
				changing[i].Store(true)
				k.tasks.Go(func(ctx context.Context) {
					defer changing[i].Store(false)
					ctx, cancel := context.WithTimeout(ctx, changeTime)
					defer cancel()
					if err := change(ctx); err != nil {
						k.Log.Debug("changing a shard's members", "shard", i, "error", err)
					}
				})
			} else if since, well := wellSince[m.Server(place.Leader).Name]; well && now-since >= returnAfter &&
				now-lastTransfer >= transferEvery && s.couldLead(consensus.NodeID(place.Leader)) {
				group.Transfer(consensus.NodeID(place.Leader))
				lastTransfer = now
			}
		}
	}
}

func stillWell(earlier map[string]time.Duration, view *roster.View, now time.Duration) map[string]time.Duration {
	well := map[string]time.Duration{}
	for name, member := range view.Heard {
		if since, known := earlier[name]; known && !member.Draining {
			well[name] = max(since, member.Since)
		} else if !member.Draining {
			well[name] = now
		}
	}
	return well
}

func (s steering) member(id consensus.NodeID) (roster.Member, bool) {
	member, heard := s.view.Heard[s.m.Server(uint64(id)).GetName()]
	return member, heard
}

func (s steering) wanted(id consensus.NodeID) bool { return slices.Contains(s.place.Want, uint64(id)) }

func (s steering) caughtUp(id consensus.NodeID) bool {
	return slices.ContainsFunc(s.status.Followers, func(f consensus.Follower) bool { return f.ID == id && f.CaughtUp })
}

func (s steering) couldLead(id consensus.NodeID) bool {
	member, heard := s.member(id)
	return heard && !member.Draining && s.wanted(id) && slices.Contains(s.status.Voters, id) && s.caughtUp(id)
}

// urgentHeir returns whom to hand leadership to, if the leader is draining or is to be removed next.
func (s steering) urgentHeir() consensus.NodeID {
	self, _ := s.member(s.status.Leader)
	if !self.GetDraining() && (s.wanted(s.status.Leader) || len(s.status.Voters) <= len(s.place.Want)) {
		return 0
	}
	for _, id := range slices.Concat([]uint64{s.place.Leader}, s.place.Want) {
		if s.couldLead(consensus.NodeID(id)) {
			return consensus.NodeID(id)
		}
	}
	return 0
}

// nextChange returns the next change of members, if any is due. A voter goes
// only after another has come, so there are never fewer than three.
func (s steering) nextChange(group *consensus.Group) func(context.Context) error {
	change := func(f func(context.Context, consensus.NodeID) error, id consensus.NodeID) func(context.Context) error {
		return func(ctx context.Context) error { return f(ctx, id) }
	}
	for _, member := range s.view.Heard {
		if member.MapVersion > s.m.Version {
			return nil
		}
	}
	if witnesses := s.witnesses(); !slices.Equal(witnesses, s.status.Witnesses) {
		return func(ctx context.Context) error { return group.SetWitnesses(ctx, witnesses) }
	}
	if len(s.status.Voters) > len(s.place.Want) {
		if id := s.spareVoter(); id != 0 {
			return change(group.Remove, id)
		}
		return nil
	}
	for _, id := range s.status.Learners {
		if !s.wanted(id) {
			return change(group.Remove, id)
		}
		if s.caughtUp(id) {
			return change(group.Promote, id)
		}
	}
	for _, want := range s.place.Want {
		id := consensus.NodeID(want)
		member, _ := s.member(id)
		if member.GetMapVersion() >= s.place.Since && !slices.Contains(s.status.Voters, id) && !slices.Contains(s.status.Learners, id) {
			return change(group.AddLearner, id)
		}
	}
	return nil
}

func (s steering) witnesses() []consensus.NodeID {
	well := func(id uint64) bool {
		member, heard := s.member(consensus.NodeID(id))
		return heard && !member.Draining && member.MapVersion > 0
	}
	return convert[consensus.NodeID](placement.Witnesses(s.m, convert[uint64](s.status.Voters), convert[uint64](s.status.Witnesses), well))
}

func convert[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

// spareVoter returns a follower that is not wanted, for choice one that is behind.
func (s steering) spareVoter() (spare consensus.NodeID) {
	for _, id := range s.status.Voters {
		if id != s.status.Leader && !s.wanted(id) && (spare == 0 || !s.caughtUp(id)) {
			spare = id
		}
	}
	return spare
}

// reached reports whether the group has become what is wanted.
func (s steering) reached() bool {
	return len(s.status.Learners) == 0 && len(s.status.Voters) == len(s.place.Want) &&
		!slices.ContainsFunc(s.status.Voters, func(id consensus.NodeID) bool { return !s.wanted(id) })
}
