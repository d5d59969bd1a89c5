package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft's random timeout is only the backstop. As soon as a group has no
// leader, its voters campaign in a fixed order, and of two that overlap the
// worse one yields, so that they do not split the vote.
const (
	// failoverTurn is how long each voter leaves to the one before it.
	failoverTurn = 50 * time.Millisecond
	// startTurn is longer, so that the preferred leader wins although servers start unevenly.
	startTurn = 300 * time.Millisecond
	// yieldTime is how long a voter stands back for a better candidate.
	yieldTime = 100 * time.Millisecond
	// The time between two attempts grows from minRetry to maxRetry.
	minRetry = 10 * time.Millisecond
	maxRetry = 500 * time.Millisecond
)

type election struct {
	// lost is the last leader known, and lostTerm its term.
	lost     NodeID
	lostTerm uint64
	// heir is from the last tick with a leader. It counts for one turn without one, since the voters may disagree on it.
	heir NodeID
	// ledSince is when the leader or term last changed, and heardAt when the leader last spoke.
	ledSince, heardAt time.Duration
	campaignAt        time.Duration
	yieldUntil        time.Duration
	// beginning is set while Raft begins a campaign. It then reads the entries that are not applied, only to look for a change of members.
	beginning bool
	// refused says that a voter has turned down this term's candidacy.
	refused bool
	// early is the last pre-vote that came while this replica still had a leader, at earlyAt.
	early   *raftpb.Message
	earlyAt time.Duration
	// relayedAt is when this replica last sent the end of its log to the others.
	relayedAt time.Duration
}

func (g *Group) mayCampaign() bool {
	return !g.restart.recovering && !g.engine.disk.stalled() && g.members.isVoter(g.self) && !g.givenUp()
}

// preference orders the voters. After the preferred leader the order differs
// from group to group, so that a dead server's groups spread out. Far voters come last.
func (g *Group) preference() []NodeID {
	voters := g.members.voters
	if len(voters) < 2 {
		return voters
	}
	turn := 1 + int(g.log.id)%(len(voters)-1)
	order := slices.Concat(voters[:1], voters[turn:], voters[1:turn])
	if heir := g.election.heir; slices.Contains(order, heir) {
		order = append([]NodeID{heir}, except(order, heir)...)
	}
	if far := g.engine.config.Far; far != nil && slices.ContainsFunc(order, far) {
		near := slices.DeleteFunc(slices.Clone(order), far)
		return append(near, except(order, near...)...)
	}
	return order
}

// rank counts the voters that should campaign before this one.
func (g *Group) rank(passedOver ...NodeID) time.Duration {
	var rank time.Duration
	for _, id := range g.preference() {
		if id == g.self {
			break
		}
		if id != g.election.lost && !g.engine.suspect(id) && !slices.Contains(passedOver, id) {
			rank++
		}
	}
	return rank
}

// planFirstElection leaves no turn to a voter that has restarted with a shorter log, since that may not campaign.
func (g *Group) planFirstElection() {
	behind := g.those(g.members.voters, g.restart.answers, func(r *report) bool { return r.recovering && r.end.before(g.log.end()) })
	g.election.campaignAt = g.engine.now + g.rank(behind...)*startTurn
}

// planElection follows a change of leader or term.
func (g *Group) planElection(previous Leadership) {
	e, now := &g.election, g.engine.now
	if previous.Leader != 0 {
		e.lost, e.lostTerm = previous.Leader, previous.Term
	}
	e.ledSince, e.heardAt, e.refused = now, now, false
	if g.leadership.Leader != 0 {
		e.heir = 0
	}
	switch {
	case g.leadership.Leader != 0 || previous.Term == 0:
	case previous.Leader == g.self:
		e.campaignAt = now // its log is the longest
	default:
		e.campaignAt = now + g.rank()*failoverTurn
	}
}

// reassureVoters lets those who would replace this leader notice its end as soon in a lull as under load.
func (g *Group) reassureVoters() {
	for _, id := range g.members.voters {
		if id != g.self {
			g.engine.config.Transport.Reassure(id)
		}
	}
}

func (g *Group) hearLeader(m *raftpb.Message) {
	if m.GetTerm() >= g.log.term {
		g.election.heardAt = g.engine.now
	}
}

