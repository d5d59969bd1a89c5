package transport

import "github.com/tessel-freight/tessel/internal/platform/env"

// Packets counts those of the present link to a peer, so it starts again from zero with each link.
func (m *Mesh) Packets(to string) env.Packets {
	if l := m.linkTo(to); l != nil {
		return env.PacketsOf(l.conn)
	}
	return env.Packets{}
}
