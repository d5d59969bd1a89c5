package fault

import (
	"context"
	"sync"
	"time"
)

// Anyone stands for every name, at either end of a cut or a delay.
const Anyone = "*"

// synRetry is how long TCP waits before it repeats an unanswered dial.
const synRetry = time.Second

// path is one direction between two named endpoints.
type path struct{ from, to string }

func (p path) reverse() path { return path{p.to, p.from} }

// patterns lists the entries that apply to a path, the most exact first.
func (p path) patterns() [4]path {
	return [...]path{p, {p.from, Anyone}, {Anyone, p.to}, {Anyone, Anyone}}
}

// Cuts says which directions of a network are cut or slow. Across a cut, data,
// closes and resets stall until it heals, and dials hang. An endpoint always
// reaches itself. The zero value has no faults; it is safe for concurrent use.
type Cuts struct {
	mu     sync.Mutex
	cut    map[path]bool
	off    map[string]bool // machines without power
	delays map[path]time.Duration
	flaws  map[string]Flaws
	healed signal
}

// Cut makes what from sends to to vanish. The other direction is not affected.
func (c *Cuts) Cut(from, to string) { c.change(func() { c.cut[path{from, to}] = true }) }

// Heal undoes the Cut with the same arguments.
func (c *Cuts) Heal(from, to string) { c.change(func() { delete(c.cut, path{from, to}) }) }

// CutBoth cuts both directions between a and b.
func (c *Cuts) CutBoth(a, b string) {
	c.change(func() { c.cut[path{a, b}], c.cut[path{b, a}] = true, true })
}

// HealBoth undoes CutBoth.
func (c *Cuts) HealBoth(a, b string) {
	c.Heal(a, b)
	c.Heal(b, a)
}

// HealAll undoes every cut. Delays stay.
func (c *Cuts) HealAll() { c.change(func() { clear(c.cut) }) }

// SetDelay holds back what from sends to to, one way.
func (c *Cuts) SetDelay(from, to string, delay time.Duration) {
	c.change(func() { c.delays[path{from, to}] = delay })
}

func (c *Cuts) setPower(name string, on bool) { c.change(func() { c.off[name] = !on }) }

func (c *Cuts) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cut == nil {
		c.cut, c.off, c.delays, c.flaws = map[path]bool{}, map[string]bool{}, map[path]time.Duration{}, map[string]Flaws{}
	}
	edit()
	c.healed.fire()
}

// blocked returns nil if a path is open, or else a channel that closes when it may be.
func (c *Cuts) blocked(p path) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	cut := c.off[p.from] || c.off[p.to]
	for _, pattern := range p.patterns() {
		cut = cut || c.cut[pattern]
	}
	if cut && p.from != p.to {
		return c.healed.next()
	}
	return nil
}

func (c *Cuts) delay(p path) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pattern := range p.patterns() {
		if delay, ok := c.delays[pattern]; ok && p.from != p.to {
			return delay
		}
	}
	return 0
}

// awaitDial takes as long as a dial would: a round trip, after any tries that vanish.
func (c *Cuts) awaitDial(ctx context.Context, p path, latency time.Duration) error {
	wait := latency + c.delay(p) + c.delay(p.reverse()) + c.flawsOf(p).Delay
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait):
		}
		if c.blocked(p) == nil && c.blocked(p.reverse()) == nil {
			return nil
		}
		wait = synRetry
	}
}
