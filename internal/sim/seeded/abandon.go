package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	lifters = 6
	// carrier is the tractor that holds the first of them.
	carrier = "carrier"
)

// abandoning is the end of a day on which servers are given up under load, with steps that only they had.
type abandoning struct {
	*forgetting
	dice
	tractor *edge.Tractor
	// sent has every request, so that it can be sent again.
	sent    []*tesselv1.SendRequest
	callers sync.WaitGroup
}

// loseSteps demands that no job is lifted twice, that none which the site knows of is left waiting, and that new ones are lifted.
func (f *forgetting) loseSteps(ctx context.Context) (err error) {
	a := &abandoning{forgetting: f}
	a.dice, _ = f.day.diceOf(Abandonment)
	finishing, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	if f.day.has(Upgrade) { // Until then, pending work runs again.
		f.finish(finishing)
	}
	if err := a.startTractor(ctx); err != nil {
		return err
	}
	defer a.tractor.Close()
	defer a.callers.Wait()
	for range a.between(1, 2) {
		if err := a.abandon(ctx); err != nil {
			return fmt.Errorf("after an abandonment: %w", err)
		}
	}
	for _, request := range a.sent {
		a.send(ctx, request)
	}
	a.callers.Wait()
	err = errors.Join(a.insist(ctx, a.demandIdle), a.demandNewLifts(ctx))
	for name, times := range a.lifts.counts() {
		if times > 1 {
			err = errors.Join(err, fmt.Errorf("after an abandonment, %s was lifted %d times", name, times))
		}
	}
	return err
}

func (a *abandoning) lifter(number int) string {
	return fmt.Sprintf("%s/%s/%d", a.at.Name, lifterKind, number)
}

func (a *abandoning) insist(ctx context.Context, demand func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	return syncx.Insist(ctx, lookEvery, func() error { return demand(ctx) })
}

func (a *abandoning) startTractor(ctx context.Context) (err error) {
	a.tractor, err = edge.Start(edge.Config{
		Name: carrier, Subject: a.lifter(0), Servers: a.at.Addresses, DataDir: dataDir, Kinds: []kind.Hosted{a.lifts.hosted}, Log: a.log.With("tractor", carrier),
		Env: env.Env{Machine: carrier, Hardware: carrier, FS: vfs.NewMem(), Net: a.network.Boot(carrier), Clock: fault.NewFakeClock()},
	})
	if err != nil {
		return err
	}
	if err = a.insist(ctx, a.demandCarried); err != nil {
		return errors.Join(err, a.tractor.Close())
	}
	return nil
}

// demandCarried also gives the subject back, in case a takeover has survived.
func (a *abandoning) demandCarried(ctx context.Context) error {
	if now := a.tractor.Status(); !now.Holds || !now.Online || now.BacklogBytes > 0 {
		_, err := a.at.Client.Admin().MoveSubject(ctx, &tesselv1.MoveSubjectRequest{Subject: a.lifter(0), To: carrier})
		return errors.Join(fmt.Errorf("the tractor does not hold its subject: %+v", now), err)
	}
	return nil
}

// work sends jobs for a while. Each is dated, so it may be sent again.
func (a *abandoning) work(ctx context.Context, lasts time.Duration) {
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(a.upTo(200 * time.Millisecond)) {
		j := job{Name: fmt.Sprint("job", len(a.sent))}
		for range a.IntN(4) {
			j.Hops = append(j.Hops, pick(a.dice, hop{To: a.lifter(a.IntN(lifters))}, hop{Wait: a.upTo(3 * time.Second)}))
		}
		request, _ := a.lifts.do.Request(a.lifter(pick(a.dice, 0, a.IntN(lifters))), j, tessel.RequestID(j.Name), tessel.Queue(time.Hour))
		request.FirstSentUnixMs, a.sent = time.Now().UnixMilli(), append(a.sent, request)
		a.send(ctx, request)
		if a.oneIn(10) {
			a.lifts.setAway(a.oneIn(2))
		}
	}
}

// send gives a request to the site, to its tractor, or to both.
func (a *abandoning) send(ctx context.Context, request *tesselv1.SendRequest) {
	ways := []tessel.Sender{a.at.Client}
	if request.Subject == a.lifter(0) {
		ways = pick(a.dice, ways, []tessel.Sender{a.tractor}, append(ways, a.tractor))
	}
	for _, way := range ways {
		a.callers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, scenario.GiveUpAfter)
			defer cancel()
			_, _ = way.Send(ctx, request) // Any answer will do, since it is the lifts that are judged.
		})
	}
}

// abandon has one replica of a shard fall behind, and then gives up the servers of the other two.
func (a *abandoning) abandon(ctx context.Context) error {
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
	return a.insist(ctx, func(ctx context.Context) error {
		_, err := healthOf(ctx, a.at)
		return errors.Join(err, a.demandCarried(ctx))
	})
}

// giveUp names the lost servers on most days, and the survivor may then crash at once. They come back empty.
func (a *abandoning) giveUp(ctx context.Context, survivor *machine, lost []string) {
	if !a.oneIn(3) {
		answer, err := a.at.Client.Admin().AbandonServers(ctx, &tesselv1.AbandonRequest{Servers: lost, Yes: true})
		if a.log.Info("abandoning", "answer", answer, "error", err); a.oneIn(3) {
			time.Sleep(a.upTo(20 * time.Millisecond))
			survivor.reboot(scenario.DiskSynced)
		}
	}
	for _, name := range lost {
		_ = a.named(name).Start(scenario.DiskEmpty)
	}
	a.acceptLoss(ctx)
}

// demandIdle fails while a lifter has work that is neither done, in doubt nor parked for a ruling.
func (a *abandoning) demandIdle(ctx context.Context) error {
	for number := range lifters {
		switch found, err := a.at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: a.lifter(number)}); {
		case refusal.Is(err, refusal.NotFound):
		case err != nil:
			return err
		case found.InboxCount+found.UndeliveredCount > 0 || len(found.Timers) > 0 || slices.ContainsFunc(found.Owes, isOpen):
			return fmt.Errorf("after an abandonment, work is left waiting: %v", found)
		}
	}
	return nil
}

// demandNewLifts has each lifter pass a job on, to one that no parked message can hold up.
func (a *abandoning) demandNewLifts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	var names []string
	for number := range lifters {
		for _, hops := range [][]hop{nil, {{Wait: time.Second}, {To: a.lifter(lifters)}}} {
			j := job{fmt.Sprint("new", len(names)), hops}
			if _, _, err := a.lifts.do.Send(ctx, a.at.Client, a.lifter(number), j, tessel.Queue(time.Hour)); err != nil {
				return fmt.Errorf("after an abandonment, a new request to %s: %w", a.lifter(number), err)
			}
			names = append(names, j.Name)
		}
	}
	return syncx.Insist(ctx, lookEvery, func() error {
		lifted := a.lifts.counts()
		if names = slices.DeleteFunc(names, func(name string) bool { return lifted[name] > 0 }); len(names) > 0 {
			return fmt.Errorf("after an abandonment, the new jobs %v were not lifted", names)
		}
		return nil
	})
}
