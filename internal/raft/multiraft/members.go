package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const membersVersion = 2

// members is a group's membership. Its lists are never modified in place.
type members struct {
	// index is the entry that made it. Zero means that nothing is known.
	index uint64
	// voters starts with the preferred leader.
	voters, learners []NodeID
	// witnesses are never voters, but may be learners.
	witnesses []NodeID
}

func (m members) isVoter(id NodeID) bool { return slices.Contains(m.voters, id) }

func (m members) has(id NodeID) bool { return m.isVoter(id) || slices.Contains(m.learners, id) }

func (m members) quorum() int { return len(m.voters)/2 + 1 }

// weakerThan reports whether a restart waits for more under this membership: for every server, or for an operator.
func (m members) weakerThan(next members) bool {
	return len(m.witnesses) == 0 && len(next.witnesses) > 0 || len(m.voters) < minVoters
}

func (m members) all() []NodeID { return slices.Concat(m.voters, m.learners) }

func (m members) without(id NodeID) members {
	return members{m.index, except(m.voters, id), except(m.learners, id), m.witnesses}
}

// except returns a new list without some nodes.
func except(nodes []NodeID, unwanted ...NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n NodeID) bool { return slices.Contains(unwanted, n) })
}

// union returns a new, sorted list without repeats.
func union(lists ...[]NodeID) []NodeID {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// proposed lists the memberships in the log that are not known to be committed.
func (g *Group) proposed() []members {
	return slices.DeleteFunc(slices.Clone(g.log.changes), func(m members) bool { return m.index <= g.view.index })
}

// membersKnownTo lists the view, and the later memberships that answers tell
// of. Any of those may be committed without anyone here knowing.
func (g *Group) membersKnownTo(answers ...map[NodeID]*report) []members {
	all := []members{g.view}
	for _, some := range answers {
		for _, answer := range some {
			for _, m := range append([]members{answer.view}, answer.proposed...) {
				if m.index > g.view.index {
					all = append(all, m)
				}
			}
		}
	}
	return all
}

func (g *Group) possibleMembers() []members {
	return g.membersKnownTo(g.restart.answers, g.restart.attested)
}

func (g *Group) possibleVoters() (voters []NodeID) {
	for _, m := range g.possibleMembers() {
		voters = union(voters, m.voters)
	}
	return voters
}

func (m members) appendTo(to []byte) []byte {
	to = appendNumbers(to, membersVersion, m.index)
	return appendNodes(appendNodes(appendNodes(to, m.voters), m.learners), m.witnesses)
}

func (d *decoder) members() members {
	if found := d.number(); found != membersVersion {
		d.fail(fmt.Errorf("consensus: unknown membership version %d", found))
	}
	return members{d.number(), d.nodes(), d.nodes(), d.nodes()}
}

func parseMembers(data []byte) (members, error) {
	d := decoder{rest: data}
	m := d.members()
	return m, d.err
}

// membersIn reads a membership entry. Each holds the whole membership, so a
// replica ends up right whatever it started from.
func membersIn(entry []byte) (members, error) {
	var change raftpb.ConfChangeV2
	if err := proto.Unmarshal(entry, &change); err != nil {
		return members{}, err
	}
	return parseMembers(change.GetContext())
}

func (m members) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, id := range m.voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range m.learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return raftpb.EnsureConfState(state)
}

// stepsTo lists the changes that lead to another membership. New voters come
// first, so that there always is one.
func (m members) stepsTo(next members) []*raftpb.ConfChangeSingle {
	var steps []*raftpb.ConfChangeSingle
	add := func(kind raftpb.ConfChangeType, nodes []NodeID, done func(NodeID) bool) {
		for _, id := range nodes {
			if !done(id) {
				steps = append(steps, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
			}
		}
	}
	add(raftpb.ConfChangeAddNode, next.voters, m.isVoter)
	add(raftpb.ConfChangeAddLearnerNode, next.learners, func(id NodeID) bool { return slices.Contains(m.learners, id) })
	add(raftpb.ConfChangeRemoveNode, m.all(), next.has)
	if len(steps) == 0 && !slices.Equal(m.witnesses, next.witnesses) {
		// Raft knows nothing of witnesses, but needs a step. One with no node does nothing.
		steps = append(steps, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeUpdateNode.Enum()})
	}
	return steps
}
