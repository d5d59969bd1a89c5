package controller

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const (
	planEvery = 250 * time.Millisecond
	// maxCommands bounds the operators' commands that wait. Senders repeat what is turned down.
	maxCommands = 64
	// leaderPatience outlasts an election or a hand-over, during which a shard seems to have no current copy.
	leaderPatience = 2 * time.Second
)

type command struct {
	*pb.Command
	came time.Duration
	done func(*pb.Result)
}

// Submit takes an encoded command, or reports false. done gets nil if the outcome is unknown.
func (r *Replica) Submit(encoded []byte, done func(*pb.Result)) bool {
	c := new(pb.Command)
	if c.UnmarshalVT(encoded) != nil || c.GetServerState() == nil && c.GetBeginDecision() == nil && !c.GetFinishUpgrade() && c.GetRoomRule() == nil {
		return false
	}
	select {
	case r.commands <- command{c, r.Clock.Uptime(), done}:
		return true
	default:
		return false
	}
}

func (r *Replica) run(ctx context.Context) {
	defer r.Roster.Lead(r.Group, 0)
	tick := time.NewTicker(planEvery)
	defer tick.Stop()
	var sightings sightings
	var loads steadyLoads
	var relaxation placement.Relaxation
	var resumed time.Time
	tokens := tokenKeeper{r, map[string]issue{}}
	var held *command // It waits for shards' leaders, and later commands wait behind it.
	for {
		commands := r.commands
		if held != nil {
			commands = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-r.stirred:
			r.mu.Lock()
			term, elected := r.term, r.elected
			r.mu.Unlock()
			if r.Roster.Lead(r.Group, term); elected && term == 0 {
				r.raft.Notify()
			}
			r.stamp(ctx)
		case c := <-commands:
			if !r.answer(ctx, &sightings, tokens, c) {
				held = &c
			}
		case <-tick.C:
			r.stamp(ctx)
			if held != nil && r.answer(ctx, &sightings, tokens, *held) {
				held = nil
			}
			current, leads := r.current()
			survey := sightings.survey(current, r.Roster.View(), r.Clock.Uptime())
			loads.apply(survey.Leaders, r.Clock.Uptime())
			roomsAreBack := relaxation.IsOver(current, survey, r.Clock.Uptime())
			if !leads {
				continue
			}
			survey.HistoryWait = r.HistoryWait
			if next := followUpgrade(current, r.Roster.View()); next != nil {
				r.propose(ctx, next)
			} else if time.Since(resumed) > resumeEvery && mayResumeFinish(current, r.Roster.View()) {
				r.finishUpgrade(ctx, current)
				resumed = time.Now()
			} else if roomsAreBack {
				r.setRoomRule(ctx, current, &tesselv1.SetRoomRuleRequest{Relaxed: false})
			} else if next := placement.Plan(current, survey); next != nil {
				r.propose(ctx, next)
			} else if next := withVerdicts(current, r.Roster.View()); next != nil {
				r.propose(ctx, next)
			}
		}
	}
}

// stamp has the map say that it outlived this process's start, and that of each server which awaits that. If the
// disks were old copies, that shows the fork to any server that had joined since (pb.Lineage.Forgot).
func (r *Replica) stamp(ctx context.Context) {
	current, leads := r.current()
	if !leads {
		return
	}
	view, next := r.Roster.View(), current.CloneVT()
	var awaited uint64
	for _, server := range next.Servers {
		if member := view.Heard[server.Name]; member.GetAwaitsMap() && server.Boot != member.Link.Boot() {
			server.Boot, awaited = member.Link.Boot(), member.Link.Boot()
		}
	}
	if awaited != 0 {
		next.Outlive(awaited)
	} else if r.Maps.Unused() || current.Lineage.PlannedBy(r.boot()) {
		return
	}
	next.Version++
	r.propose(ctx, next)
}

func (r *Replica) boot() uint64 { return r.Roster.View().Link(r.Roster.Name()).Boot() }

