package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const (
	// httpSubjects is how many subjects the HTTP callers have.
	httpSubjects = 2000
	// tractorRate is the requests a second for each tractor.
	tractorRate   = 20
	tractorPrefix = "tractor-"
)

func (p *plan) run(ctx context.Context, out io.Writer) error {
	crane, err := startCrane(p.listen, p.actionTime)
	if err != nil {
		return err
	}
	defer crane.Close()
	seen := new(outages)
	var own *site
	if p.program != "" {
		if own, err = p.startSite(ctx, crane.url, seen); err != nil {
			return err
		}
		defer own.close()
		p.servers = own.cluster.Addresses()
	}
	watchers, siteName, err := watch(ctx, p.servers, seen)
	if err != nil {
		return err
	}
	defer watchers.Stop()
	c, err := client.New(p.servers, client.WithMaxInFlight(loadgen.MaxInFlight))
	if err != nil {
		return err
	}
	defer c.Close()

	var from, until time.Time
	callers := p.callers(c, fmt.Sprintf("%s/%%s/away-%08x-%%s-", siteName, rand.Uint32()), crane)
	loads, loading := errgroup.WithContext(ctx)
	for i, caller := range callers {
		load := &loadgen.Load{Shape: caller.shape, Store: caller}
		if i == 0 {
			load.Measuring = func(ctx context.Context) {
				fmt.Fprintln(out, "measuring")
				from = time.Now()
				until = from.Add(p.Duration)
				if own != nil {
					own.makeFaults(ctx, until)
				}
			}
		}
		loads.Go(func() (err error) {
			caller.figures, err = load.Run(loading)
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	faults := seen.faults(from, until)
	actions, doubts, err := crane.audit(ctx, c.API(), faults)
	report(out, faults, callers, actions, doubts)
	if p.together {
		reportCalm(out, own.returns, p.every-p.down, &callers[0].waits)
	}
	for _, caller := range callers {
		err = errors.Join(err, caller.figures.Err())
	}
	return errors.Join(err, own.failure())
}

// callers lists the loads, the main one first. names makes a prefix from a kind and a caller's name.
func (p *plan) callers(c *client.Client, names string, crane *crane) []*caller {
	add := func(name string, shape loadgen.Shape, kind kind, send sender) *caller {
		return &caller{name: name, shape: shape, prefix: fmt.Sprintf(names, kind.name(), name), api: c.API(), kind: kind, send: send}
	}
	// The others start with the main one, which first has to create its subjects.
	beside := func(rate, subjects int) loadgen.Shape {
		shape := p.Shape
		shape.Rate, shape.Subjects, shape.Skew = rate, subjects, 0
		shape.Duration += time.Duration(p.Subjects) * time.Second / 20_000
		return shape
	}
	callers := []*caller{add("client", p.Shape, &logKind{crane: crane, commitEvery: p.commitEvery, owing: p.owing}, byClient(c))}
	if p.httpRate > 0 {
		callers = append(callers, add("http", beside(p.httpRate, httpSubjects), &logKind{json: true}, byHTTP(p.servers)))
	}
	if p.bays > 0 {
		callers = append(callers, add("bays", beside(p.bayRate, p.bays), bayKind{kiB: p.bayKiB}, byClient(c)))
	}
	if p.tractors > 0 {
		onBoard := add("tractors", beside(tractorRate*p.tractors, p.tractors), &logKind{}, untilRun(byClient(c)))
		onBoard.prefix = devcluster.Site + "/log/" + tractorPrefix
		callers = append(callers, onBoard)
	}
	return callers
}
