package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/audit"
	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// Lead lets the callers connect before time 0.
	Lead          = 500 * time.Millisecond
	readyPatience = 2 * time.Minute
	progressEvery = 2 * time.Second
)

func awaitReady(ctx context.Context, cluster *reach.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	if err := cluster.AwaitSettled(ctx); err != nil {
		return fmt.Errorf("the cluster is not ready after %v: %w", readyPatience, err)
	}
	return nil
}

// report says a line now and then, until stop is called.
func (j *Job) report(line func() string) (stop func()) {
	reporting := syncx.NewGroup()
	reporting.Go(func(ctx context.Context) {
		for syncx.Sleep(ctx, progressEvery) {
			j.say("%s", line())
		}
	})
	return reporting.Stop
}

// SetUp waits for the cluster, and gives a share of the subjects on servers their histories, with every commitment settled.
func (j *Job) SetUp(ctx context.Context, cluster *reach.Cluster, share load.Share) error {
	cfg := load.Config{Cluster: cluster, Record: j.Record, Share: share}
	return j.setUp(ctx, cluster, nil, share.Only(j.Plan.Groups["subjects"].Subjects), cfg.GiveHistories)
}

// setUp also starts the crews, which give their own tractors theirs. subjects lists both kinds.
func (j *Job) setUp(ctx context.Context, cluster *reach.Cluster, crews Crews, subjects []uint32, give func(context.Context, *atomic.Int64) error) error {
	if err := awaitReady(ctx, cluster); err != nil {
		return err
	}
	var saved atomic.Int64
	began, total := time.Now(), load.HistorySteps(j.Plan, subjects)
	stop := j.report(func() string {
		return fmt.Sprintf("%d of %d steps of history", saved.Load()+crews.standing().History, total)
	})
	err := crews.each(ctx, func(c Crew) error { return c.Start(scenario.DiskSame) })
	if err == nil {
		err = give(ctx, &saved)
	}
	if err == nil {
		err = crews.awaitIdle(ctx)
	}
	if stop(); err != nil {
		return err
	}
	j.say("saved %d steps of history in %v", total, time.Since(began).Round(time.Millisecond))
	return awaitReady(ctx, cluster)
}

// Drive runs the traffic and the crews' load, with time 0 at start, until every
// request has ended and every tractor has synced, or settling has ended. It closes the traffic.
func (j *Job) Drive(ctx context.Context, cluster *reach.Cluster, traffic *load.Traffic, crews Crews, start record.Time) error {
	j.zero.Store(new(time.Now().Add(time.Duration(start - cluster.Now()))))
	traffic.Start(start)
	if err := crews.each(ctx, func(c Crew) error { return c.Begin(start) }); err != nil {
		return err
	}
	cluster.SleepUntil(ctx, start)
	var last load.Progress
	stop := j.report(func() string {
		now := crews.progress(traffic)
		line := fmt.Sprintf("%.0f steps/s saved, %d waiting", float64(now.Saved-last.Saved)/progressEvery.Seconds(), now.Waiting)
		if now.Late > last.Late {
			line += fmt.Sprintf("; the generator is behind, and sent %d steps late", now.Late-last.Late)
		}
		last = now
		return line
	})
	defer stop()
	settling, cancel := context.WithTimeout(ctx, j.Plan.Duration+scenario.Settling)
	defer cancel()
	if err := traffic.Await(settling); err != nil {
		j.warn("settling ran out: %v", err)
	}
	cluster.SleepUntil(ctx, start.Add(j.Plan.Duration))
	if err := crews.awaitSettled(settling); err != nil {
		j.warn("settling ran out: %v", err)
	}
	if warning := crews.progress(traffic).Warning(); warning != "" {
		j.warn("%s", warning)
	}
	err := errors.Join(traffic.Close(), crews.finish(ctx))
	return cmp.Or(ctx.Err(), err)
}

// Settle gives commitments until a deadline to be settled.
func (j *Job) Settle(ctx context.Context, cluster *reach.Cluster, deadline record.Time) {
	j.say("settling")
	ctx, cancel := context.WithTimeout(ctx, time.Duration(deadline-cluster.Now()))
	defer cancel()
	if ctx.Err() != nil {
		return // Drive has used the time up, and said so.
	}
	if err := cluster.AwaitSettled(ctx); err != nil {
		j.warn("settling ran out: %v", err)
	}
}

// Audit copies every journal and commitment into the record, and returns who has run each subject.
func (j *Job) Audit(ctx context.Context, cluster *reach.Cluster) ([][]audit.Tenure, error) {
	auditor := &audit.Auditor{Cluster: cluster, Record: j.Record, AtRest: j.AtRest}
	line := func() string { return fmt.Sprintf("audited %d journal entries", auditor.Entries.Load()) }
	stop := j.report(line)
	err := auditor.Run(ctx)
	stop()
	j.say("%s", line())
	return auditor.Hosts, err
}
