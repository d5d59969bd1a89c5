package scenario

import (
	"time"

	"go.yaml.in/yaml/v3"
)

// Room is where a server stands. The zero Room is none.
type Room struct {
	Name string
	// RTT is the round trip from a far room to the rest of its site. It is 0 for a near one.
	RTT time.Duration
}

// assignRooms lets a later group's room replace an earlier one's.
func (p *Plan) assignRooms(groups []*group) {
	p.Rooms = map[uint32]Room{}
	for _, g := range groups {
		switch name, far := g.at["room"], g.at["far"]; {
		case name == nil && far != nil:
			fail(far, "far goes with room")
		case name != nil && g.class != "servers":
			fail(name, "room is for servers, not %s", g.class)
		case name != nil:
			p.putInRoom(g, name)
		}
	}
}

func (p *Plan) putInRoom(g *group, name *yaml.Node) {
	for _, server := range p.Groups[g.name].Servers {
		p.Rooms[server] = Room{text(name), optional(g.fields, "far", 0, positiveTime)}
	}
}
