package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	catchUpEvery = 50 * time.Millisecond
	// leaderlessAfter outlasts an election, so that one server's death makes no other unready.
	leaderlessAfter = 2 * time.Second
)

// readiness is what a server's probe needs beside its view.
type readiness struct {
	// caughtUp is set once in a lifetime, so that no later move or failure elsewhere takes it back.
	caughtUp atomic.Bool
	// leaderless says that no shard's leader has been heard for a while.
	leaderless atomic.Bool
}

// ready fails if a caller would be better served by another server, or a rolling update must not go on yet.
// A shard with no leader anywhere is no reason, or one outage would close every door.
func (n *lifetime) ready() error {
	view := n.roster.View()
	switch caughtUp := n.readiness.caughtUp.Load(); {
	case !hearsLeader(view) && (!caughtUp || n.readiness.leaderless.Load()):
		return refusal.New(refusal.Unavailable, "this server hears no shard's leader")
	case !caughtUp:
		return refusal.New(refusal.Unavailable, "this server is catching up")
	case view.Heard[n.cfg.Name].Draining && !n.isNoWorseOff(view): // Last, since a rolling update goes on at these words.
		return refusal.New(refusal.Unavailable, "this server is draining")
	}
	return nil
}

// isNoWorseOff reports whether this server drains only for its disk, and every other that it hears drains too.
func (n *lifetime) isNoWorseOff(view *membership.View) bool {
	self, m := view.Heard[n.cfg.Name], n.maps.Map()
	if self.Stopping || self.GetStatus().GetTrouble() == "" || m.Server(m.ID(n.cfg.Name)).GetState() != tesselv1.ServerState_ACTIVE {
		return false
	}
	return !slices.ContainsFunc(m.Servers, func(s *pb.Server) bool {
		other, heard := view.Heard[s.Name]
		return heard && !other.GetDraining()
	})
}

// stoppable names no server, since it answers without a credential.
func (n *lifetime) stoppable() error {
	if needed := controller.NeededBy(n.maps.Map(), n.roster.View(), n.cfg.Name); needed != nil {
		return refusal.New(refusal.Unavailable, "%d of this server's groups lack a leader, or another of their servers is away or behind; see tessel status", len(needed))
	}
	return nil
}

func hearsLeader(view *membership.View) bool {
	return slices.ContainsFunc(view.Routes.Leaders, func(leader int32) bool { return leader >= 0 })
}

func (n *lifetime) followReadiness(ctx context.Context) {
	for goals, behindAt := map[uint32]uint64{}, time.Now(); ; {
		caughtUp, everywhere := n.hasCaughtUp(n.maps.Map(), n.roster.View(), goals)
		if !caughtUp {
			behindAt = time.Now()
		} else if everywhere || time.Since(behindAt) >= leaderlessAfter { // An emptied replica causes an election.
			break
		}
		if !syncx.Sleep(ctx, catchUpEvery) {
			return
		}
	}
	n.readiness.caughtUp.Store(true)
	var lost <-chan time.Time
	for {
		view, changed := n.roster.Watch()
		if hearsLeader(view) {
			lost = nil
			n.readiness.leaderless.Store(false)
		} else if lost == nil {
			lost = time.After(leaderlessAfter)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-lost:
			n.readiness.leaderless.Store(true)
		}
	}
}

// hasCaughtUp reports whether this server's copy counts in each of its groups that has a leader, and whether all have.
// goals keeps how far each log was saved when the replica first had all of it, since a busy one is never wholly applied.
func (n *lifetime) hasCaughtUp(m *pb.SiteMap, view *membership.View, goals map[uint32]uint64) (all, everywhere bool) {
	self := m.ID(n.cfg.Name)
	// A leader that it has not had the time to hear would pass for none.
	unmet := func(s *pb.Server) bool { return view.Heard[s.Name].Presence == nil && !n.roster.Silent(s.Name) }
	if self == 0 || !hearsLeader(view) || slices.ContainsFunc(m.Servers, unmet) {
		return false, false
	}
	all, everywhere = true, !slices.ContainsFunc(view.Leaders, func(l membership.Leader) bool { return l.Term == 0 })
	for i, place := range m.Groups {
		group := uint32(i)
		report, raft := view.Report(group), n.groups.Raft(group)
		if !slices.Contains(place.Want, self) {
			continue
		}
		if report == nil {
			everywhere = false
			continue
		}
		if raft == nil {
			all = false
			continue
		}
		status := raft.Status()
		if status.Recovering || status.Leader == 0 || !slices.Contains(report.Voters, self) || slices.Contains(report.Behind, self) {
			all = false
			continue
		}
		if goals[group] == 0 {
			goals[group] = status.Commit
		}
		all = all && status.Applied >= goals[group]
	}
	// If nothing is left out, it also waits until it has told the others, so that the status agrees.
	return all && (!everywhere || view.Heard[n.cfg.Name].Recovered), everywhere
}
