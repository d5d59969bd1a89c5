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

// Backlogged reports whether a destination's queue waits for a target that is down, slow, or has asked for a wait.
func (p *Pool) Backlogged(name string) bool {
	if p.backlogs.Load() == 0 {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.find(name)
	return d != nil && d.backlogged
}

// noteSlowness tells whether most slots are in calls that take about watchEvery or longer.
func (d *destination) noteSlowness() {
	begun := int(d.crowd.begun - d.begunThen)
	d.slow, d.begunThen = d.crowd.calls >= begun && 2*d.crowd.calls >= d.calls(), d.crowd.begun
}

func (d *destination) noteBacklog() {
	was, waits := d.backlogged, d.queue.Len() > 0
	d.slow = d.slow && waits
	if d.backlogged = waits && (d.slow || d.breaker.open || d.isHeld()); d.backlogged && !was {
		d.pool.backlogs.Add(1)
	} else if was && !d.backlogged {
		d.pool.backlogs.Add(-1)
	}
}
