package pb

import "slices"

// mostPlanners bounds a lineage, which is part of every presence.
const mostPlanners = 64

// LineageNow returns a map's lineage, or the one that stands for it in a map from before version 4.
func (m *SiteMap) LineageNow() *Lineage {
	if m.Lineage != nil {
		return m.Lineage
	}
	return &Lineage{JoinedUnixMs: make([]int64, len(m.Servers))}
}

// Begin marks a site's first map.
func (m *SiteMap) Begin(unixMs int64) {
	m.Lineage = &Lineage{FoundedUnixMs: unixMs, PlannedUnixMs: unixMs, JoinedUnixMs: make([]int64, len(m.Servers))}
}

// Stamp marks a map that was planned from a copy of the one before, after so many forced recoveries of the control group.
func (m *SiteMap) Stamp(unixMs int64, boot, forcings uint64) {
	m.Outlive(boot)
	l := m.Lineage
	l.Forcings = max(l.Forcings, forcings)
	l.PlannedUnixMs = max(unixMs, l.PlannedUnixMs+1)
	for len(l.JoinedUnixMs) < len(m.Servers) {
		l.JoinedUnixMs = append(l.JoinedUnixMs, l.PlannedUnixMs)
	}
}

// Outlive records that this map was planned after a process began.
func (m *SiteMap) Outlive(boot uint64) {
	l := m.LineageNow()
	if !l.PlannedBy(boot) {
		l.Planners = append(l.Planners, uint32(boot))
	}
	if len(l.Planners) > mostPlanners {
		l.Planners, l.EarlierPlanners = l.Planners[1:], l.EarlierPlanners+1
	}
	m.Lineage = l
}

// PlannedBy reports whether one of this history's maps was planned by a process, or for it.
func (l *Lineage) PlannedBy(boot uint64) bool { return slices.Contains(l.GetPlanners(), uint32(boot)) }

// leftBefore reports whether this history has a planner that a later one lacks. That takes no clock.
// A forced recovery may lose a map, so histories with one between them are not compared.
func (l *Lineage) leftBefore(later *Lineage) bool {
	if len(l.GetPlanners()) == 0 || l.Forcings != later.GetForcings() {
		return false
	}
	last := len(l.Planners) - 1
	i := int(l.EarlierPlanners) + last - int(later.GetEarlierPlanners())
	return i >= len(later.GetPlanners()) || i >= 0 && later.Planners[i] != l.Planners[last]
}

// Forgot reports whether this history of a site went on without a server that had joined in the other.
// It did if it was forced more often, since it is then no ancestor. The times show it even if the planners
// are too far apart to compare. They only rise, so no wrong clock can feign it.
func (l *Lineage) Forgot(other *Lineage) bool {
	own := l.GetJoinedUnixMs()
	for i, joined := range other.GetJoinedUnixMs() {
		if i == len(own) {
			return l.GetForcings() > other.GetForcings() || l.leftBefore(other) || l.GetPlannedUnixMs() > 0 && joined <= l.PlannedUnixMs
		}
		if joined != own[i] {
			return joined < own[i]
		}
	}
	return false
}

// GivesWayTo reports whether this is the one of two histories that must stop: the one that an operator has given up, or else the one that forgot.
func (l *Lineage) GivesWayTo(other *Lineage) bool {
	if l.GetForcings() != other.GetForcings() {
		return l.GetForcings() < other.GetForcings() && l.Forks(other)
	}
	return l.Forgot(other)
}

// Forks reports whether two maps of one site are of different histories.
func (l *Lineage) Forks(other *Lineage) bool { return l.Forgot(other) || other.Forgot(l) }

// Last returns the time of the latest abandonment, or zero.
func (a *Abandonments) Last() int64 {
	if times := a.GetUnixMs(); len(times) > 0 {
		return times[len(times)-1]
	}
	return 0
}

// Forks reports whether each list has an abandonment that the other lacks.
func (a *Abandonments) Forks(other *Abandonments) bool {
	shared := min(len(a.GetUnixMs()), len(other.GetUnixMs()))
	return !slices.Equal(a.GetUnixMs()[:shared], other.GetUnixMs()[:shared])
}
