package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	pollEvery = 100 * time.Millisecond
	// leastOutage is how long a server must go without answering to count as failed.
	leastOutage = time.Second
	// A fault is charged with the requests that were due from prelude before its server's last answer until aftermath after it.
	prelude   = 100 * time.Millisecond
	aftermath = 1300 * time.Millisecond
	// startTime is how long the site has to answer at all.
	startTime = 30 * time.Second
)

// fault is the outage of one process, or of several that began together.
type fault struct {
	at      time.Time
	victims []string
	// led is how many shards they led. It is 1 for a worker.
	led int
}

// during returns the index of the fault that is charged with what was due at a time, or -1.
func during(faults []fault, due time.Time) int {
	return slices.IndexFunc(faults, func(f fault) bool { return !due.Before(f.at.Add(-prelude)) && due.Before(f.at.Add(aftermath)) })
}

type outages struct {
	mu  sync.Mutex
	all []fault
}

func (o *outages) add(victim string, at time.Time, led int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all = append(o.all, fault{at, []string{victim}, led})
}

// faults lists in order those whose aftermath lies within a span.
func (o *outages) faults(from, until time.Time) (faults []fault) {
	o.mu.Lock()
	defer o.mu.Unlock()
	slices.SortFunc(o.all, func(a, b fault) int { return a.at.Compare(b.at) })
	for _, f := range o.all {
		switch last := len(faults) - 1; {
		case f.at.Before(from) || f.at.Add(aftermath).After(until):
		case last >= 0 && f.at.Sub(faults[last].at) < aftermath:
			faults[last].victims, faults[last].led = append(faults[last].victims, f.victims...), faults[last].led+f.led
		default:
			faults = append(faults, f)
		}
	}
	return faults
}

// watch waits until every server answers, and from then on notes each outage. It returns the site's name.
func watch(ctx context.Context, servers []string, seen *outages) (_ *syncx.Group, site string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	for _, address := range servers {
		w := &watcher{address: address}
		routes := w.poll(ctx)
		for routes == nil || slices.Contains(routes.Leaders, -1) {
			if !syncx.Sleep(ctx, pollEvery) {
				return nil, "", fmt.Errorf("%s did not answer with a leader for each shard in %v", address, startTime)
			}
			routes = w.poll(ctx)
		}
		w.hangUp()
		site = routes.Site
	}
	watchers := syncx.NewGroup()
	for _, address := range servers {
		watchers.Go(func(ctx context.Context) { (&watcher{address: address}).run(ctx, seen) })
	}
	return watchers, site, nil
}

type watcher struct {
	address string
	api     tesselv1.SubjectsClient
	hangUp  func()
}

func (w *watcher) run(ctx context.Context, seen *outages) {
	var heard time.Time
	for led := 0; syncx.Sleep(ctx, pollEvery); {
		if routes := w.poll(ctx); routes != nil {
			heard, led = time.Now(), 0
			for _, leader := range routes.Leaders {
				if leader >= 0 && leader == routes.Self {
					led++
				}
			}
		} else if !heard.IsZero() && time.Since(heard) >= leastOutage {
			seen.add(w.address, heard, led)
			heard = time.Time{}
		}
	}
	if w.api != nil {
		w.hangUp()
	}
}

// poll returns the routes with which the server opens a stream, or nil.
func (w *watcher) poll(ctx context.Context) *tesselv1.Routes {
	if w.api == nil {
		conn, err := apiwire.Dial(network, nil, w.address)
		if err != nil {
			return nil
		}
		w.api, w.hangUp = tesselv1.NewSubjectsClient(conn), func() { w.api, _ = nil, conn.Close() }
	}
	ctx, cancel := context.WithTimeout(ctx, leastOutage)
	defer cancel()
	stream, err := w.api.SendStream(ctx)
	if err == nil {
		if first, err := stream.Recv(); err == nil {
			return first.Routes
		}
	}
	w.hangUp()
	return nil
}

var network = env.Real().Net
