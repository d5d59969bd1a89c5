//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

func anyCut(rng *rand.Rand, these, others []string) *cut {
	return &cut{how: pick(rng, reset, silent, deaf), these: these, others: others}
}

func (at *site) names() []string {
	var all []string
	for _, n := range at.servers {
		all = append(all, n.name)
	}
	return all
}

// cutServers parts servers from each other, whatever else is being done to them. Callers still reach them all.
func (m *machine) cutServers(ctx context.Context, rng *rand.Rand) {
	var at *site
	var names []string
	made, felt := 0, 0
	part := func(these, others []string) {
		c := anyCut(rng, these, others)
		m.network.sever(c, func() { time.Sleep(between(rng, 300, 4000)) })
		if made++; c.felt.Load() {
			felt++
		}
		pause(ctx, between(rng, 0, 3000))
	}
	blows := []blow{
		{"cut a server off", func() { part(names[:1], names[1:]) }},
		{"cut a server off, the other way", func() { part(names[1:], names[:1]) }},
		{"cut one link", func() { part(names[:1], names[1:2]) }},
		{"cut two servers off", func() { part(slices.Concat(names[:2], m.Workers), names[2:]) }},
	}
	if len(m.sites) > 1 {
		blows = append(blows, blow{"cut a site off", func() { part(names, m.sites[1-slices.Index(m.sites, at)].names()) }})
	}
	m.deal(ctx, rng, func() string {
		at = pick(rng, m.sites...)
		names = at.names()
		rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names[0] + " (second: " + names[1] + ")"
	}, blows)
	m.t.Logf("%d of %d cuts between servers stopped traffic", felt, made)
	if felt == 0 {
		m.t.Error("the servers' links do not pass through the proxies")
	}
}
