package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/bench/peer"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const (
	tessel = "tessel"
	// baseline is an earlier build of Tessel.
	baseline = "baseline"
	postgres = "postgres"
)

var (
	usualSystems = []string{tessel, postgres, "nats", "etcd"}
	allSystems   = append(slices.Clone(usualSystems), "postgres-heads", baseline)
	peers        = map[string]func(context.Context, peer.Setup) (loadgen.System, error){
		postgres: peer.StartPostgres, "postgres-heads": peer.StartPostgresHeads, "nats": peer.StartNATS, "etcd": peer.StartEtcd,
	}
)

func isPostgres(system string) bool { return strings.HasPrefix(system, postgres) }

// run makes every run. The systems take turns, so that a machine's drift touches all alike.
func (p plan) run(ctx context.Context, out io.Writer) (results, error) {
	all, err := loadResults(p.resultsFile, p.Terms)
	if err != nil {
		return nil, err
	}
	setup := peer.Setup{Subjects: p.Terms.Subjects, PostgresBin: p.postgresBin}
	if setup.PostgresBin == "" && slices.ContainsFunc(p.systems, isPostgres) {
		var remove func()
		if setup.PostgresBin, remove, err = peer.InstallPostgres(ctx); err != nil {
			return nil, err
		}
		defer remove()
	}
	cores, err := devcluster.Cores()
	if err != nil {
		return nil, err
	}
	if setup.Cores, err = loadgen.ShareCores(p.Terms.Cores); err != nil {
		return nil, err
	}
	for range p.repeats {
		for _, test := range p.tests {
			for _, system := range p.systems {
				setup.Faults = test == killTest || test == freezeTest
				if !takes(system, test) {
					continue
				}
				began := time.Now()
				r := p.runOne(ctx, system, test, setup, cores, all)
				if ctx.Err() != nil {
					return nil, context.Cause(ctx)
				}
				fmt.Fprintf(out, "%s (took %.0f s)\n", r, time.Since(began).Seconds())
				all = append(all, r)
				if err := r.appendTo(p.resultsFile); err != nil {
					return nil, err
				}
			}
		}
	}
	return all, nil
}

func (p plan) runOne(ctx context.Context, system, test string, setup peer.Setup, cores []int, before results) result {
	t := p.Terms
	r := result{Version: resultVersion, Terms: t, System: system, Test: test}
	shape, rig := t.load(system, test, before)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go watchDisk(ctx, cancel)

	var running loadgen.System
	var err error
	switch {
	case system == baseline:
		r.Figures, err = runBaseline(ctx, p.baselineBin, cores, shape, rig)
		err = errors.Join(err, r.Err())
	case system == tessel:
		running, err = loadgen.StartTessel(ctx, shape, setup.Cores)
	case shape.Action != loadgen.NoAction:
		running, err = peer.StartOutbox(ctx, setup)
	default:
		running, err = peers[system](ctx, setup)
	}
	if err == nil && running != nil {
		runtime.GC()
		before := writtenBytes()
		r.Figures, err = loadgen.Measure(ctx, running, shape, rig)
		r.WrittenBytes = writtenBytes() - before
		// A system that ends well short of the offered rate would also have been stopped, given time.
		r.Overloaded = errors.Is(err, loadgen.ErrOverloaded) || err == nil && test == waitsTest && rate(r) < 0.9*float64(t.Rate)
		if errors.Is(err, loadgen.ErrOverloaded) && !slices.ContainsFunc(running.Servers(), ended) {
			err = nil
		}
		err = errors.Join(err, r.Err(), running.Close())
	}
	if err != nil {
		r.Failure = err.Error()
	}
	return r
}

func ended(server *devcluster.Process) bool { return !server.Running() }
