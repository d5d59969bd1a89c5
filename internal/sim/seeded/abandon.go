package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// loseSteps gives servers up under load, with steps that only they had.
func (a *lifting) loseSteps(ctx context.Context) error {
	a.dice, _ = a.day.diceOf(Abandonment)
	finishing, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	if a.day.has(Upgrade) { // Until then, pending work runs again.
		a.finish(finishing)
	}
	a.vary = func(j *job) {
		if len(a.sent)%3 == 0 {
			j.Key = fmt.Sprint("box", len(a.sent)%40)
		}
	}
	for range a.between(1, 2) {
		if err := a.abandon(ctx); err != nil {
			return err
		}
	}
	return a.demandLiftedOnce(ctx)
}

// abandon has one replica of a shard fall behind, and then gives up the servers of the other two.
func (a *lifting) abandon(ctx context.Context) error {
	status, err := healthOf(ctx, a.at)
	if err != nil {
		return err
	}
	replicas := slices.Clone(pick(a.dice, status.Shards...).Replicas)
	a.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	survivor, lost := a.named(replicas[0]), replicas[1:]
	a.log.Info(string(Abandonment), "survivor", replicas[0], "lost", lost)
	a.work(ctx, a.upTo(3*time.Second))
	cutOff := a.oneIn(2)
	if cutOff {
		a.network.CutBoth(carrier, fault.Anyone)
		a.work(ctx, a.upTo(2*time.Second))
	}
	switch a.IntN(4) {
	case 0: // It misses nothing.
	case 1:
		a.network.CutBoth(replicas[0], fault.Anyone)
	default:
		survivor.Kill()
	}
	if a.lifts.setAway(false); cutOff && a.oneIn(2) {
		a.callers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			_, _ = a.at.Client.Admin().TakeOverSubject(ctx, &tesselv1.TakeOverSubjectRequest{Subject: a.lifter(0), By: "operator"})
		})
	}
	a.work(ctx, a.upTo(5*time.Second))
	for _, name := range lost {
		a.named(name).Kill()
	}
	a.network.HealAll()
	if cutOff && a.oneIn(2) {
		a.network.CutBoth(carrier, fault.Anyone)
	}
	_ = survivor.Start(scenario.DiskSame) // A machine in memory always starts.
	a.work(ctx, 2*time.Second)
	a.giveUp(ctx, survivor, lost)
	a.network.HealAll()
	a.work(ctx, a.upTo(2*time.Second))
	a.lifts.setAway(false)
	return errors.Join(a.insist(ctx, a.demandRecovered), a.insist(ctx, a.closeLoss))
}

// giveUp names the lost servers on most days, and the survivor may then crash at once. They come back empty.
func (a *lifting) giveUp(ctx context.Context, survivor *machine, lost []string) {
	if !a.oneIn(3) {
		answer, err := a.at.Client.Admin().AbandonServers(ctx, &tesselv1.AbandonRequest{Servers: lost, Yes: true})
		if a.log.Info("abandoning", "answer", answer, "error", err); a.oneIn(3) && !a.day.has(NoOverride) {
			time.Sleep(a.upTo(20 * time.Millisecond))
			survivor.reboot(scenario.DiskSynced)
		}
	}
	for _, name := range lost {
		_ = a.named(name).Start(scenario.DiskEmpty)
	}
	a.acceptLoss(ctx)
}
