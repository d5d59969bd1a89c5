package executor

// enoughForProbes is how many subjects give a breaker's probes a choice of commitments.
const enoughForProbes = 16

// HeldBack reports whether a destination takes no calls for now, and has no use for more subjects in its queue.
func (p *Pool) HeldBack(name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.find(name)
	return d != nil && (d.breaker.open || d.isHeld()) && d.queue.Len() >= enoughForProbes
}

func (p *Pool) find(name string) *destination {
	if name == "" {
		return p.unnamed
	}
	return p.named[name]
}

// Backlog says why a destination's queue waits for its target.
type Backlog uint8

const (
	// NoBacklog means that nothing waits, or that it may wait for this site.
	NoBacklog Backlog = iota
	// SlowCalls take about watchEvery or longer. A host that is short of cores can make them so.
	SlowCalls
	// NoCalls are made, since the target is down or has asked for a wait.
	NoCalls
)

// Backlog takes no lock while none of the pool's destinations has one.
func (p *Pool) Backlog(name string) Backlog {
	if p.backlogs.Load() == 0 {
		return NoBacklog
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if d := p.find(name); d != nil {
		return d.behind
	}
	return NoBacklog
}

func (d *destination) noteSlowness() {
	begun := int(d.crowd.begun - d.begunThen)
	d.slow, d.begunThen = d.crowd.calls >= begun && 2*d.crowd.calls >= d.calls(), d.crowd.begun
}

func (d *destination) noteBacklog() {
	had := d.behind != NoBacklog
	switch {
	case d.queue.Len() == 0:
		d.behind, d.slow = NoBacklog, false
	case d.breaker.open || d.isHeld():
		d.behind = NoCalls
	case d.slow:
		d.behind = SlowCalls
	default:
		d.behind = NoBacklog
	}
	if has := d.behind != NoBacklog; has && !had {
		d.pool.backlogs.Add(1)
	} else if had && !has {
		d.pool.backlogs.Add(-1)
	}
}
