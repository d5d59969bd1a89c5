package reconciler

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const (
	steerEvery = 100 * time.Millisecond
	// changeTime bounds one change of members. One that is cut short is looked at again.
	changeTime = 5 * time.Second
	// transferEvery spaces the transfers that are only for balance.
	transferEvery = 500 * time.Millisecond
	// A server that returns has to load each subject that it is given. So before it gets the next shard,
	// it has warmUpPerCommand for each command a second in the last, but longestReturn at most for all.
	warmUpPerCommand = time.Millisecond
	longestReturn    = 30 * time.Second
	// stuckAfter is how long a leader may take to apply what is saved.
	stuckAfter = 300 * time.Millisecond
)

// steering is one led group, with all that decides its next change.
type steering struct {
	status multiraft.Status
	place  *pb.Placement
	m      *pb.SiteMap
	view   *membership.View
	group  uint32
}

// steerGroups moves each group that this server leads toward its placement, a step at a time.
func (k *Keeper) steerGroups(ctx context.Context) {
	tick := time.NewTicker(steerEvery)
	defer tick.Stop()
	changing := make([]atomic.Bool, len(k.Roster.View().Leaders))
	appliers := make([]applier, len(changing))
	well := spells{}
	var lastTransfer time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.steerIsDue:
		case <-tick.C:
		}
		m, view, now := k.Maps.Map(), k.Roster.View(), k.Clock.Uptime()
		well.follow(view, now)
		leads := countLeads(view)
		for i, place := range m.GetGroups() {
			group := k.Replicas.Raft(uint32(i))
			if group == nil || view.Leaders[i].Link.Name != k.Roster.Name() || changing[i].Load() {
				continue
			}
			s := steering{group.Status(), place, m, view, uint32(i)}
			stuck := appliers[i].stuck(s.status, now)
			if heir := s.urgentHeir(leads, stuck); heir != 0 {
				leads[m.Server(uint64(heir)).Name]++
				group.Transfer(heir)
			} else if change := s.nextChange(group); change != nil {
				changing[i].Store(true)
				k.tasks.Go(func(ctx context.Context) {
					ctx, cancel := context.WithTimeout(ctx, changeTime)
					defer cancel()
					err := change(ctx)
					if changing[i].Store(false); err != nil {
						k.Log.Debug("changing a shard's members", "shard", i, "error", err)
						return
					}
					// The next change may give the group back a witness, and the status waits for that.
					k.steerIsDue.Ring()
					k.reportIsDue.Ring()
				})
			} else if now-lastTransfer >= transferEvery && well.mayTake(m.Server(place.Leader).Name, turnOf(uint32(i), m, view), now) &&
				!s.far(multiraft.NodeID(place.Leader)) && s.couldLead(multiraft.NodeID(place.Leader)) && !s.lacksHistory(multiraft.NodeID(place.Leader)) {
				group.Transfer(multiraft.NodeID(place.Leader))
				lastTransfer = now
			}
		}
	}
}

// applier follows how a replica keeps up with its log.
type applier struct {
	// owed was the commit index at since.
	owed  uint64
	since time.Duration
}

func (a *applier) stuck(status multiraft.Status, now time.Duration) bool {
	if status.Applied >= a.owed {
		a.owed, a.since = status.Commit, now
	}
	return now-a.since >= stuckAfter
}

// turnOf is how long a shard waits behind the others that go to the same leader. Their present leaders all work out the same.
func turnOf(shard uint32, m *pb.SiteMap, view *membership.View) time.Duration {
	var ahead, all, load time.Duration
	for other, place := range m.Groups[:view.Shards()] {
		if place.Leader != m.Groups[shard].Leader {
			continue
		}
		if all++; uint32(other) < shard {
			ahead, load = ahead+1, load+time.Duration(view.Report(uint32(other)).GetLoad())
		}
	}
	return min(load*warmUpPerCommand, longestReturn*ahead/max(all, 1))
}

// warm reports whether all of a server's replicas have caught up. Until then its disk and cores are busy with that.
func warm(member membership.Member) bool { return member.GetRecovered() && !member.GetBehind() }

// proven reports whether a server can be given several shards at once.
func proven(member membership.Member) bool { return warm(member) && !member.GetOnProbation() }

func countLeads(view *membership.View) map[string]int {
	leads := map[string]int{}
	for _, leader := range view.Leaders[:view.Shards()] {
		leads[leader.Link.Name]++
	}
	return leads
}

func (s steering) member(id multiraft.NodeID) (membership.Member, bool) {
	member, heard := s.view.Heard[s.m.Server(uint64(id)).GetName()]
	return member, heard
}

func (s steering) wanted(id multiraft.NodeID) bool { return slices.Contains(s.place.Want, uint64(id)) }

func (s steering) caughtUp(id multiraft.NodeID) bool {
	return slices.ContainsFunc(s.status.Followers, func(f multiraft.Follower) bool { return f.ID == id && f.CaughtUp })
}

