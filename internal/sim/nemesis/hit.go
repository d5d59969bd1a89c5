package nemesis

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// act is how a hit is carried out. strike may go on until its context ends.
type act struct{ strike, lift func(context.Context) error }

func (t *Timeline) play(ctx context.Context, hit scenario.Hit, until record.Time, s *strike) error {
	if s.members = t.own(ctx, hit); size(s.members) == 0 && !t.cutsTractors(hit) {
		return nil
	}
	a := t.actOf(ctx, hit, s.members)
	what := fmt.Sprintf("%s %s", hit.Fault.Verb, strings.Join(t.targets(hit, s), ", "))
	t.Say("%s", what)
	s.at = t.Cluster.Now()
	lasting, cancel := context.WithCancel(ctx)
	defer cancel()
	var ending sync.WaitGroup
	ending.Go(func() {
		t.Cluster.SleepUntil(lasting, until)
		cancel()
	})
	if err := a.strike(lasting); err != nil {
		cancel()
		return err
	}
	if ending.Wait(); ctx.Err() != nil {
		return ctx.Err()
	}
	t.Say("end of %s", what)
	s.lifted = t.Cluster.Now()
	return a.lift(ctx)
}

// own is the part of a hit that is struck from here.
func (t *Timeline) own(ctx context.Context, hit scenario.Hit) scenario.Members {
	members, verb := hit.Members, hit.Fault.Verb
	members.Tractors = t.Share.Only(members.Tractors)
	switch {
	case verb == scenario.Takeover:
		members.Subjects = t.Share.Only(members.Subjects)
	case t.Servers != nil || verb == scenario.Drain && t.Share.First():
		members = t.withHosts(ctx, members)
	default:
		return scenario.Members{Tractors: members.Tractors}
	}
	return members
}

// cutsTractors reports whether a hit is a cut of links to tractors, whose end alone can make it.
func (t *Timeline) cutsTractors(hit scenario.Hit) bool {
	return hit.Fault.From != nil && len(t.Share.Only(hit.Fault.From.Tractors)) > 0
}

func (t *Timeline) actOf(ctx context.Context, hit scenario.Hit, members scenario.Members) act {
	signed := func(apply func(sign int) error) act {
		return act{func(context.Context) error { return apply(1) }, func(context.Context) error { return apply(-1) }}
	}
	switch hit.Fault.Verb {
	case scenario.Dock:
		return t.dock(members.Tractors)
	case scenario.Takeover:
		return t.takeover(members)
	case scenario.Drain:
		return t.drain(members.Servers)
	case scenario.Restart:
		return t.restart(ctx, members)
	case scenario.Cut:
		if t.Servers == nil && t.cutsTractors(hit) {
			members = t.withHosts(ctx, hit.Members)
		}
		links := t.sidesOf(ctx, hit, members).links(t.plan)
		return signed(func(sign int) error { return t.cutter.apply(links, sign) })
	}
	return signed(func(sign int) error { return t.afflict(members, hit.Fault, sign) })
}

// leaveTime is how long the product lets a hand-over hold up a stop.
const leaveTime = time.Minute

// restart lets servers finish their hand-overs, even if that takes longer than the fault.
func (t *Timeline) restart(ctx context.Context, members scenario.Members) act {
	stop := &scenario.Fault{Verb: scenario.Kill, Disk: scenario.DiskSame}
	return act{
		strike: func(context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, leaveTime)
			defer cancel()
			return together(members.Servers, func(server uint32) error {
				t.Servers[server].Leave(ctx)
				return t.afflict(scenario.Members{Servers: []uint32{server}}, stop, 1)
			})
		},
		lift: func(context.Context) error { return t.afflict(members, stop, -1) },
	}
}

func (t *Timeline) sidesOf(ctx context.Context, hit scenario.Hit, struck scenario.Members) sides {
	s := sides{struck: struck, target: hit.Fault.Target, sites: hit.Fault.Names}
	if s.whole = size(hit.Members) == size(hit.Fault.Target); !s.whole {
		s.target = t.withHosts(ctx, s.target)
	} else if len(struck.Servers) > 0 {
		s.target.Servers = struck.Servers
	}
	if hit.Fault.From != nil {
		s.from = new(t.withHosts(ctx, *hit.Fault.From))
	}
	return s
}

func size(m scenario.Members) int {
	n := len(m.Servers) + len(m.Tractors) + len(m.Subjects)
	if m.Outside {
		n++
	}
	return n
}

// machineNames names the servers and the tractors.
func (t *Timeline) machineNames(members scenario.Members) []string {
	names := serverNames(t.plan, members.Servers)
	for _, tractor := range members.Tractors {
		names = append(names, t.plan.TractorName(tractor))
	}
	return names
}

// patientsOf lists, once each, the machines that are struck from here.
func (t *Timeline) patientsOf(members scenario.Members) (patients []*patient) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(t.machineNames(members)))) {
		if p := t.patients[name]; p != nil {
			patients = append(patients, p)
		}
	}
	return patients
}

func (t *Timeline) afflict(members scenario.Members, fault *scenario.Fault, sign int) error {
	return together(t.patientsOf(members), func(p *patient) error { return p.apply(fault, sign) })
}

// together acts on some things at the same moment.
func together[T any](things []T, do func(T) error) error {
	var group errgroup.Group
	for _, thing := range things {
		group.Go(func() error { return do(thing) })
	}
	return group.Wait()
}

// targets names the machines that a hit struck, or else its groups. Many tractors are only counted.
func (t *Timeline) targets(hit scenario.Hit, s *strike) []string {
	names := endpoints(t.plan, s.members)
	switch tractors := hit.Members.Tractors; {
	case len(tractors) == 1 && len(hit.Members.Subjects) == 0:
		return append(names, t.plan.TractorName(tractors[0]))
	case len(names) == 0:
		return hit.Fault.Names
	case len(tractors) > 0:
		return append(names, fmt.Sprintf("%d tractors", len(tractors)))
	}
	return names
}
