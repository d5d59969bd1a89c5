package executor

// enoughForProbes is how many subjects give a breaker's probes a choice of commitments.
const enoughForProbes = 16

// HeldBack reports whether a destination takes no calls for now, and has no use for more subjects in its queue.
func (p *Pool) HeldBack(name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.named[name]
	if name == "" {
		d = p.unnamed
	}
	return d != nil && (d.breaker.open || d.isHeld()) && d.queue.Len() >= enoughForProbes
}