// current returns the map to plan from. The first map is not in the log, and
// nor are those that a forced recovery lost.
func (r *Replica) current() (_ *pb.SiteMap, leads bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.state.Map
	if spread := r.Maps.Map(); spread.GetVersion() > m.GetVersion() {
		m = spread
	}
	// Servers that were abandoned may still be a majority of the group as it was.
	return m, r.term != 0 && multiraft.Forcings(r.state.Index) >= m.Groups[r.Group].Forcings
}

// answer reports false if a command would be refused while a shard may only be between leaders.
func (r *Replica) answer(ctx context.Context, sightings *sightings, tokens tokenKeeper, c command) bool {
	// A command that changes nothing is answered without the log, so the map must be the newest.
	if r.raft.Barrier(ctx) != nil {
		c.done(nil)
		return true
	}
	current, leads := r.current()
	if !leads {
		c.done(nil)
		return true
	}
	now := r.Clock.Uptime()
	if begin := c.GetBeginDecision(); begin != nil {
		c.done(tokens.beginDecision(ctx, current, begin, now))
		return true
	}
	if c.GetFinishUpgrade() {
		c.done(r.finishUpgrade(ctx, current))
		return true
	}
	if rule := c.GetRoomRule(); rule != nil {
		c.done(r.setRoomRule(ctx, current, rule))
		return true
	}
	survey := sightings.survey(current, r.Roster.View(), now)
	result := tokens.setState(ctx, current, survey, c.GetServerState(), now)
	if result.GetRefusal().GetCode() == string(refusal.WrongState) && slices.Contains(survey.Leaders, nil) && now-c.came < leaderPatience {
		return false
	}
	c.done(result)
	return true
}

// sightings remembers since when each server has been heard, or silent.
type sightings map[string]sighting

type sighting struct {
	heard, outgrown bool
	since           time.Duration
	// history is the last that it reported.
	history *pb.HistoryReport
}

func (s *sightings) survey(m *pb.SiteMap, view *membership.View, now time.Duration) placement.Survey {
	survey := placement.Survey{Servers: map[string]placement.Sighting{}, Leaders: make([]*pb.GroupReport, len(m.Groups))}
	survey.LedBy = map[int]string{}
	earlier := *s
	*s = sightings{}
	// Equal disks fill at about the same pace, and one's stand-ins must not fill the rest.
	othersHaveRoom := true
	for _, member := range view.Heard {
		othersHaveRoom = othersHaveRoom && (member.GetDiskFull() || !member.GetDiskHalfFull())
	}
	note := func(name string) {
		member, heard := view.Heard[name]
		outgrown := member.GetDiskOutgrown() && othersHaveRoom
		seen, known := earlier[name]
		if !known || seen.heard != heard || seen.outgrown != outgrown {
			seen.heard, seen.outgrown, seen.since = heard, outgrown, now
		}
		if heard {
			seen.history = member.GetHistory()
		}
		(*s)[name] = seen
		survey.Servers[name] = placement.Sighting{
			Heard: heard, For: now - seen.since, Address: member.GetPeerAddress(), Rack: member.GetRack(), Room: member.GetRoom(), Far: member.GetFar(),
			// A slow server's copy is better than none, so it still takes replicas.
			Unwell:  member.GetDraining() && member.GetStatus().GetSlowness() == "" || member.GetStatus().GetTrouble() != "",
			Drained: member.GetStatus().GetSafeToStop(), History: seen.history, Outgrown: seen.outgrown,
		}
	}
	for _, server := range m.Servers {
		note(server.Name)
	}
	for name, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER {
			note(name)
		}
	}
	for group, place := range m.Groups {
		if report := view.Report(uint32(group)); report.GetForcings() >= place.Forcings {
			survey.Leaders[group], survey.LedBy[group] = report, view.Leaders[group].Link.Name
		}
	}
	return survey
}
