package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const (
	// longFreeze is less than an abandonment takes, throughout which its servers must be silent.
	longFreeze = 3 * time.Second
	// thawPatience is how long a server that was frozen waits to hear from the others again.
	thawPatience = 3 * time.Second
	thawCallTime = 50 * time.Millisecond
)

// thaw finds out, after a long freeze, whether the site has gone on without this server.
type thaw struct {
	// lastPass belongs to the engine's loop.
	lastPass *time.Duration
	// freezes counts the long ones, and heardAfter is the last after which the site has been asked.
	freezes, heardAfter atomic.Uint64
	began               syncx.Bell
}

// thawing notices a freeze by itself, since a task that watched for one might wake after the engine.
func (g *groups) thawing() bool {
	t, now := &g.thaw, g.node.cfg.Env.Clock.Uptime()
	if t.lastPass == nil {
		t.lastPass = new(now)
	}
	if now-*t.lastPass >= longFreeze {
		t.freezes.Add(1)
		t.began.Ring()
	}
	*t.lastPass = now
	return t.freezes.Load() != t.heardAfter.Load()
}

func (g *groups) followThaws(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.thaw.began:
		}
		freezes := g.thaw.freezes.Load()
		g.hearServers(ctx)
		g.thaw.heardAfter.Store(freezes)
	}
}

// hearServers returns once the view has fresh word of every server, or it has waited long enough.
func (g *groups) hearServers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, thawPatience)
	defer cancel()
	for unheard := g.servers(); len(unheard) > 0 && ctx.Err() == nil; {
		call, end := context.WithTimeout(ctx, thawCallTime)
		asked := g.node.roster.View()
		_, missing := g.node.roster.CallRoll(call)
		unheard = slices.DeleteFunc(unheard, func(id multiraft.NodeID) bool {
			name := g.transport().name(id)
			return asked.Heard[name].Presence != nil && !slices.Contains(missing, name)
		})
		if len(unheard) > 0 {
			<-call.Done()
		}
		end()
	}
}
