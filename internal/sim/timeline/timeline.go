// Package timeline strikes a plan's faults at their times, and lifts them. A
// machine stays down, frozen or cut off until the last such fault on it ends.
package timeline

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Config is what faults are struck with.
type Config struct {
	Cluster *reach.Cluster
	// Servers and Tractors are by number, and up. With no Servers, the cluster is
	// someone else's, who makes the faults on its machines.
	Servers  []Server
	Tractors map[uint32]Machine
	// Share is the subjects and tractors that are struck from here. The first share also drains.
	Share   load.Share
	Network Network
	// Say tells the user what happens, and Warn what did not go as the plan says.
	Say, Warn func(format string, args ...any)
}

// Timeline is the faults of one run.
type Timeline struct {
	Config
	plan *scenario.Plan
	// patients is by name.
	patients map[string]*patient
	// aways counts, for each tractor, the docks and takeovers that keep its subject from it.
	aways     []atomic.Int32
	cutter    *cutter
	operators []*reach.Operator
	drains    []drain
	strikes   []strike
	// made is before any entry was written.
	made record.Time
	// end is that of the timeline, once Run has begun.
	end record.Time

	mu      sync.Mutex
	drained []record.Drained
	ousted  []record.Ousted
	fenced  map[string]*tally
}

// strike is what became of one scenario.Hit.
type strike struct {
	at, lifted record.Time
	// members is what it struck from here, with the servers that ran its subjects.
	members scenario.Members
}

// New returns a timeline that has not begun. The caller closes it.
func New(cfg Config) *Timeline {
	plan := cfg.Cluster.Plan
	t := &Timeline{
		Config: cfg, plan: plan, made: cfg.Cluster.Now(), cutter: &cutter{network: cfg.Network, cuts: map[Link]int{}},
		drains: make([]drain, plan.Servers), strikes: make([]strike, len(plan.Hits)), fenced: map[string]*tally{},
		patients: map[string]*patient{}, aways: make([]atomic.Int32, plan.Tractors),
	}
	for number, server := range cfg.Servers {
		t.patients[plan.ServerName(uint32(number))] = &patient{machine: server}
	}
	for number, tractor := range cfg.Tractors {
		t.patients[plan.TractorName(number)] = &patient{machine: tractor}
	}
	for _, site := range cfg.Cluster.Sites {
		t.operators = append(t.operators, site.Operator())
	}
	return t
}

// Close ends the operators' connections.
func (t *Timeline) Close() (err error) {
	for _, operator := range t.operators {
		err = errors.Join(err, operator.Close())
	}
	return err
}

// KeepDisks saves the disks that a fault may bring back. All servers are
// frozen meanwhile, so that none takes another's silence for a failure.
func (t *Timeline) KeepDisks() error {
	var wanted, frozen scenario.Members
	for _, fault := range t.plan.Faults {
		if fault.Disk == scenario.DiskOld {
			wanted.Tractors = append(wanted.Tractors, fault.Target.Tractors...)
			if wanted.Servers = append(wanted.Servers, fault.Target.Servers...); len(fault.Target.Subjects) > 0 {
				wanted.Servers = append(wanted.Servers, t.plan.Groups["servers"].Servers...)
			}
		}
	}
	if frozen.Tractors = wanted.Tractors; len(wanted.Servers) > 0 {
		frozen.Servers = t.plan.Groups["servers"].Servers
	}
	freeze := &scenario.Fault{Verb: scenario.Pause}
	if err := t.afflict(frozen, freeze, 1); err != nil {
		return err
	}
	err := together(t.patientsOf(wanted), func(p *patient) error { return p.machine.KeepDisk() })
	return errors.Join(err, t.afflict(frozen, freeze, -1))
}

// Run strikes every hit, with time 0 at start, and returns once all are lifted.
func (t *Timeline) Run(ctx context.Context, start record.Time) error {
	t.end = start.Add(t.plan.Duration)
	hits, ctx := errgroup.WithContext(ctx)
	for i, hit := range t.plan.Hits {
		if !t.Cluster.SleepUntil(ctx, start.Add(hit.At)) {
			break
		}
		hits.Go(func() error {
			if err := t.play(ctx, hit, start.Add(hit.Until), &t.strikes[i]); err != nil {
				return fmt.Errorf("the %s of line %d: %w", hit.Fault.Verb, hit.Fault.Line, err)
			}
			return nil
		})
	}
	return hits.Wait()
}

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
	case scenario.Cut:
		if t.Servers == nil && t.cutsTractors(hit) {
			members = t.withHosts(ctx, hit.Members)
		}
		links := t.sidesOf(ctx, hit, members).links(t.plan)
		return signed(func(sign int) error { return t.cutter.apply(links, sign) })
	}
	return signed(func(sign int) error { return t.afflict(members, hit.Fault, sign) })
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
