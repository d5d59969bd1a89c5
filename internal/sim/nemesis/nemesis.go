// Package nemesis strikes a plan's faults at their times, and lifts them. A
// machine stays down, frozen or cut off until the last such fault on it ends.
package nemesis

import (
	"context"
	"errors"
	"fmt"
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
