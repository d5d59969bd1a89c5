package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	membersVersion = 2
	// jointVersion adds the voter that is leaving. Only such a membership has it, since version 5 of Tessel cannot read it.
	jointVersion = 3
	// sparedVersion comes before either of those, in a membership that has spares. Version 6 of Tessel cannot read it.
	sparedVersion = 4
)

// members is a group's membership. Its lists are never modified in place.
type members struct {
	// index is the entry that made it. Zero means that nothing is known.
	index uint64
	// voters starts with the preferred leader.
	voters, learners []NodeID
	// witnesses are never voters, but may be learners.
	witnesses []NodeID
	// leaving, if set, is being replaced by the last voter. A quorum is then a majority without the one, and without the other.
	leaving NodeID
	// spared says that every leader keeps each position on four servers, whatever its own map says (thin.go).
	spared bool
}

func (m members) isVoter(id NodeID) bool { return slices.Contains(m.voters, id) }

func (m members) has(id NodeID) bool { return m.isVoter(id) || slices.Contains(m.learners, id) }

// onQuorum returns the highest index that a quorum has reached.
func (m members) onQuorum(reached func(NodeID) uint64) uint64 {
	without := func(passedOver NodeID) uint64 {
		indexes := make([]uint64, 0, 8)
		for _, id := range m.voters {
			if id != passedOver {
				indexes = append(indexes, reached(id))
			}
		}
		return reachedBy(len(indexes)/2+1, indexes)
	}
	if m.leaving == 0 {
		return without(0)
	}
	return min(without(m.leaving), without(m.lastVoter()))
}

func (m members) isQuorum(ids []NodeID) bool {
	return m.onQuorum(func(id NodeID) uint64 { return bit(slices.Contains(ids, id)) }) == 1
}

func (m members) lastVoter() NodeID { return m.voters[len(m.voters)-1] }

// weakerThan reports whether a restart waits for more under this membership: for every server, or for an operator.
func (m members) weakerThan(next members) bool {
	return len(m.witnesses) == 0 && len(next.witnesses) > 0 || len(m.voters) < minVoters || next.spared && !m.spared
}

func (m members) all() []NodeID { return slices.Concat(m.voters, m.learners) }

func (m members) without(id NodeID) members {
	if m.isVoter(id) {
		m.leaving = 0
	}
	m.voters, m.learners = except(m.voters, id), except(m.learners, id)
	return m
}

// toward returns the next membership on the way to another. A replica may miss the commit of one change, so each quorum before it must
// meet each after it. The two of a replacement would be a quorum without the voters that stay, so one of those goes only once all are plain voters.
func (m members) toward(wanted members) members {
	if m.leaving != 0 && wanted.leaving == 0 && wanted.isVoter(m.leaving) && wanted.isVoter(m.lastVoter()) {
		m.leaving = 0
		return m
	}
	return wanted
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
	if m.spared {
		to = appendNumbers(to, sparedVersion)
	}
	if m.leaving == 0 {
		to = appendNumbers(to, membersVersion, m.index)
	} else {
		to = appendNumbers(to, jointVersion, uint64(m.leaving), m.index)
	}
	return appendNodes(appendNodes(appendNodes(to, m.voters), m.learners), m.witnesses)
}

func (d *decoder) members() (m members) {
	found := d.number()
	if m.spared = found == sparedVersion; m.spared {
		found = d.number()
	}
	if found == jointVersion {
		m.leaving = NodeID(d.number())
	} else if found != membersVersion {
		d.fail(fmt.Errorf("consensus: unknown membership version %d", found))
	}
	m.index, m.voters, m.learners, m.witnesses = d.number(), d.nodes(), d.nodes(), d.nodes()
	if m.leaving != 0 && (!m.isVoter(m.leaving) || m.leaving == m.lastVoter()) {
		d.fail(errMalformed)
	}
	return m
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
		if id != m.leaving {
			state.Voters = append(state.Voters, uint64(id))
		}
		if m.leaving != 0 && id != m.lastVoter() {
			state.VotersOutgoing = append(state.VotersOutgoing, uint64(id))
		}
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
	if len(steps) == 0 && (m.leaving != next.leaving || m.spared != next.spared || !slices.Equal(m.witnesses, next.witnesses)) {
		// No replica comes or goes, but Raft needs a step. One with no node does nothing.
		steps = append(steps, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeUpdateNode.Enum()})
	}
	return steps
}

// raftChangesTo lists what Raft must apply to reach another membership. Its only way out of a joint one is to drop the voter that is leaving.
func (m members) raftChangesTo(next members) (changes []*raftpb.ConfChangeV2) {
	if m.leaving == next.leaving && slices.Equal(m.voters, next.voters) && slices.Equal(m.learners, next.learners) {
		return nil
	}
	if m.leaving != 0 {
		changes, m = append(changes, new(raftpb.ConfChangeV2)), m.without(m.leaving)
	}
	if next.leaving != 0 {
		before := next.without(next.lastVoter())
		before.learners = union(before.learners, []NodeID{next.lastVoter()})
		joint := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: before.stepsTo(next.without(next.leaving))}
		return append(append(changes, m.raftChangesTo(before)...), joint)
	}
	for _, step := range m.stepsTo(next) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{step}})
	}
	return changes
}