// lacksHistory says that a replica would have to read old entries from the others, or ask them about every claim.
func (s steering) lacksHistory(id multiraft.NodeID) bool {
	member, _ := s.member(id)
	history := member.GetHistory().GetShards()[s.group]
	return history.GetMissing() > 0 || history.GetLacksDigests()
}

func (s steering) couldLead(id multiraft.NodeID) bool {
	member, heard := s.member(id)
	return heard && !member.Draining && s.wanted(id) && slices.Contains(s.status.Voters, id) && s.caughtUp(id)
}

// urgentHeir returns whom to hand leadership to, if the leader is draining or is to be removed next. So does a slow one
// that the site cannot spare, once it is stuck: it answers nobody then, so the others can do no worse.
// That is the server that the map names if it is proven, or else a proven one that leads the fewest shards.
func (s steering) urgentHeir(leads map[string]int, stuck bool) multiraft.NodeID {
	self, _ := s.member(s.status.Leader)
	gone := self.GetDraining() || self.GetLimping() && stuck
	mustGo := gone || !s.wanted(s.status.Leader) && len(s.status.Voters) > len(s.place.Want)
	if !mustGo && !s.makesWay() || controller.KeepsLeading(s.m, s.view, s.group, self.Link.Name) {
		return 0
	}
	planned := multiraft.NodeID(s.place.Leader)
	if member, _ := s.member(planned); s.couldLead(planned) && !s.far(planned) && proven(member) && !s.lacksHistory(planned) {
		return planned
	}
	heirs := slices.DeleteFunc(convert[multiraft.NodeID](s.place.Want), func(id multiraft.NodeID) bool { return !s.couldLead(id) })
	if near := slices.DeleteFunc(slices.Clone(heirs), s.far); len(near) > 0 || !mustGo {
		heirs = near
	}
	if len(heirs) == 0 {
		return 0
	}
	burden := func(id multiraft.NodeID) int {
		member, _ := s.member(id)
		if !proven(member) || s.lacksHistory(id) {
			return math.MaxInt
		}
		return leads[member.Link.Name]
	}
	return slices.MinFunc(heirs, func(a, b multiraft.NodeID) int { return cmp.Compare(burden(a), burden(b)) })
}

// nextChange returns the next change of members, if any is due. A voter goes
// only after another has come, so there are never fewer than three.
func (s steering) nextChange(group *multiraft.Group) func(context.Context) error {
	change := func(f func(context.Context, multiraft.NodeID) error, id multiraft.NodeID) func(context.Context) error {
		return func(ctx context.Context) error { return f(ctx, id) }
	}
	for _, member := range s.view.Heard {
		if member.MapVersion > s.m.Version {
			return nil
		}
	}
	if witnesses := s.witnesses(); !slices.Equal(witnesses, s.status.Witnesses) && !s.removesFirst() {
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
			return func(ctx context.Context) error { return s.promote(ctx, group, id) }
		}
	}
	for _, want := range s.place.Want {
		id := multiraft.NodeID(want)
		member, _ := s.member(id)
		if member.GetMapVersion() >= s.place.Since && !slices.Contains(s.status.Voters, id) && !slices.Contains(s.status.Learners, id) {
			return change(group.AddLearner, id)
		}
	}
	return nil
}

func (s steering) witnesses() []multiraft.NodeID {
	well := func(id uint64) bool {
		member, heard := s.member(multiraft.NodeID(id))
		onlyLeaving := s.m.Server(id).GetState() == tesselv1.ServerState_LEAVING && !member.GetStopping() && member.GetStatus().GetTrouble() == ""
		return heard && (!member.Draining || onlyLeaving) && member.MapVersion > 0
	}
	met := func(witness, id uint64) bool {
		member, _ := s.member(multiraft.NodeID(witness))
		return member.Met(s.m.Server(id).GetName())
	}
	return convert[multiraft.NodeID](placement.Witnesses(s.m, convert[uint64](s.status.Voters), s.place.Want, convert[uint64](s.status.Witnesses), well, met))
}

func convert[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

// spareVoter returns a follower that is not wanted, for choice one that is behind.
func (s steering) spareVoter() (spare multiraft.NodeID) {
	kept := func(id multiraft.NodeID) bool {
		return controller.KeepsVoter(s.m, s.view, convert[uint64](s.status.Voters), convert[uint64](s.status.Witnesses), uint64(id))
	}
	for _, id := range s.status.Voters {
		if id != s.status.Leader && !s.wanted(id) && s.keepsRoomsApart(id) && (spare == 0 || !s.caughtUp(id)) && !kept(id) {
			spare = id
		}
	}
	return spare
}

// reached reports whether the group has become what is wanted, and can no longer forget it.
// The replicas that left are then erased, and their servers may be stopped for good.
func (s steering) reached() bool {
	return s.status.MembersSaved && len(s.status.Learners) == 0 && len(s.status.Voters) == len(s.place.Want) &&
		!slices.ContainsFunc(s.status.Voters, func(id multiraft.NodeID) bool { return !s.wanted(id) })
}
