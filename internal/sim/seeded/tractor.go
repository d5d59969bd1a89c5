package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/tractorhost"
)

// tractor is a machine whose process is a crew of one. It is a runner.Crew.
type tractor struct {
	*machine
	number uint32
	// told rings when start or finish is set.
	told syncx.Bell
	// rightAt is when it last had both a link and the right time, in Unix nanoseconds.
	rightAt atomic.Int64

	// The machine's mutex guards the rest.
	crewConfig tractorhost.Config
	start      record.Time
	finish     bool
}

// addTractors gives a fleet the day's tractors, which write to a record.
func (f *fleet) addTractors(whole *runner.Fleet, evidence *record.Record) {
	whole.Tractors = map[uint32]nemesis.Machine{}
	for number := range uint32(f.plan.Tractors) {
		t := &tractor{number: number, told: syncx.NewBell(), crewConfig: tractorhost.Config{
			Plan: f.plan, Record: evidence, Mortal: true, APIs: whole.APIs, OutsideAddress: outsideAddress, Lease: f.day.Lease, Recall: f.recall(), Asking: f.asking,
		}}
		t.machine = &machine{
			fleet: f, cfg: node.Config{Name: f.plan.TractorName(number)}, site: f.sites[f.plan.SiteOf(number)], installed: true,
			carried: true, luck: newDice(f.day.Seed, forLuck+forTractors+uint64(number)),
			dice: newDice(f.day.Seed, forTractors+1+uint64(number)), disks: map[scenario.Disk]*vfs.MemFS{}, program: t.prepare,
		}
		whole.Tractors[number], whole.Crews = t, append(whole.Crews, t)
	}
}

// prepare is called with the mutex held, and returns the work of a life.
func (t *tractor) prepare(l *life, machine node.Config) func() error {
	cfg := t.crewConfig
	t.crewConfig.Life++
	// An ambush must not hear it: the record would not show a disk that it lost.
	cfg.Seats, cfg.Log = []tractorhost.Seat{{Number: t.number, Env: machine.Env, DataDir: dataDir, LiftTime: t.liftTime()}}, t.log.With("life", cfg.Life+1)
	return func() error {
		running, err := tractorhost.Start(cfg)
		if err != nil {
			return err
		}
		defer running.Close()
		for err == nil {
			if t.obey(l, running) {
				err = running.Finish()
			}
			select {
			case <-l.ctx.Done():
				return nil
			case <-t.told:
			case err = <-running.Failed():
			}
		}
		return err
	}
}

// obey begins the crew's load once time 0 is known, and reports whether the crew should finish.
func (t *tractor) obey(l *life, running *tractorhost.Crew) (finish bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life != l {
		t.told.Ring() // It was for the next life.
		return false
	}
	if l.crew = running; t.start != 0 {
		running.Begin(t.start)
	}
	return t.finish
}

func (t *tractor) Begin(start record.Time) error {
	defer t.told.Ring()
	return t.locked(func() { t.start = start })
}

func (t *tractor) Finish() error {
	defer t.told.Ring()
	return t.locked(func() { t.finish = true })
}

func (t *tractor) Standing() tractorhost.Standing {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life == nil || t.life.crew == nil {
		return tractorhost.Standing{Busy: t.cfg.Name + " is down"}
	}
	return t.life.crew.Standing()
}

// demandSynced fails unless every tractor is online, holds its subject and has its verdicts.
func demandSynced(ctx context.Context, cluster *reach.Cluster, crews runner.Crews) error {
	for number, c := range crews {
		if busy := c.Standing().Busy; busy != "" {
			d, err := cluster.Home(uint32(number)).Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: cluster.IDs[number]})
			return errors.Join(err, fmt.Errorf("the tractors did not recover: %s; epoch %d is held by %q and pinned to %q, and the site knows %v",
				busy, d.GetEpoch(), d.GetHolder().GetName(), d.GetPinnedTo(), d.GetTractor()))
		}
	}
	return nil
}

// excusedOnBoard reports whether an on-board step was rejected, or its caller may have been killed.
func excusedOnBoard(plan *scenario.Plan, start record.Time, step record.Sent, answers []record.Answer) bool {
	return step.Onboard && (slices.ContainsFunc(answers, func(a record.Answer) bool { return a.Status == record.Rejected }) ||
		slices.ContainsFunc(plan.Hits, func(hit scenario.Hit) bool {
			return hit.Fault.Verb == scenario.Kill && start.Add(hit.At) >= step.Meant && slices.Contains(hit.Members.Tractors, step.Step.Subject)
		}))
}
