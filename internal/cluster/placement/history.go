package placement

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A replica moves in two parts. Its live state goes at once, and the group then has three voters again.
// Its sealed history follows, and until that has arrived the server that had it is a former holder.
// If that server was only absent, its stand-in first waits, and gives the replica back when it returns.

// HistoryWait is the default for how long a server may be silent before its history is rebuilt elsewhere.
const HistoryWait = 15 * time.Minute

// replace gives one server's replica to another.
func (p planner) replace(group *pb.Placement, from, to uint64) {
	group.Want[slices.Index(group.Want, from)] = to
	group.Leaving = append(slices.DeleteFunc(group.Leaving, func(id uint64) bool { return id == to }), from)
	group.Since = p.Version
	if group == p.Groups[len(p.Groups)-1] || p.Version == Founding {
		return // There is no history.
	}
	group.Formers = slices.DeleteFunc(group.Formers, func(f *pb.Former) bool { return f.Server == to })
	standIn := uint64(0)
	if !p.sighting(from).Heard || p.sighting(from).Outgrown {
		standIn = to
	}
	for _, former := range group.Formers {
		if former.StandIn == from {
			former.StandIn, standIn = standIn, 0
		}
	}
	group.Formers = append(group.Formers, &pb.Former{Server: from, StandIn: standIn, Held: p.history(from, slices.Index(p.Groups, group)).GetHeld()})
}

// callOff gives one replica back to a server that has returned, and so still has most of its history.
func (p planner) callOff() bool {
	affords := p.affords()
	for i, group := range p.Groups {
		for _, former := range group.Formers {
			if former.StandIn != 0 && p.survey.Leaders[i] != nil && p.returned(former.Server) && affords(group) && mayMove(p.SiteMap, group, former.StandIn, former.Server) {
				p.replace(group, former.StandIn, former.Server)
				return true
			}
		}
	}
	return false
}

// returned is also true of a server that was drained for its reboot.
func (p planner) returned(id uint64) bool {
	seen := p.sighting(id)
	return p.welcomes(id) || p.Server(id).State == tesselv1.ServerState_DRAINING && seen.Heard && !seen.Outgrown && seen.For >= steadyAfter
}

func (p planner) history(id uint64, group int) *pb.ShardHistory {
	return p.sighting(id).History.GetShards()[uint32(group)]
}

// settled reports whether a group is what is wanted, and each of its replicas lacks nothing.
func (p planner) settled(i int) bool {
	group := p.Groups[i]
	lacks := func(id uint64) bool {
		return !p.sighting(id).Heard || p.history(id, i).GetSince() != group.Since || p.history(id, i).Missing > p.history(id, i).Lost
	}
	return !group.Moving() && (len(group.Formers) == 0 || p.survey.Leaders[i].GetCopies() >= Copies && !slices.ContainsFunc(group.Want, lacks))
}

// expected reports whether a former holder may still come back for its replica.
func (p planner) expected(former *pb.Former) bool {
	return former.StandIn != 0 && p.Server(former.Server).State < tesselv1.ServerState_LEAVING && p.sighting(former.Server).For < p.survey.HistoryWait
}

func (p planner) finishHistory() {
	for i, group := range p.Groups {
		if p.settled(i) {
			group.Formers = slices.DeleteFunc(group.Formers, func(f *pb.Former) bool { return !p.expected(f) })
		}
	}
}

// chooseWaits has a stand-in wait only while both other replicas are heard and whole, and no removal waits for the shard's history.
func (p planner) chooseWaits() {
	leaves := func(f *pb.Former) bool { return p.Server(f.Server).State == tesselv1.ServerState_LEAVING }
	for i, group := range p.Groups {
		if group.Waits = 0; slices.ContainsFunc(group.Formers, leaves) {
			continue
		}
		for _, former := range group.Formers {
			unsound := func(id uint64) bool {
				return id != former.StandIn && (!p.sighting(id).Heard || p.history(id, i).GetMissing() > 0)
			}
			if p.expected(former) && !slices.ContainsFunc(group.Want, unsound) {
				group.Waits = former.StandIn
			}
		}
	}
}

// mayBalance counts the history that is still on its way. It is false while some waits for a server, whose return would undo the balance.
func (p planner) mayBalance() bool {
	unsettled := 0
	for i, group := range p.Groups {
		if p.settled(i) {
			continue
		}
		if unsettled++; slices.ContainsFunc(group.Formers, p.expected) {
			return false
		}
	}
	return unsettled < p.maxBalancing()
}
