package slowness

import "time"

// A server that was found slow must behave for a while, which doubles each time that it relapses.
const (
	minProbation = 15 * time.Second
	maxProbation = 10 * time.Minute
	freshFor     = time.Second
)

// Probation keeps work from a server that was slow, until it has been well for long enough.
type Probation struct {
	holds bool
	// calm is the time since it was last slow.
	calm, length time.Duration
}

// Holds reports whether the server should take no work.
func (p *Probation) Holds() bool { return p.holds }

// Fresh reports whether it was slow just now.
func (p *Probation) Fresh() bool { return p.holds && p.calm < freshFor }

// Pass accounts for some time, in which the server was slow or not.
func (p *Probation) Pass(span time.Duration, slow bool) {
	if slow {
		if !p.holds {
			p.length = min(max(2*p.length, minProbation), maxProbation)
		}
		p.holds, p.calm = true, 0
		return
	}
	if p.calm += span; p.calm >= p.length {
		p.holds = false
	}
	if p.calm >= 2*maxProbation {
		p.length = 0
	}
}
