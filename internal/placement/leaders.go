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
	for i, group := range p.Groups {
		burdens[group.Leader] += weights[i]
		for _, id := range group.Want {
			burdens[id] += replicaShare * weights[i]
		}
	}
	return burdens
}

// replaceLeaders gives each group a leader that is among its replicas and, if possible, active.
func (p planner) replaceLeaders() {
	weights := p.weights()
	for _, group := range p.Groups {
		burdens, best := p.burdens(weights), uint64(0)
		for _, id := range group.Want {
			if p.welcomes(id) && (best == 0 || burdens[id] < burdens[best]) {
				best = id
			}
		}
		switch kept := slices.Contains(group.Want, group.Leader); {
		case best != 0 && (!kept || p.Server(group.Leader).State != tesselv1.ServerState_ACTIVE):
			group.Leader = best
		case !kept:
			group.Leader = group.Want[0]
		}
	}
}

// balanceLeaders moves the one leader that evens the servers' work out the most.
func (p planner) balanceLeaders() bool {
	weights := p.weights()
	burdens := p.burdens(weights)
	var best struct {
		group int
		to    uint64
		gain  float64
	}
	for i, group := range p.Groups {
		// Without a report the group's load is unknown, and so is the burden of its server.
		if p.survey.Leaders[i] == nil {
			return false
		}
		for _, to := range group.Want {
			gain := weights[i] * (burdens[group.Leader] - burdens[to] - leaderMargin*weights[i])
			if gain > best.gain && p.welcomes(to) {
				best.group, best.to, best.gain = i, to, gain
			}
		}
	}
	if best.to != 0 {
		p.Groups[best.group].Leader = best.to
	}
	return best.to != 0
}
