package node

import (
	"time"

	"github.com/tessel-freight/tessel/internal/limp"
	"github.com/tessel-freight/tessel/internal/upkeep"
)

// watchSlowness has this server give up its work while it is much slower than its peers.
func (n *lifetime) watchSlowness() *limp.Watcher {
	return limp.New(limp.Config{
		Mesh: n.mesh, Roster: n.roster, Flushes: n.groups.flushes, CPUTime: n.cfg.Env.CPUTime, Log: n.cfg.Log,
		Changed: func(v limp.Verdict) { n.upkeep.SetSlowness(upkeep.Slowness(v)) },
	})
}

func (g *groups) flushes() (uint64, time.Duration) {
	if engine := g.engine.Load(); engine != nil {
		return engine.Flushes()
	}
	return 0, 0
}
