package settle

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// Batch holds requests that came together. Those that ask for the same wait share one timer.
type Batch struct {
	waits *Waits
	cut   context.Context
	began time.Time
	last  *cohort
}

// Batch begins one whose waits run out early if cut ends.
func (w *Waits) Batch(cut context.Context) Batch { return Batch{waits: w, cut: cut} }

// Hold takes a request that has AwaitSettlementMs, before it is sent. Held.Answered must follow.
func (b *Batch) Hold(site Site, shards int, req *tesselv1.SendRequest) (*Held, *tesselv1.Refusal) {
	if b.waits.open.Add(1) > limits.AwaitingRequests {
		b.waits.open.Add(-1)
		return nil, refusal.New(refusal.Overloaded, "%d requests wait here for their settlements already", limits.AwaitingRequests)
	}
	if b.last == nil {
		b.began = time.Now()
	}
	if until := b.began.Add(Bound(req)); b.last == nil || !b.last.until.Equal(until) {
		b.last = &cohort{waits: b.waits, cut: b.cut, until: until}
	}
	return &Held{cohort: b.last, site: site, shards: shards, subject: req.Subject}, nil
}

// Hold is for a request by itself. It returns the function that must be given its receipt, and that passes it on to done. Neither may block.
func (w *Waits) Hold(cut context.Context, site Site, shards int, req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) (func(*tesselv1.Receipt), *tesselv1.Refusal) {
	alone := w.Batch(cut)
	h, refused := alone.Hold(site, shards, req)
	if refused != nil {
		return nil, refused
	}
	return func(r *tesselv1.Receipt) { h.Answered(r, reply.Func(done), 0) }, nil
}

// cohort is the waits that run out together.
type cohort struct {
	waits *Waits
	cut   context.Context
	until time.Time

	mu sync.Mutex
	// listening has those that their host is to tell. Whoever takes one out goes on with it. The alarm is set while there are any.
	listening []*Held
	alarm     alarm
	rung      bool
}

// join reports false if the time is up.
func (c *cohort) join(h *Held) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rung {
		return false
	}
	if len(c.listening) == 0 {
		c.alarm = setAlarm(c.cut, time.Until(c.until), c.ring)
	}
	h.place, c.listening = len(c.listening), append(c.listening, h)
	return true
}

// leave reports whether it came before the alarm.
func (c *cohort) leave(h *Held) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rung {
		return false
	}
	last := len(c.listening) - 1
	c.listening[h.place], c.listening[last].place = c.listening[last], h.place
	if c.listening[last], c.listening = nil, c.listening[:last]; last == 0 {
		c.alarm.stop()
	}
	return true
}

func (c *cohort) ring() {
	c.mu.Lock()
	late := c.listening
	c.listening, c.rung = nil, true
	c.mu.Unlock()
	for _, h := range late {
		h.read()
	}
}
