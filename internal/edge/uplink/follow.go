package uplink

import (
	"errors"
	"slices"
	"time"
)

// seekTicks spaces the attempts to reach the leader, since each costs the spare link.
const seekTicks = int(5 * time.Second / tick)

// follow moves the session to the server that leads its shard, which spares each
// step a hop. It waits until no call is open, so the session's users notice nothing.
func (c *Client) follow() {
	s := c.session
	if s == nil || c.leader == "" || c.leader == s.link.address {
		return
	}
	switch to := c.linkTo(c.leader); {
	case to == nil:
		c.seekLeader()
	case to.lively && to.ctx.Err() == nil && len(s.calls) == 0:
		from := s.link
		c.attachments++
		s.link, s.attachment, s.credit, c.spreadAt = to, c.attachments, 0, 0
		from.heartbeat()
		to.heartbeat()
	}
}

// seekLeader gives up the spare link for one to the leader, if the tractor was given that address.
func (c *Client) seekLeader() {
	at := slices.Index(c.cfg.Servers, c.leader)
	if at < 0 || c.ticks < c.seekAt {
		return
	}
	c.nextServer, c.seekAt = at, c.ticks+seekTicks
	for _, l := range c.links {
		if !l.inUse() {
			l.end(errors.New("another server leads the shard"))
		}
	}
}

func (c *Client) linkTo(address string) *link {
	if i := slices.IndexFunc(c.links, func(l *link) bool { return l.address == address }); i >= 0 {
		return c.links[i]
	}
	return nil
}
