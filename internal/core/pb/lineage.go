package pb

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

// Stamp marks a map that was planned from a copy of the one before, in a term of the control group.
func (m *SiteMap) Stamp(unixMs int64, term uint64) {
	l := m.LineageNow()
	l.Leaps = max(l.Leaps, Leaps(term))
	l.PlannedUnixMs = max(unixMs, l.PlannedUnixMs+1)
	for len(l.JoinedUnixMs) < len(m.Servers) {
		l.JoinedUnixMs = append(l.JoinedUnixMs, l.PlannedUnixMs)
	}
	m.Lineage = l
}

// Forgot reports whether this history of a site went on without a server that had joined in the other.
// Within one history the times only rise, so a wrong clock can hide that but never feign it.
func (l *Lineage) Forgot(other *Lineage) bool {
	own := l.GetJoinedUnixMs()
	for i, joined := range other.GetJoinedUnixMs() {
		if i == len(own) {
			return l.GetPlannedUnixMs() > 0 && joined <= l.PlannedUnixMs
		}
		if joined != own[i] {
			return joined < own[i]
		}
	}
	return false
}

// GivesWayTo reports whether this is the one of two histories that must stop: the one that an operator has given up, or else the one that forgot.
func (l *Lineage) GivesWayTo(other *Lineage) bool {
	if l.GetLeaps() != other.GetLeaps() {
		return l.GetLeaps() < other.GetLeaps() && l.Forks(other)
	}
	return l.Forgot(other)
}

// Forks reports whether two maps of one site are of different histories.
func (l *Lineage) Forks(other *Lineage) bool { return l.Forgot(other) || other.Forgot(l) }
