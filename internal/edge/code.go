package edge

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host"
)

// ownCode is what a tractor runs, and whether that can read its subject.
type ownCode struct {
	// described has only the subject's kind.
	described *tesselv1.Code

	mu   sync.Mutex
	host *host.Host
	// lacks is from the last look at what the subject needs. stopped is from the host. For an event it
	// stands until the process ends, since the shard may not list that.
	lacks, stopped string
}

func newOwnCode(cfg *Config) *ownCode {
	id, _ := subject.Parse(cfg.Subject)
	own := slices.DeleteFunc(slices.Clone(cfg.Kinds), func(hosted kind.Hosted) bool { return hosted.Kind.Name() != id.Kind })
	return &ownCode{described: kind.Describe(own)}
}

func (c *ownCode) watch(h *host.Host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.host = h
}

// cannotRead is empty if the tractor can run its subject, as far as it knows.
func (c *ownCode) cannotRead() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.host != nil {
		for _, refused := range c.host.Unreadable() {
			c.stopped = refused.Reason
		}
	}
	return cmp.Or(c.stopped, c.lacks)
}

// stalled counts the calls of it that have run for too long, and says whether it has stopped the subject.
func (c *ownCode) stalled() *tesselv1.Stalled {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.host == nil {
		return new(tesselv1.Stalled)
	}
	return c.host.Stalled()
}

// Each heartbeat has these, and may cross a slow link.
const mostFailing, failingReasonBytes = 4, 100

// failing is for pb.TractorLink.
func (c *ownCode) failing() (short []*tesselv1.Breaker) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.host == nil {
		return nil
	}
	all := c.host.Breakers()
	for _, b := range all[:min(len(all), mostFailing)] {
		short = append(short, &tesselv1.Breaker{
			Action: b.Action, Destination: b.Destination, Trouble: b.Trouble, Commitments: b.Commitments, Reason: refusal.Shorten(b.Reason, failingReasonBytes),
		})
	}
	return short
}

// compare reports whether the verdict has changed.
func (c *ownCode) compare(id string, needs kind.Forms) (changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := cmp.Or(c.stopped, c.lacks)
	if c.lacks = kind.CannotRead(c.described.Kinds[0], needs); c.host.Reconsider(id) {
		c.stopped = ""
	}
	return cmp.Or(c.stopped, c.lacks) != before
}

// checkNeeds finds out whether the tractor can read a subject that it does not hold.
func (s *steward) checkNeeds(ctx context.Context) error {
	if s.code.described.Kinds[0].ReadsAll {
		return nil
	}
	answer, err := s.session.Query(ctx, pb.AskNeeds(s.cfg.Subject))
	if err != nil {
		return err
	}
	if changed := s.code.compare(s.cfg.Subject, answer.GetNeeds().GetForms()); !changed {
		return nil
	}
	s.session.Announce()
	if why := s.code.cannotRead(); why != "" {
		s.cfg.Log.Warn("this tractor cannot run its subject until it gets newer code", "reason", why)
	}
	return nil
}

func (t *Tractor) followApp(ctx context.Context) {
	select {
	case err := <-t.cfg.App.Failed():
		t.failed.Report(err)
	case <-ctx.Done():
	}
}
