package node

import (
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/reconciler"
	"github.com/tessel-freight/tessel/internal/cluster/slowness"
)

// watchSlowness has this server give up its work while it is much slower than its peers.
func (n *lifetime) watchSlowness() *slowness.Watcher {
	return slowness.New(slowness.Config{
		Mesh: n.mesh, Roster: n.roster, Flushes: n.groups.flushes, CPUTime: n.cfg.Env.CPUTime, Cores: n.cfg.Env.Cores, Log: n.cfg.Log,
		Changed: func(v slowness.Verdict) { n.upkeep.SetSlowness(reconciler.Slowness(v)) },
	})
}

func (g *groups) flushes() (uint64, time.Duration) {
	if engine := g.engine.Load(); engine != nil {
		return engine.Flushes()
	}
	return 0, 0
}
