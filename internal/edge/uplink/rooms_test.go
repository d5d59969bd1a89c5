package uplink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSpareLinkGoesToAnotherRoom(t *testing.T) {
	// Each address begins with its room.
	c := &Client{cfg: Config{Servers: []string{"a1", "a2", "a3", "b1"}}, rooms: map[string]string{}}
	dial := func() *link {
		l := c.addLink(t.Context())
		l.lively = true
		c.noteRoom(l.address, l.address[:1])
		return l
	}
	settle := func() *link {
		for {
			spare := dial()
			if c.spread(); spare.ctx.Err() == nil {
				return spare
			}
			c.dropLink(spare)
		}
	}
	c.session = &Session{link: dial()}
	spare := settle()
	require.Equal(t, "b1", spare.address)

	c.dropLink(spare)
	c.dropLink(settle())
	spare = settle()
	require.Equal(t, "a2", spare.address, "while the other room is down, a spare in this one is better than none")
	c.ticks += spreadTicks
	c.spread()
	c.dropLink(spare)
	require.Equal(t, "b1", settle().address)
}
