package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A server that returns has seconds of work to apply, and would take every core for it. Where other processes
// need those, its groups take turns on one, for as long as nobody waits for them. See journal/a-gentle-return.md.

// gentleFor bounds that, so that a server which cannot gain on one core is soon fit for the next failure.
const gentleFor = 5 * time.Second

// replay is an applier's part in that.
type replay struct {
	// mayWait is set by the loop, which rings needed when it clears it.
	mayWait atomic.Bool
	needed  syncx.Bell
}

// reviewReplay runs at each poll and change of leader, and before the applier is woken.
func (g *Group) reviewReplay() {
	r := &g.applier.replay
	if mayWait := g.engine.now < gentleFor && g.replayMayWait(); r.mayWait.Swap(mayWait) && !mayWait {
		r.needed.Ring()
	}
}

func (g *Group) replayMayWait() bool {
	led := !g.leads() && (g.leadership.Leader != 0 || g.restart.recovering)
	return led && g.applier.wanted <= g.applied.index && !g.backlogged() && !slices.ContainsFunc(g.members.voters, g.engine.suspect)
}

// awaitReplayTurn returns what to call once the applier has done its work.
func (a *applier) awaitReplayTurn() (done func()) {
	e := a.group.engine
	for a.replay.mayWait.Load() && e.config.Crowded != nil && e.config.Crowded() {
		select {
		case e.replayTurn <- struct{}{}:
			return func() { <-e.replayTurn }
		case <-a.replay.needed:
		case <-a.group.ctx.Done():
			return func() {}
		}
	}
	return func() {}
}
