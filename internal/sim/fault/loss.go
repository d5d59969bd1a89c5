package fault

import (
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// TCP soon repeats a packet that was lost. If the repeat is lost too it waits out a timeout, which doubles each time.
const (
	firstRepeat   = 10 * time.Millisecond
	repeatTimeout = 200 * time.Millisecond
	// mostRepeats is as in Linux.
	mostRepeats = 15
)

// Flaws are what is wrong with all that one endpoint sends.
type Flaws struct {
	// Delay comes on top of that of SetDelay.
	Delay time.Duration
	// Loss is the share of writes that must be repeated. Later writes wait behind them.
	Loss float64
}

// SetFlaws replaces an endpoint's flaws.
func (c *Cuts) SetFlaws(from string, flaws Flaws) { c.change(func() { c.flaws[from] = flaws }) }

func (c *Cuts) flawsOf(p path) Flaws {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.from == p.to {
		return Flaws{}
	}
	return c.flaws[p.from]
}

// draw is how much later one write arrives, and how often it is sent again.
func (f Flaws) draw() (late time.Duration, repeats uint32) {
	late, next := f.Delay, firstRepeat
	for ; f.Loss > 0 && repeats < mostRepeats && rand.Float64() < f.Loss; repeats++ {
		late, next = late+next, max(2*next, repeatTimeout)
	}
	return late, repeats
}

func (p *pipe) packetCounts() env.Packets {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.packets
}

// Packets is for env.PacketsOf. A write counts as one.
func (c *memConn) Packets() env.Packets { return c.out.packetCounts() }

// Packets is for env.PacketsOf. From the first fault on, a write counts as one.
func (c *cutConn) Packets() env.Packets {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.detour == nil {
		return env.PacketsOf(c.Conn)
	}
	return c.detour.packetCounts()
}
