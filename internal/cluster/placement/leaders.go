package placement

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	// busySite is the load, in commands a second, below which all shards count alike.
	busySite = 1000
	// leaderMargin keeps noise in the load from moving a leader to and fro.
	leaderMargin = 1.3
	// replicaShare is the work of keeping a replica, over the further work of leading it.
	replicaShare = 0.6
	// A site with at most sparseGroups for each server may move up to longestChain leaders together.
	sparseGroups = 3
	longestChain = 4
)

// weights says how much work leading each group is; an average shard weighs 1.
func (p planner) weights() []float64 {
	shards, total := len(p.Groups)-1, 0.0
	for _, report := range p.survey.Leaders[:shards] {
		total += float64(report.GetLoad())
	}
	weights := make([]float64, len(p.Groups))
	for i := range shards {
		weights[i] = 1
		if total >= busySite {
			weights[i] = 0.25 + 0.75*float64(p.survey.Leaders[i].GetLoad())*float64(shards)/total
		}
	}
	return weights
}

func (p planner) burdens(weights []float64) []float64 {
	burdens := make([]float64, len(p.Servers)+1)
	for i := range p.Servers {
		burdens[i+1] = float64(p.sighting(uint64(i + 1)).Strain)
	}
	for i, group := range p.Groups {
		burdens[group.Leader] += weights[i]
		for _, id := range group.Want {
			burdens[id] += replicaShare * weights[i]
		}
	}
	return burdens
}

// confirmSuccessors names the servers that took the place of one that is silent or has shed its work. Whichever had the
// longest logs may have won them all, and balanceLeaders can pass some on only once the map shows that.
func (p planner) confirmSuccessors() {
	for i, group := range p.Groups {
		planned, successor := p.sighting(group.Leader), p.ID(p.survey.LedBy[i])
		away := planned.Shed || !planned.Heard && planned.For >= succeedAfter
		if away && slices.Contains(group.Want, successor) && p.mayLead(successor) {
			group.Leader = successor
		}
	}
}

// replaceLeaders gives each group a leader that is among its replicas and, if possible, active.
func (p planner) replaceLeaders() {
	weights := p.weights()
	for _, group := range p.Groups {
		burdens, best := p.burdens(weights), uint64(0)
		for _, id := range group.Want {
			if p.mayLead(id) && (best == 0 || burdens[id] < burdens[best]) {
				best = id
			}
		}
		switch kept := slices.Contains(group.Want, group.Leader); {
		case best != 0 && (!kept || p.Server(group.Leader).State != tesselv1.ServerState_ACTIVE || p.Server(group.Leader).Far):
			group.Leader = best
		case !kept:
			group.Leader = group.Want[0]
		}
	}
}

// leaderMove gives a group another leader.
type leaderMove struct {
	group int
	to    uint64
}

// chainSearch looks for moves in which each new leader passes on another of its groups. Where servers
// share few groups, a busy one may reach an idle one only in that way.
type chainSearch struct {
	planner
	weights, burdens []float64
	longest          int
	moves, best      []leaderMove
	bestGain         float64
}

// extend tries each move of a group after those so far, which have lowered the sum of the squares of the burdens by twice gain.
func (s *chainSearch) extend(group int, gain float64) {
	from, weight := s.Groups[group].Leader, s.weights[group]
	for _, to := range s.Groups[group].Want {
		if to == from || !s.mayLead(to) {
			continue
		}
		burdenFrom, burdenTo := s.burdens[from], s.burdens[to]
		total := gain + weight*(burdenFrom-burdenTo-weight)
		s.moves = append(s.moves, leaderMove{group, to})
		if total > s.bestGain {
			s.best, s.bestGain = slices.Clone(s.moves), total
		}
		s.burdens[from], s.burdens[to] = burdenFrom-weight, burdenTo+weight
		for next := 0; next < len(s.Groups) && len(s.moves) < s.longest; next++ {
			moved := func(m leaderMove) bool { return m.group == next }
			if s.Groups[next].Leader == to && s.weights[next] > 0 && !slices.ContainsFunc(s.moves, moved) {
				s.extend(next, total)
			}
		}
		s.burdens[from], s.burdens[to], s.moves = burdenFrom, burdenTo, s.moves[:len(s.moves)-1]
	}
}

// balanceLeaders moves the one leader that evens the servers' work out the most, or else the shortest chain that helps.
func (p planner) balanceLeaders() bool {
	// Without a report a group's load is unknown, and so is the burden of its server.
	if slices.Contains(p.survey.Leaders, nil) {
		return false
	}
	s, longest := chainSearch{planner: p, weights: p.weights()}, 1
	s.burdens = p.burdens(s.weights)
	if len(p.Groups) <= sparseGroups*len(stayingServers(p.SiteMap)) {
		longest = longestChain
	}
	for s.longest = 1; s.longest <= longest && s.best == nil; s.longest++ {
		for i, weight := range s.weights {
			if weight > 0 {
				s.extend(i, -(leaderMargin-1)*weight*weight)
			}
		}
	}
	for _, m := range s.best {
		p.Groups[m.group].Leader = m.to
	}
	return s.best != nil || p.coarse() && p.moving() == 0 && p.recastLeaders(s.weights)
}
