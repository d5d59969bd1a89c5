// Package runner takes a scenario through its phases: set-up, the timeline,
// settling and the audit. It leaves a record for package checker. The fleet may
// be processes, or machines in memory inside a testing/synctest bubble.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Outcome is what a run shows beside its record.
type Outcome struct {
	// Warnings tell of anything that did not go as the scenario says, or that did not finish.
	Warnings []string `json:"warnings,omitempty"`
	// FencedWrites counts the refused writes of stale incarnations. It is nil if no site said.
	FencedWrites *uint64 `json:"fenced_writes,omitempty"`
}

// Run runs a job on a fleet, and kills its machines at the end. An error means
// that the run could not be made; a cluster that only fails to finish its work
// gives warnings, and a record that shows it.
func Run(ctx context.Context, job *Job, fleet Fleet) (outcome Outcome, err error) {
	system, err := outside.Start(fleet.Outside, fleet.OutsideAddress, job.Record)
	if err != nil {
		return outcome, err
	}
	defer func() { err = errors.Join(err, system.Close()) }()
	r := &run{Job: job, fleet: fleet, share: load.Whole, outside: system}
	if r.cluster, err = reach.Connect(job.Plan, fleet.Callers, fleet.APIs, fleet.Credential); err != nil {
		return outcome, err
	}
	defer r.cluster.Close()
	for _, site := range r.cluster.Sites {
		site.Intercept, site.Recall, site.Asking = fleet.Intercept, fleet.Recall, fleet.Asking
	}
	system.ReportBy(outside.Reporting{MayForget: job.Plan.CanAsk, Stops: job.Plan.Stops, API: func(subject uint32) tesselv1.SubjectsClient {
		return r.cluster.Sites[job.Plan.SiteOf(subject)].Client.API()
	}})
	if err := r.supervise(ctx, r.phases); err != nil {
		return outcome, err
	}
	return Outcome{Warnings: job.Warnings(), FencedWrites: r.fenced}, nil
}

// supervise does some work unless a machine ends by itself, and then kills the machines.
func (r *run) supervise(ctx context.Context, work func(context.Context) error) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	fleet := r.fleet
	r.faults = nemesis.New(nemesis.Config{
		Cluster: r.cluster, Servers: fleet.Servers, Tractors: fleet.Tractors, Share: r.share, Network: fleet.Network, Say: r.say, Warn: r.warn,
	})
	defer r.faults.Close()
	defer fleet.kill()
	watch := syncx.NewGroup()
	defer watch.Stop()
	watch.Go(func(ctx context.Context) { abort(fleet.awaitFailure(ctx)) })
	err := work(ctx)
	return cmp.Or(context.Cause(ctx), fleet.failure(), err)
}

type run struct {
	*Job
	fleet   Fleet
	share   load.Share
	cluster *reach.Cluster
	faults  *nemesis.Timeline
	outside *outside.System

	start   record.Time
	usage   []record.Usage
	machine []record.MachineUse
	fenced  *uint64
}

func (r *run) phases(ctx context.Context) error {
	if err := r.prepare(ctx); err != nil {
		return fmt.Errorf("set-up: %w", err)
	}
	if err := r.play(ctx); err != nil {
		return err
	}
	hosts, err := r.Audit(ctx, r.cluster)
	if err != nil {
		r.warn("the audit failed: %v", err)
	}
	if r.fleet.Inspect != nil {
		r.fleet.Inspect(ctx, r.cluster)
	}
	part, err := r.Record.Create("fleet", record.Live)
	if err != nil {
		return err
	}
	r.faults.Write(part, hosts)
	nemesis.WritePlacements(part, r.Plan, r.start, hosts)
	for _, used := range r.usage {
		part.Write(&used)
	}
	for _, used := range r.machine {
		part.Write(&used)
	}
	return part.Close()
}

func (r *run) prepare(ctx context.Context) error {
	r.say("starting %d servers", len(r.fleet.Servers))
	for _, server := range r.fleet.Servers {
		if err := server.Start(scenario.DiskSame); err != nil {
			return err
		}
	}
	subjects := slices.Concat(r.Plan.Groups["tractors"].Tractors, r.Plan.Groups["subjects"].Subjects)
	histories := load.Config{Cluster: r.cluster, Record: r.Record, Share: load.Whole}
	if err := r.setUp(ctx, r.cluster, r.fleet.Crews, subjects, histories.GiveHistories); err != nil {
		return err
	}
	return r.keepDisks(ctx)
}

func (r *run) keepDisks(ctx context.Context) error {
	if err := r.faults.KeepDisks(); err != nil {
		return err
	}
	return errors.Join(awaitReady(ctx, r.cluster), r.fleet.Crews.awaitIdle(ctx))
}

// play runs the timeline, and settles.
func (r *run) play(ctx context.Context) error {
	traffic, err := load.Prepare(load.Config{Cluster: r.cluster, Record: r.Record, Share: load.Whole})
	if err != nil {
		return err
	}
	defer traffic.Close()
	r.start = r.cluster.Now().Add(Lead + time.Duration(len(r.fleet.Crews))*time.Millisecond)
	if err := r.SaveManifest(r.start, 0); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	beside := syncx.NewGroup()
	defer beside.Stop()
	beside.Go(func(ctx context.Context) {
		for syncx.Sleep(ctx, time.Second) {
			r.faults.CountFencedWrites(ctx)
		}
	})
	lifted, measured := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(lifted)
		if err := r.faults.Run(ctx, r.start); err != nil {
			abort(err)
		}
	}()
	go func() {
		defer close(measured)
		r.measure(ctx)
	}()
	var meddling sync.WaitGroup
	meddling.Go(func() {
		if r.fleet.Meddle != nil && r.cluster.SleepUntil(ctx, r.start) {
			r.fleet.Meddle(ctx, r.cluster)
		}
	})
	err = r.Drive(ctx, r.cluster, traffic, r.fleet.Crews, r.start)
	if err != nil {
		abort(err)
	}
	meddling.Wait()
	<-lifted
	<-measured
	if err == nil {
		r.Settle(ctx, r.cluster, r.start.Add(r.Plan.Duration+scenario.Settling))
		reporting, cancel := context.WithTimeout(ctx, scenario.Settling)
		defer cancel()
		r.outside.AwaitReports(reporting)
		r.fenced = r.faults.CountFencedWrites(ctx)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// measure finds what each server uses during the timeline.
func (r *run) measure(ctx context.Context) {
	r.cluster.SleepUntil(ctx, r.start)
	for _, server := range r.fleet.Servers {
		r.usage = append(r.usage, server.Usage())
	}
	r.meter(ctx)
	r.cluster.SleepUntil(ctx, r.start.Add(r.Plan.Duration))
	for i, server := range r.fleet.Servers {
		before := r.usage[i].CPU
		r.usage[i] = server.Usage()
		r.usage[i].CPU -= before
	}
}

// meter reads the machine's use each second, from now until the timeline ends.
func (r *run) meter(ctx context.Context) {
	if r.fleet.Meter == nil {
		return
	}
	r.fleet.Meter()
	from := r.cluster.Now()
	for at := time.Second; at <= r.Plan.Duration && r.cluster.SleepUntil(ctx, r.start.Add(at)); at += time.Second {
		used := r.fleet.Meter()
		used.From, used.To = from, r.cluster.Now()
		r.machine, from = append(r.machine, used), used.To
	}
}
