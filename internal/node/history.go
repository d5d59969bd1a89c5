package node

import (
	"context"
	"io"

	"github.com/tessel-freight/tessel/internal/storage/expiry"
	"github.com/tessel-freight/tessel/internal/storage/history"
)

// keepHistory has the server seal, repair and scrub its shards' history.
func (g *groups) keepHistory() {
	n := g.node
	cfg := history.Config{
		Store: g.state, Replicas: g.shards, Roster: n.roster, Map: n.maps.Map, MayErase: n.maps.MayErase, MostRate: n.cfg.CopyRate, Clock: n.clock, Log: n.cfg.Log,
		Full: g.lowOnRoom, Independent: g.independent, SealWithin: expiry.SealWithin(n.cfg.KeepHistory),
		Dial: func(ctx context.Context, server string) (io.ReadWriteCloser, error) {
			return g.transport().connect(ctx, server, forSegments)
		},
	}
	if g.archiver != nil {
		cfg.Archive = g.archiver
	}
	g.history = history.Start(cfg)
}
