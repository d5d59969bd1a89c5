package uplink

import (
	"errors"
	"time"
)

// spreadTicks spaces the attempts to reach another room, since each costs the spare link and that room may be down.
const spreadTicks = int(30 * time.Second / tick)

// noteRoom remembers a server's room. News of one may show a better place for the spare link.
func (c *Client) noteRoom(address, room string) {
	if known, met := c.rooms[address]; !met || known != room {
		c.rooms[address], c.spreadAt = room, 0
	}
}

// spread gives up a spare link that would go with the room of the one in use.
func (c *Client) spread() {
	if c.session == nil || c.leader != "" && c.linkTo(c.leader) != nil || c.ticks < c.spreadAt {
		return
	}
	room := c.rooms[c.session.link.address]
	for _, spare := range c.links {
		if spare.inUse() || !spare.lively || room == "" {
			continue
		}
		if c.rooms[spare.address] != room {
			return
		}
		for i := range c.cfg.Servers {
			if at := (c.nextServer + i) % len(c.cfg.Servers); c.rooms[c.cfg.Servers[at]] != room {
				c.nextServer, c.spreadAt = at, c.ticks+spreadTicks
				spare.end(errors.New("both links lead to one room"))
				return
			}
		}
	}
}
