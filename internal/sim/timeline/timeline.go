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

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Config is what faults are struck with.
type Config struct {
	Cluster *reach.Cluster
	// Servers is by number. All are up.
	Servers []Machine
	Network Network
	// Say tells the user what happens, and Warn what did not go as the plan says.
	Say, Warn func(format string, args ...any)
}

// Timeline is the faults of one run.
type Timeline struct {
	Config
	plan      *scenario.Plan
	patients  []*patient
	cutter    *cutter
	operators []*reach.Operator
	drains    []drain
	strikes   []strike
	// made is before any entry was written.
	made record.Time

	mu      sync.Mutex
	drained []record.Drained
	ousted  []record.Ousted
	fenced  map[string]*tally
}

// strike is what became of one scenario.Hit.
type strike struct {
	at, lifted record.Time
	servers    []uint32
}

// New returns a timeline that has not begun. The caller closes it.
func New(cfg Config) (*Timeline, error) {
	plan := cfg.Cluster.Plan
	t := &Timeline{
		Config: cfg, plan: plan, made: cfg.Cluster.Now(), cutter: &cutter{network: cfg.Network, cuts: map[Link]int{}},
		drains: make([]drain, plan.Servers), strikes: make([]strike, len(plan.Hits)), fenced: map[string]*tally{},
	}
	for _, server := range cfg.Servers {
		t.patients = append(t.patients, &patient{machine: server})
	}
	for _, site := range cfg.Cluster.Sites {
		operator, err := site.Operator()
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.operators = append(t.operators, operator)
	}
	return t, nil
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
	var wanted []uint32
	for _, fault := range t.plan.Faults {
		if fault.Disk == scenario.DiskOld {
			if wanted = append(wanted, fault.Target.Servers...); len(fault.Target.Subjects) > 0 {
				wanted = append(wanted, t.plan.Groups["servers"].Servers...)
			}
		}
	}
	if slices.Sort(wanted); len(wanted) == 0 {
		return nil
	}
	all, freeze := t.plan.Groups["servers"].Servers, &scenario.Fault{Verb: scenario.Pause}
	if err := t.afflict(all, freeze, 1); err != nil {
		return err
	}
	err := together(slices.Compact(wanted), func(server uint32) error { return t.Servers[server].KeepDisk() })
	return errors.Join(err, t.afflict(all, freeze, -1))
}

// Run strikes every hit, with time 0 at start, and returns once all are lifted.
func (t *Timeline) Run(ctx context.Context, start record.Time) error {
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
	if hit.Fault.Verb != scenario.Takeover {
		s.servers = t.withHosts(ctx, hit.Members).Servers
	}
	a, ok := t.actOf(ctx, hit, s.servers)
	if !ok {
		return nil
	}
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

// actOf reports false for a hit on tractors alone, which have no machines yet.
func (t *Timeline) actOf(ctx context.Context, hit scenario.Hit, servers []uint32) (act, bool) {
	signed := func(apply func(sign int) error) act {
		return act{func(context.Context) error { return apply(1) }, func(context.Context) error { return apply(-1) }}
	}
	switch hit.Fault.Verb {
	case scenario.Dock:
		return act{}, false
	case scenario.Takeover:
		return t.takeover(hit), true
	case scenario.Drain:
		return t.drain(servers), true
	case scenario.Cut:
		links := t.sidesOf(ctx, hit, servers).links(t.plan)
		return signed(func(sign int) error { return t.cutter.apply(links, sign) }), len(servers) > 0 || hit.Members.Outside
	}
	return signed(func(sign int) error { return t.afflict(servers, hit.Fault, sign) }), len(servers) > 0
}

func (t *Timeline) sidesOf(ctx context.Context, hit scenario.Hit, servers []uint32) sides {
	s := sides{struck: scenario.Members{Servers: servers, Outside: hit.Members.Outside}, sites: hit.Fault.Names}
	s.whole = size(hit.Members) == size(hit.Fault.Target)
	if s.target = s.struck; !s.whole {
		s.target = t.withHosts(ctx, hit.Fault.Target)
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

func (t *Timeline) afflict(servers []uint32, fault *scenario.Fault, sign int) error {
	return together(servers, func(server uint32) error { return t.patients[server].apply(fault, sign) })
}

// together acts on some servers at the same moment.
func together(servers []uint32, do func(server uint32) error) error {
	var group errgroup.Group
	for _, server := range servers {
		group.Go(func() error { return do(server) })
	}
	return group.Wait()
}

// targets names the machines that a hit struck, or else its groups.
func (t *Timeline) targets(hit scenario.Hit, s *strike) []string {
	if len(s.servers) == 0 {
		return hit.Fault.Names
	}
	return endpoints(t.plan, scenario.Members{Servers: s.servers, Outside: hit.Members.Outside})
}
