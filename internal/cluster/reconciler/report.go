package reconciler

import (
	"context"
	"maps"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const (
	reportEvery = 200 * time.Millisecond
	// reportAfterElection gives both followers the time to answer a new leader.
	reportAfterElection = 20 * time.Millisecond
	// countEvery is longer, because each change of a report is news to the whole site.
	countEvery = 2 * time.Second
)

// counts are the figures that change all the time.
type counts struct {
	at       time.Duration
	commands map[uint32]uint64
	load     map[uint32]uint32
	// committed has each replica's commit index, and behind says that one had not applied up to its last.
	committed map[uint32]uint64
	behind    bool

	handedOver, fencedWrites uint64
	stalled                  *tesselv1.Stalled
}

// report keeps what this process says of itself up to date.
func (k *Keeper) report(ctx context.Context) {
	tick := time.NewTicker(reportEvery)
	defer tick.Stop()
	var counted counts
	for {
		m, changed := k.Maps.Watch()
		if now := k.Clock.Uptime(); counted.commands == nil || now-counted.at >= countEvery {
			counted = k.count(counted, m, now)
		}
		k.announce(m, counted)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-k.reportIsDue:
		case <-tick.C:
		}
	}
}

// reportElections has a new leader count its copies soon, since status waits for that.
func (k *Keeper) reportElections(ctx context.Context) {
	var known map[uint32]uint64
	for {
		view, changed := k.Roster.Watch()
		if leads := view.Heard[k.Roster.Name()].Leads; !maps.Equal(leads, known) {
			known = leads
			syncx.Sleep(ctx, reportAfterElection)
			k.reportIsDue.Ring()
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (k *Keeper) count(last counts, m *pb.SiteMap, now time.Duration) counts {
	next := counts{
		at: now, commands: map[uint32]uint64{}, load: map[uint32]uint32{}, committed: map[uint32]uint64{},
		handedOver: k.handedOver.Load(), fencedWrites: k.Host.Stats().FencedWrites,
	}
	if k.Replicas != nil {
		next.stalled = k.Replicas.Stalled()
	}
	next.stalled = next.stalled.Plus(k.Host.Stalled())
	for i := range m.GetGroups() {
		if k.Replicas == nil {
			break
		}
		if group, raft := uint32(i), k.Replicas.Raft(uint32(i)); raft != nil {
			status := raft.Status()
			next.committed[group], next.behind = status.Commit, next.behind || status.Applied < last.committed[group]
			commands := k.Replicas.Commands(group)
			next.commands[group] = commands
			if earlier, known := last.commands[group]; known && commands >= earlier {
				rate := float64(commands-earlier) / (now - last.at).Seconds()
				next.load[group] = uint32(0.75*float64(last.load[group]) + 0.25*rate)
			}
		}
	}
	return next
}

func (k *Keeper) announce(m *pb.SiteMap, counted counts) {
	status := &tesselv1.HostStatus{HandedOver: counted.handedOver, FencedWrites: counted.fencedWrites, Stalled: counted.stalled, Breakers: k.Host.Breakers()}
	status.StrayReport = k.lastStrayReport()
	groups := map[uint32]*pb.GroupReport{}
	stopping := k.leaving.Load()
	draining, self := stopping || k.HomeDrains != nil && k.HomeDrains(), m.ID(k.Roster.Name())
	recovered, slow := self != 0, k.slowness()
	if k.Replicas != nil {
		status.Trouble, status.Slowness = k.Replicas.Trouble(), slow.Reason
		state := m.Server(self).GetState()
		draining = draining || status.Trouble != "" || status.Slowness != "" || state > tesselv1.ServerState_ACTIVE
		for i, place := range m.GetGroups() {
			if group := k.Replicas.Raft(uint32(i)); group != nil {
				s := steering{status: group.Status(), place: place}
				recovered = recovered && !s.status.Recovering
				if report := s.report(multiraft.NodeID(self), counted.load[uint32(i)]); report != nil {
					groups[uint32(i)] = report
				}
			} else if place.Keeps(self) {
				recovered = false
			}
		}
		recovered = recovered && k.Replicas.ConfirmRecovery()
	}
	if draining && !k.Roster.View().Heard[k.Roster.Name()].Draining {
		k.drains.Add(1)
		defer k.steerIsDue.Ring() // Once the view shows it.
		defer k.drainBegun.Ring()
	}
	visiting := draining && k.Visiting != nil && k.Visiting()
	k.Roster.Announce(func(p *pb.Presence) {
		if found := k.emptied.Load(); draining && found != nil && found.drain == k.drains.Load() {
			status.Drained = found.subjects == 0
			status.SafeToStop = status.Drained && found.releases == 0 && k.yielded.Load() == 0 && len(p.Leads) == 0 && !visiting
		}
		p.Limping, p.OnProbation, p.Stopping = slow.Limping, slow.OnProbation, stopping
		p.Draining, p.Recovered, p.Behind, p.Status, p.Groups = draining, recovered, counted.behind, status, groups
	})
}

func (s steering) report(self multiraft.NodeID, load uint32) *pb.GroupReport {
	report := &pb.GroupReport{WaitingFor: convert[uint64](s.status.WaitingFor), LostCopies: convert[uint64](s.status.LostCopies)}
	report.Forcings, report.AwaitsAbandon = multiraft.Forcings(s.status.Applied), s.status.AwaitsForce
	if s.status.Leader != self {
		if report.WaitingFor == nil && report.LostCopies == nil && report.Forcings == 0 {
			return nil
		}
		return report
	}
	report.Load, report.Voters, report.Witnesses = load, convert[uint64](s.status.Voters), convert[uint64](s.status.Witnesses)
	report.MayRevert, report.UsesSpares = s.status.MayRevert, s.status.UsesSpares
	if s.reached() {
		report.Reached = s.place.Since
	}
	for _, id := range s.status.Voters {
		if id == self || s.caughtUp(id) {
			report.Copies++
		} else {
			report.Behind = append(report.Behind, uint64(id))
		}
	}
	return report
}
