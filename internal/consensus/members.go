package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const membersVersion = 1

// members is a group's membership. Its lists are never modified in place.
type members struct {
	// index is the entry that made it. Zero means that nothing is known.
	index uint64
	// voters starts with the preferred leader.
	voters, learners []NodeID
}

func (m members) isVoter(id NodeID) bool { return slices.Contains(m.voters, id) }

func (m members) has(id NodeID) bool { return m.isVoter(id) || slices.Contains(m.learners, id) }

func (m members) quorum() int { return len(m.voters)/2 + 1 }

func (m members) all() []NodeID { return slices.Concat(m.voters, m.learners) }

func (m members) without(id NodeID) members {
	return members{m.index, except(m.voters, id), except(m.learners, id)}
}

// except returns a new list without one node.
func except(nodes []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n NodeID) bool { return n == id })
}

// union returns a new, sorted list without repeats.
func union(lists ...[]NodeID) []NodeID {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

func (m members) appendTo(to []byte) []byte {
	return appendNodes(appendNodes(appendNumbers(to, membersVersion, m.index), m.voters), m.learners)
}

func (d *decoder) members() members {
	if found := d.number(); found != membersVersion {
		d.fail(fmt.Errorf("consensus: unknown membership version %d", found))
	}
	return members{d.number(), d.nodes(), d.nodes()}
}

func parseMembers(data []byte) (members, error) {
	d := decoder{rest: data}
	m := d.members()
	return m, d.err
}

// membersIn reads a membership entry. Each holds the whole membership, so a
// replica ends up right whatever it started from.
func membersIn(entry []byte) (members, error) {
	var change pb.ConfChangeV2
	if err := proto.Unmarshal(entry, &change); err != nil {
		return members{}, err
	}
	return parseMembers(change.GetContext())
}

func (m members) confState() *pb.ConfState {
	state := &pb.ConfState{}
	for _, id := range m.voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range m.learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return pb.EnsureConfState(state)
}

// stepsTo lists the changes that lead to another membership. New voters come
// first, so that there always is one.
func (m members) stepsTo(next members) []*pb.ConfChangeSingle {
	var steps []*pb.ConfChangeSingle
	add := func(kind pb.ConfChangeType, nodes []NodeID, done func(NodeID) bool) {
		for _, id := range nodes {
			if !done(id) {
				steps = append(steps, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
			}
		}
	}
	add(pb.ConfChangeAddNode, next.voters, m.isVoter)
	add(pb.ConfChangeAddLearnerNode, next.learners, func(id NodeID) bool { return slices.Contains(m.learners, id) })
	add(pb.ConfChangeRemoveNode, m.all(), next.has)
	return steps
}
