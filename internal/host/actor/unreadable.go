package actor

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// noteUnperformed lists a subject whose commitment waits for other code or settings, and arranges to look again.
func (a *Subject) noteUnperformed(c *tesselv1.Commitment, why string) {
	a.shard.Unperformed.Note(a.ID, fmt.Sprintf("%q on %s: %s", c.Promise.Action, a.Self().Name, why), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}

// noteAshore lists a subject whose commitment waits for a tractor, and arranges to look again.
func (a *Subject) noteAshore(c *tesselv1.Commitment) {
	a.shard.Ashore.Note(a.ID, fmt.Sprintf("%q on %s", c.Promise.Action, a.Self().Name), a.uptime())
	a.setAlarm(a.uptime() + unperformedEvery)
}
