// Package placement decides which servers are in a site, and where its replicas
// and leaders belong. It is pure: it turns one site map into the next.
package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	// Copies is how many replicas each group has.
	Copies = 3
	// Format is the version of pb.SiteMap.
	Format = 1
	// Founding is the version of a site's first map.
	Founding = 1
	// MaxServers bounds the servers that a site has ever had.
	MaxServers = 1000

	// RepairAfter is how long a server may be silent before its replicas' live state is
	// rebuilt elsewhere. A restart is quicker than a copy, so it gets its chance first.
	RepairAfter = 30 * time.Second
	// steadyAfter is how long a server must be heard before it is given replicas.
	steadyAfter = 2 * time.Second
	// succeedAfter is how long a server may be silent before the others share out its leading. By then they have got over the failover.
	succeedAfter = 3 * time.Second

	// A site balances a third of its groups at once, from this many to four times as many. Repairs have as much room again.
	minBalancing = 4
)

// Sighting is what the planner knows of one server.
type Sighting struct {
	Heard bool
	// Outgrown says that its disk is too full for its replicas, which get stand-ins as if it were absent.
	Outgrown bool
	// For is how long both of those have been as they are.
	For           time.Duration
	Address, Rack string
	Room          string
	Far           bool
	// Unwell says that it should be given nothing more.
	Unwell  bool
	Drained bool
	History *pb.HistoryReport
}

// gone is false after a brief silence, which may be the fault of one link.
func (s Sighting) gone() bool { return !s.Heard && s.For >= RepairAfter }

// Survey is what the planner knows of the site.
type Survey struct {
	Servers map[string]Sighting
	// Leaders has the report of each group's leader, or nil.
	Leaders []*pb.GroupReport
	// LedBy names the server that leads each group now, if that is known.
	LedBy map[int]string
	// HistoryWait is how long a server may be silent before its history is rebuilt elsewhere.
	HistoryWait time.Duration
}

// Found returns a new site's first map.
func Found(siteID uint64, founders []*pb.Server, groups int) *pb.SiteMap {
	m := &pb.SiteMap{Format: Format, SiteId: siteID, Version: Founding, Servers: founders}
	survey := Survey{Servers: map[string]Sighting{}, Leaders: make([]*pb.GroupReport, groups)}
	for _, server := range founders {
		survey.Servers[server.Name] = Sighting{Heard: true, For: steadyAfter}
	}
	// Runs of three make few distinct sets, so two crashes rarely share a shard.
	for group := range groups {
		p := &pb.Placement{Since: Founding}
		for i := range Copies {
			p.Want = append(p.Want, uint64((group*Copies+i)%len(founders)+1))
		}
		m.Groups, survey.Leaders[group] = append(m.Groups, p), &pb.GroupReport{Reached: Founding}
	}
	p := planner{m, survey}
	for p.balanceReplicas() {
		p.finishMoves()
	}
	p.replaceLeaders()
	for moved := true; moved; {
		moved = p.balanceLeaders()
	}
	return m
}

// Plan returns the next map, or nil if nothing should change.
func Plan(current *pb.SiteMap, survey Survey) *pb.SiteMap {
	return amend(current, func(m *pb.SiteMap) {
		p := planner{m, survey}
		p.followForcings()
		p.admit()
		p.noteRooms()
		p.finishMoves()
		p.finishHistory()
		p.retire()
		for moved := true; moved; {
			moved = p.repair() || p.callOff() || p.mayBalance() && p.balanceReplicas()
		}
		p.chooseWaits()
		p.confirmSuccessors()
		p.replaceLeaders()
		p.balanceLeaders()
	})
}

// amend applies a change to the next version of a map, and returns nil if it made none.
func amend(current *pb.SiteMap, change func(*pb.SiteMap)) *pb.SiteMap {
	next := current.CloneVT()
	next.Version++
	unchanged := next.CloneVT()
	if change(next); proto.Equal(next, unchanged) {
		return nil
	}
	return next
}

// planner changes a map in place.
type planner struct {
	*pb.SiteMap
	survey Survey
}

func (p planner) sighting(id uint64) Sighting { return p.survey.Servers[p.Server(id).Name] }

// lost reports whether a server's replicas must go elsewhere.
func (p planner) lost(id uint64) bool {
	return p.Server(id).State == tesselv1.ServerState_LEAVING || p.sighting(id).gone() || p.sighting(id).Outgrown
}

// welcomes reports whether a server may be given more to do.
func (p planner) welcomes(id uint64) bool {
	seen := p.sighting(id)
	return p.Server(id).State == tesselv1.ServerState_ACTIVE && seen.Heard && seen.For >= steadyAfter && !seen.Unwell && housed(p.SiteMap, id)
}

func (p planner) mayLead(id uint64) bool { return p.welcomes(id) && !p.Server(id).Far }

func (p planner) maxBalancing() int { return min(max(minBalancing, len(p.Groups)/3), 4*minBalancing) }
func (p planner) maxMoving() int    { return 2 * p.maxBalancing() }

func (p planner) moving() (count int) {
	for _, group := range p.Groups {
		if group.Moving() {
			count++
		}
	}
	return count
}

// affords reports whether a group may be given a move. To redirect one adds none,
// and the moves to a server that has died may be all that the budget has room for.
func (p planner) affords() func(*pb.Placement) bool {
	within := p.moving() < p.maxMoving()
	return func(group *pb.Placement) bool { return within || group.Moving() }
}

func (p planner) finishMoves() {
	for i, group := range p.Groups {
		if p.survey.Leaders[i].GetReached() == group.Since {
			group.Leaving = nil
		}
	}
}

func (p planner) keepsAny(id uint64) bool {
	return slices.ContainsFunc(p.Groups, func(group *pb.Placement) bool { return group.HoldsHistory(id) })
}
