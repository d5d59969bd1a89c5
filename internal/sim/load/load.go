// Package load makes a plan's traffic: the histories, the callers and the
// readers. It uses only the public client, and writes what it sends and gets
// to the record.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// LateAfter is how long after its time a step may be sent before the generator counts as behind.
const LateAfter = 50 * time.Millisecond

// Config is what every part of the traffic needs.
type Config struct {
	Cluster *reach.Cluster
	Record  *record.Record
	Share   Share
}

func (c Config) createPart(name string) (*record.Writer, error) {
	return c.Record.Create(c.Share.Name(name), record.Live)
}

// Progress is how the traffic stands.
type Progress struct {
	// Sent and Saved count steps, and Waiting the requests that have not ended.
	Sent, Saved, Waiting int64
	// Late counts the steps that were sent over LateAfter late, and Behind is the worst delay.
	Late   int64
	Behind time.Duration
}

// Add takes in the progress of more traffic.
func (p *Progress) Add(more Progress) {
	p.Sent, p.Saved, p.Waiting, p.Late = p.Sent+more.Sent, p.Saved+more.Saved, p.Waiting+more.Waiting, p.Late+more.Late
	p.Behind = max(p.Behind, more.Behind)
}

// Counts is the Progress of one generator.
type Counts struct {
	Saved, Waiting     atomic.Int64
	sent, late, behind atomic.Int64
}

// Sending counts a step. Only the generator calls it.
func (c *Counts) Sending(sent *record.Sent) {
	c.sent.Add(1)
	if delay := time.Duration(sent.At - sent.Meant); delay > LateAfter {
		c.late.Add(1)
		c.behind.Store(max(c.behind.Load(), int64(delay)))
	}
}

// Progress reads the counts.
func (c *Counts) Progress() Progress {
	return Progress{Sent: c.sent.Load(), Saved: c.Saved.Load(), Waiting: c.Waiting.Load(), Late: c.late.Load(), Behind: time.Duration(c.behind.Load())}
}

// Warning says that the generator fell behind, or is empty.
func (p Progress) Warning() string {
	if p.Late == 0 {
		return ""
	}
	return fmt.Sprintf("the load generator fell behind: %d of %d steps were sent over %v late, by up to %v, and their waits include that",
		p.Late, p.Sent, LateAfter, p.Behind.Round(time.Millisecond))
}

// Traffic is running callers and readers.
type Traffic struct {
	group   *syncx.Group
	callers []*callers
	readers []*readers
	closers []func() error
	// busy counts the generators and readers that have not finished.
	busy atomic.Int64
}

// None is no traffic.
func None() *Traffic { return &Traffic{group: syncx.NewGroup()} }

// Prepare connects and works out the first steps, so that none is late for it. The caller closes the traffic.
func Prepare(cfg Config) (*Traffic, error) {
	t := None()
	for site := range cfg.Cluster.Sites {
		c, err := newCallers(cfg, site, t.group)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.callers, t.closers = append(t.callers, c), append(t.closers, c.close)
		r, err := newReaders(cfg, site)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.readers, t.closers = append(t.readers, r), append(t.closers, r.close)
	}
	return t, nil
}

// Start lets the traffic run, with time 0 at start.
func (t *Traffic) Start(start record.Time) {
	for _, c := range t.callers {
		t.run(func(ctx context.Context) { c.generate(ctx, start) })
	}
	for _, site := range t.readers {
		for _, r := range site.all {
			t.run(func(ctx context.Context) { r.run(ctx, start) })
		}
	}
}

func (t *Traffic) run(work func(context.Context)) {
	t.busy.Add(1)
	t.group.Go(func(ctx context.Context) {
		defer t.busy.Add(-1)
		work(ctx)
	})
}

// Progress adds up all sites.
func (t *Traffic) Progress() (p Progress) {
	for _, c := range t.callers {
		p.Add(c.counts.Progress())
	}
	return p
}

// Await waits until every step has been sent, and every request has ended.
func (t *Traffic) Await(ctx context.Context) error {
	for t.busy.Load() > 0 || t.Progress().Waiting > 0 {
		if !syncx.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%d requests have not ended", t.Progress().Waiting)
		}
	}
	return nil
}

// Close stops the traffic, and ends its parts of the record. It may be repeated.
func (t *Traffic) Close() (err error) {
	t.group.Stop()
	for _, closer := range t.closers {
		err = errors.Join(err, closer())
	}
	t.closers = nil
	return err
}
