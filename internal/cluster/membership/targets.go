package membership

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// HasLeft reports whether some server has changed a target's address from one that matches.
func (v *View) HasLeft(matches func(address uint64) bool) bool {
	for _, member := range v.Heard {
		if slices.ContainsFunc(member.GetLeftTargets(), matches) {
			return true
		}
	}
	return false
}

// callsElsewhere reports whether a guest means another system by some target than the site's own hosts do.
// That system would truthfully close a key which it has never seen, and the work would be done again.
func (v *View) callsElsewhere(guest Member, kind string) bool {
	if !guest.Guest || kind != subject.LogKind {
		return false
	}
	for target, address := range guest.Targets {
		known, alike := false, false
		for _, member := range v.Heard {
			if own, has := member.GetTargets()[target]; has && !member.Guest {
				known, alike = true, alike || own == address
			}
		}
		if known && !alike {
			return true
		}
	}
	return false
}
