package multiraft

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// publishedStatus lets any goroutine read the status without waiting for the loop.
type publishedStatus struct {
	status          atomic.Pointer[Status]
	commit, applied atomic.Uint64
	// stale asks the next poll to publish. It belongs to the loop.
	stale bool
}

// Status describes the group. It never waits. Followers, Recovering and
// WaitingFor may be one poll (10 ms) old.
func (g *Group) Status() Status {
	s := *g.published.status.Load()
	s.Voters, s.Learners, s.Witnesses = slices.Clone(s.Voters), slices.Clone(s.Learners), slices.Clone(s.Witnesses)
	s.Followers, s.WaitingFor, s.LostCopies = slices.Clone(s.Followers), slices.Clone(s.WaitingFor), slices.Clone(s.LostCopies)
	s.Applied = max(s.Applied, g.published.applied.Load())
	s.Commit = max(s.Commit, g.published.commit.Load(), s.Applied)
	return s
}

func (g *Group) publish() {
	s := &Status{
		Leader: g.leadership.Leader, Term: max(g.leadership.Term, g.log.term),
		Voters: g.members.voters, Learners: g.members.learners, Witnesses: g.members.witnesses,
		Commit: g.log.commit, Applied: g.applied.index, MembersSaved: g.leads() && g.log.commit > g.leading.membersKnownAt,
		Followers: g.followers(), Recovering: g.restart.recovering || g.refilledAt != 0, WaitingFor: g.waitingFor(), LostCopies: g.lostCopies(),
		AwaitsForce: g.awaitsForce(),
	}
	s.MayRevert = g.leads() && g.log.commit <= g.leading.strengthenedAt
	s.UsesSpares = g.leads() && g.mustUseSpares()
	g.published.status.Store(s)
	g.published.stale = false
}

func (g *Group) followers() []Follower {
	if !g.leads() {
		return nil
	}
	var followers []Follower
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := NodeID(raftID); id != g.self {
			keepsUp := progress.State == tracker.StateReplicate && progress.Match >= g.lastTick.commitBefore
			followers = append(followers, Follower{id, progress.Match, keepsUp && g.live(id) && !g.peer(id).recovering})
		}
	})
	return followers
}

// live reports whether a follower's process is up and its replica is answering.
func (g *Group) live(id NodeID) bool {
	return !g.engine.silent(id) && g.engine.now-g.peer(id).heardAt < electionTimeout
}

// hasLaggard reports whether a replica may have to catch up from the log on this server's disk.
func (g *Group) hasLaggard() bool {
	followers := g.published.status.Load().Followers
	return g.countSilent(g.members.voters) > 0 || slices.ContainsFunc(followers, func(f Follower) bool { return !f.CaughtUp })
}

func (g *Group) caughtUp(id NodeID) bool {
	return slices.ContainsFunc(g.followers(), func(f Follower) bool { return f.ID == id && f.CaughtUp })
}

// caughtUpVoters lists the other voters that are caught up.
func (g *Group) caughtUpVoters() []NodeID {
	return slices.DeleteFunc(slices.Clone(g.members.voters), func(id NodeID) bool { return !g.caughtUp(id) })
}
