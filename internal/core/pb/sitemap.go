package pb

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/version"
)

// ID returns a server's Raft id, or zero if the map does not list it.
func (m *SiteMap) ID(name string) uint64 {
	return uint64(slices.IndexFunc(m.GetServers(), func(s *Server) bool { return s.Name == name }) + 1)
}

// Server returns the server with a Raft id, or nil if the map does not list it.
func (m *SiteMap) Server(id uint64) *Server {
	if id == 0 || id > uint64(len(m.GetServers())) {
		return nil
	}
	return m.Servers[id-1]
}

// Names returns the names of the servers with these ids.
func (m *SiteMap) Names(ids []uint64) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = m.Server(id).GetName()
	}
	return names
}

// HasRooms reports whether the site keeps its replicas in different server rooms.
func (m *SiteMap) HasRooms() bool {
	return slices.ContainsFunc(m.GetServers(), func(s *Server) bool { return s.Room != "" })
}

// Keeps reports whether a server must have a replica of the group.
func (p *Placement) Keeps(id uint64) bool {
	return slices.Contains(p.Want, id) || slices.Contains(p.Leaving, id)
}

// HistoryHolders lists the servers that keep the group's segments.
func (p *Placement) HistoryHolders() []uint64 {
	holders := slices.Clone(p.Want)
	for _, former := range p.Formers {
		holders = append(holders, former.Server)
	}
	for _, id := range p.Leaving {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

// HoldsHistory reports whether a server must keep what it has of the group's segments.
func (p *Placement) HoldsHistory(id uint64) bool {
	return p.Keeps(id) || slices.ContainsFunc(p.Formers, func(f *Former) bool { return f.Server == id })
}

// Awaited returns the former holder whose history a server does not fetch yet, or nil.
func (p *Placement) Awaited(by uint64) *Former {
	if i := slices.IndexFunc(p.Formers, func(f *Former) bool { return f.StandIn == by }); i >= 0 && by == p.Waits && by != 0 {
		return p.Formers[i]
	}
	return nil
}

// Moving reports whether the group has yet to become what is wanted.
func (p *Placement) Moving() bool { return len(p.Leaving) > 0 }

// Logs is the format of the site's new batches. A stored map may name an earlier one than is still written.
func (m *SiteMap) Logs() uint32 { return max(m.GetLogFormat(), version.Oldest) }

// Active is the format that all of the site's shards accept.
func (m *SiteMap) Active() uint32 { return max(m.GetActiveFormat(), version.Oldest) }

// StartAt gives a new or restored site its format.
func (m *SiteMap) StartAt(format uint32) { m.LogFormat, m.ActiveFormat = format, format }