func (g *Group) forgetLeader() {
	must(g.raft().ForgetLeader())
	g.handleReady()
}

// checkLeader forgets a leader that is gone, which also frees this replica to vote.
func (g *Group) checkLeader() {
	leader := g.leadership.Leader
	if leader == 0 || leader == g.self {
		return
	}
	// Raft's own clock stands still in a replica that may not campaign.
	timedOut := !g.mayCampaign() && g.engine.now-g.election.heardAt >= electionTimeout
	if timedOut || g.engine.suspect(leader) {
		g.forgetLeader()
		g.answerEarlyVote()
	}
}

// answerEarlyVote spares whoever suspected the leader first the wait for its next attempt.
func (g *Group) answerEarlyVote() {
	e := &g.election
	early := e.early
	if e.early = nil; early != nil && g.engine.now-e.earlyAt <= failoverTurn && g.admit(early) {
		g.step(early)
	}
}

func (g *Group) pollElection(tick bool) {
	g.checkLeader()
	g.reviewHeir(tick)
	if tick && g.leads() && g.givenUp() {
		g.raiseTerm(g.log.term + 1)
		g.handleReady()
	}
	flushingVote := g.role == raft.StateCandidate && len(g.unflushed) > 0
	if tick && (g.leads() || g.mayCampaign() && !flushingVote) {
		g.raft().Tick()
	}
	g.campaignIfDue()
}

func (g *Group) reviewHeir(tick bool) {
	switch e, choose := &g.election, g.engine.config.Heir; {
	case g.leadership.Leader == 0:
		if g.engine.now-e.ledSince >= failoverTurn {
			e.heir = 0
		}
	case tick && choose != nil:
		e.heir = choose(g.log.id)
	}
}

func (g *Group) campaignIfDue() {
	e, now := &g.election, g.engine.now
	if g.leadership.Leader != 0 || now < max(e.campaignAt, e.yieldUntil) || !g.mayCampaign() {
		return
	}
	g.handleReady()
	if g.leadership.Leader == 0 && !g.electionUnderWay() && g.quorumAlive() {
		e.campaignAt = now + min(max((now-e.ledSince)/4, minRetry), maxRetry)
		e.beginning = true
		must(g.raft().Campaign())
		e.beginning = false
	}
}

// electionUnderWay reports whether this term may yet get a leader. That takes
// two flushes, however long they are, so it is left to the backstop.
func (g *Group) electionUnderWay() bool {
	if g.role == raft.StateCandidate {
		return !g.election.refused
	}
	vote := NodeID(g.log.vote)
	return vote != 0 && vote != g.self && g.election.lostTerm != g.log.term && !g.engine.suspect(vote)
}

func (g *Group) quorumAlive() bool {
	return g.members.isQuorum(slices.DeleteFunc(slices.Clone(g.members.voters), g.engine.silent))
}

func (g *Group) onVoteRequest(m *raftpb.Message) {
	g.checkLeader() // the candidate may have noticed a moment before our next poll
	if m.GetType() != raftpb.MsgPreVote || m.GetTerm() <= g.log.term {
		return
	}
	if g.leadership.Leader != 0 {
		g.election.early, g.election.earlyAt = m, g.engine.now
		return
	}
	theirs, ours, order := point{m.GetLogTerm(), m.GetIndex()}, g.log.end(), g.preference()
	switch {
	case theirs.before(ours):
		if g.role == raft.StateFollower {
			g.election.campaignAt = g.engine.now
			g.campaignIfDue()
		}
	case ours.before(theirs) || slices.Index(order, NodeID(m.GetFrom())) < slices.Index(order, g.self):
		g.election.yieldUntil = g.engine.now + yieldTime
	}
}

// onVoteResponse reports whether Raft should see the response.
func (g *Group) onVoteResponse(m *raftpb.Message) bool {
	if m.GetType() == raftpb.MsgPreVoteResp {
		return m.GetReject() || g.engine.now >= g.election.yieldUntil
	}
	if m.GetReject() && m.GetTerm() == g.log.term {
		g.election.refused, g.election.heir = true, 0
		g.election.campaignAt = g.engine.now + (g.rank()+1)*failoverTurn
	}
	return true
}
