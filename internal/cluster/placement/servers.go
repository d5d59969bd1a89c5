package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// admit adds the servers that have turned up, and notes new addresses and racks.
func (p planner) admit() {
	for _, name := range slices.Sorted(maps.Keys(p.survey.Servers)) {
		seen := p.survey.Servers[name]
		if !seen.Heard {
			continue
		}
		if p.ID(name) == 0 && len(p.Servers) < MaxServers {
			p.Servers = append(p.Servers, &pb.Server{Name: name, State: tesselv1.ServerState_ACTIVE})
		}
		if server := p.Server(p.ID(name)); server != nil {
			server.Address, server.Rack = seen.Address, seen.Rack
		}
	}
}

// retire completes the removal of servers that have nothing left. One that runs goes after those that
// seem dead, since the site may be left with no witnesses, and a restart would then wait for them.
func (p planner) retire() {
	if p.givesUpSpares() {
		return
	}
	dying := slices.ContainsFunc(p.Servers, func(server *pb.Server) bool {
		seen := p.survey.Servers[server.Name]
		return server.State == tesselv1.ServerState_LEAVING && !seen.Heard && !seen.gone()
	})
	for i, server := range p.Servers {
		id := uint64(i + 1)
		if seen := p.sighting(id); server.State == tesselv1.ServerState_LEAVING && !p.keepsAny(id) && (seen.Drained && !dying || seen.gone()) {
			server.State = tesselv1.ServerState_REMOVED
		}
	}
}

func noServer(name string) *tesselv1.Refusal {
	return refusal.New(refusal.NotFound, "the site has no server %q", name)
}

// BeginDecision issues a server's next token. It returns a nil map if nothing changes.
func BeginDecision(current *pb.SiteMap, q *tesselv1.BeginDecisionRequest) (*pb.SiteMap, *pb.Result) {
	id := current.ID(q.Server)
	if id == 0 {
		return nil, &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: noServer(q.Server)}
	}
	tokens, result := current.Server(id).Tokens.Begin(q.Previous)
	if tokens == nil {
		return nil, result
	}
	return amend(current, func(m *pb.SiteMap) { m.Server(id).Tokens = tokens }), result
}

// SetState carries out an operator's command. It returns a nil map if nothing changes.
func SetState(current *pb.SiteMap, survey Survey, command *pb.SetServerState) (*pb.SiteMap, *tesselv1.Refusal) {
	id := current.ID(command.Server)
	switch from, to := current.Server(id).GetState(), command.State; {
	case id == 0:
		return nil, noServer(command.Server)
	case from == to, from == tesselv1.ServerState_REMOVED && to == tesselv1.ServerState_LEAVING,
		from == tesselv1.ServerState_LEAVING && to == tesselv1.ServerState_DRAINING:
		return nil, nil
	case from == tesselv1.ServerState_REMOVED:
		return nil, refusal.New(refusal.WrongState, "%s was removed for good; join it again under a new name, with an empty data folder", command.Server)
	}
	if blocks := (planner{current, survey}).blockers(id, command.State); len(blocks) > 0 {
		return nil, refusal.New(refusal.WrongState, "%s", strings.Join(blocks, "; "))
	}
	return amend(current, func(m *pb.SiteMap) { m.Server(id).State = command.State }), nil
}

// strandedBy returns a server whose replicas would have nowhere to go if one left: itself, or one that is leaving already.
func (p planner) strandedBy(id uint64, others []uint64) *pb.Server {
	if Confined(p.SiteMap, id, others) {
		return p.Server(id)
	}
	for i, server := range p.Servers {
		if leaver := uint64(i + 1); server.State == tesselv1.ServerState_LEAVING &&
			Confined(p.SiteMap, leaver, others) && !Confined(p.SiteMap, leaver, append([]uint64{id}, others...)) {
			return server
		}
	}
	return nil
}

// blockers says why a server cannot be spared.
func (p planner) blockers(id uint64, to tesselv1.ServerState) (blocks []string) {
	name := p.Server(id).Name
	var others []uint64
	for i, server := range p.Servers {
		if uint64(i+1) != id && server.State == tesselv1.ServerState_ACTIVE && p.survey.Servers[server.Name].Heard {
			others = append(others, uint64(i+1))
		}
	}
	if to == tesselv1.ServerState_DRAINING && len(others) == 0 {
		return []string{"no other active server could run the subjects of " + name}
	}
	if to != tesselv1.ServerState_LEAVING {
		return nil
	}
	if len(others) < Copies {
		blocks = append(blocks, fmt.Sprintf("%d copies need %[1]d other active servers, and there are %d %v", Copies, len(others), p.Names(others)))
	} else if stranded := p.strandedBy(id, others); stranded != nil {
		blocks = append(blocks, fmt.Sprintf("the replicas of %s would have to share a room with others; add a server to the room %s, or allow that with tessel rooms relax", stranded.Name, stranded.Room))
	}
	var leaderless []uint32
	for i, group := range p.Groups {
		if group.Keeps(id) && p.survey.Leaders[i] == nil {
			leaderless = append(leaderless, uint32(i))
		}
	}
	if len(leaderless) > 0 {
		blocks = append(blocks, fmt.Sprintf("there is no leader for %s, so %s may hold the only current copy", ShardList(leaderless), name))
	}
	return blocks
}
