package node

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/expiry"
)

// expireHistory only ends a confirmation, on a server with no period.
func (n *lifetime) expireHistory() {
	g, cfg := n.groups, &n.cfg
	n.spawn(expiry.New(expiry.Config{
		Cluster: cfg.Cluster, Site: cfg.Site, Shards: cfg.Shards, Period: cfg.KeepHistory, IDMemory: cfg.IDMemory,
		Store: g.state, Replicas: g.shards, Roster: n.roster, Map: n.maps.Map, SaveBeginning: n.states.saveBeginning, SavedFloor: g.history.SavedFloor,
		Archive: g.archive(), Continuous: cfg.ContinuousBackup, TakesBackup: g.backups.Taking, Clock: n.clock, Log: cfg.Log,
		Full: g.lowOnRoom, PurgeStandbys: func(before time.Time) { n.warmFiles.AskPurge(before) },
		PurgeLog: func() {
			if engine := g.engine.Load(); engine != nil {
				engine.Purge()
			}
		},
	}).Run)
}

// answerExpiry returns nil unless this server leads the shard.
func (g *groups) answerExpiry(ctx context.Context, id uint32) *pb.Answer {
	n, r := g.node, g.shards.Get(id)
	if r == nil || g.shards.Query(ctx, id, pb.TimelineQuery()) == nil {
		return nil
	}
	if n.maps.Map().Active() < version.Expires {
		return shard.Refused(refusal.AwaitsFinish("expiry", version.Expires))
	}
	standing, err := expiry.Standing(r, n.maps.Map(), n.roster.View(), n.clock.Now())
	if err != nil {
		return nil // The store has failed or closed, and the next leader will answer.
	}
	return &pb.Answer{Answer: &pb.Answer_ExpiryStanding{ExpiryStanding: standing}}
}

// ConfirmPeriod gives each shard an operator's word that its history may expire after a period. 0 takes that back.
func (p *Process) ConfirmPeriod(ctx context.Context, period time.Duration) error {
	n := p.life.Load()
	command := expiry.Confirmation(n.maps.Map(), period, n.clock.Now())
	for shard := range uint32(n.cfg.Shards) {
		if result, err := n.router.Command(ctx, shard, command); err != nil {
			return err
		} else if result.Refusal != nil {
			return result.Refusal
		}
	}
	return nil
}

// Expiry is what this server reports of its part in that, or nil.
func (p *Process) Expiry() *pb.ExpiryReport {
	n := p.life.Load()
	return n.roster.View().Heard[n.cfg.Name].GetHistoryExpiry()
}
