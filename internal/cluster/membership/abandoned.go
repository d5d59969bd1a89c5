package membership

import "slices"

// recovered is the latest that a process has heard of its site's abandonments. It outlasts the silence of those that told of them.
type recovered struct {
	siteID   uint64
	unixMS   int64
	forcings []uint64
}

// shunAbandoned takes no leader that has neither heard of the last abandonment nor been forced by it. That one was given up
// while it was only cut off, and what it saves is lost. A server yields when it hears a survivor, but a worker cannot make it.
func (v *View) shunAbandoned(old *View, siteID uint64) {
	known := recovered{siteID, v.lastAbandonment(), slices.Clone(v.Forcings)}
	if siteID != 0 && old.recovered.siteID == siteID && old.recovered.unixMS >= known.unixMS {
		known.unixMS = old.recovered.unixMS
		for group, count := range old.recovered.forcings {
			known.forcings[group] = max(known.forcings[group], count)
		}
	}
	v.recovered = known
	for group, leader := range v.Leaders {
		member := v.Heard[leader.Link.Name]
		if leader.Term == 0 || member.Abandonments.Last() >= known.unixMS || member.Groups[uint32(group)].GetForcings() >= known.forcings[group] {
			continue
		}
		if v.Leaders[group] = (Leader{}); group < len(v.Routes.Leaders) {
			v.Routes.Leaders[group] = -1
		}
	}
}
