package multiraft

import (
	"context"
	"time"
)

// A copy is urgent if its group cannot save without it, as after a restore. The copy rate is there to
// spare callers' steps, and such a group has none. So it goes at full speed, and other copies stand back.
const (
	// urgentLull is how long urgent copies must be still before the others go on. So one that is stuck holds nobody back.
	urgentLull = 100 * time.Millisecond
	// longestYield is the most that a chunk waits for that, so that its stream is never taken for idle.
	longestYield = 2 * time.Second
)

// needsToSave reports whether a voter's copy is urgent. It counts on those that have or had an urgent one in this term, so a group
// of three has only one. It does not ask who is caught up, since a new leader does not know that yet.
func (g *Group) needsToSave(to NodeID, term uint64) bool {
	able := []NodeID{g.self}
	for _, id := range except(g.members.voters, g.self, to) {
		p := g.peer(id)
		if g.live(id) && (p.copyUrgent && p.copyTerm == term || !p.copying && !p.recovering) {
			able = append(able, id)
		}
	}
	return g.members.isVoter(to) && !g.members.isQuorum(able)
}

func (e *Engine) paceUrgent(bytes int) error {
	if bytes > 0 {
		e.urgentAt.Store(new(time.Now()))
	}
	return nil
}

// paceOrdinary lets small chunks pass urgent copies. An offer is one, and a replica that gets none raises the term.
func (e *Engine) paceOrdinary(ctx context.Context, bytes int) error {
	for waited := time.Duration(0); bytes == maxChunk && waited < longestYield && e.urgentMoves(); waited += urgentLull {
		select {
		case <-time.After(urgentLull):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return e.copyBudget.WaitN(ctx, bytes)
}

func (e *Engine) urgentMoves() bool {
	at := e.urgentAt.Load()
	return at != nil && time.Since(*at) < urgentLull
}
