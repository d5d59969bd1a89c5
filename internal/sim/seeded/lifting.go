package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	lifters = 6
	// carrier is the tractor that holds the first of them.
	carrier = "carrier"
)

// lifting is the end of a day on which saved steps are lost, with the load that goes on meanwhile.
type lifting struct {
	*forgetting
	dice
	tractor *edge.Tractor
	// vary, if set, changes each new job.
	vary func(*job)
	// sent has every request, so that it can be sent again.
	sent    []*tesselv1.SendRequest
	callers sync.WaitGroup
}

func (d *Day) losesHistory() bool { return d.has(Restore) || d.has(Abandonment) }

// loseHistory restores the first site, or abandons some of its servers, or does both in turn.
func (f *forgetting) loseHistory(ctx context.Context, endings []*ending) (_ []*ending, err error) {
	a := &lifting{forgetting: f}
	if err := a.startTractor(ctx); err != nil {
		return nil, err
	}
	defer a.tractor.Close()
	defer a.callers.Wait()
	if f.day.has(Restore) {
		if endings, err = a.loseSite(ctx, endings[0]); err != nil {
			return nil, fmt.Errorf("after a restore: %w", err)
		}
	}
	if !f.day.has(Abandonment) {
		return endings, nil
	}
	if err := a.loseSteps(ctx); err != nil {
		return nil, fmt.Errorf("after an abandonment: %w", err)
	}
	return endings[1:], nil
}

// demandLiftedOnce sends every request again. It demands that no job is lifted twice, that none which the site knows of is left waiting, and that new ones are lifted.
func (a *lifting) demandLiftedOnce(ctx context.Context) error {
	for _, request := range a.sent {
		a.send(ctx, request)
	}
	a.callers.Wait()
	return errors.Join(a.insist(ctx, a.demandIdle), a.demandNewLifts(ctx), a.lifts.breaches())
}

func (a *lifting) lifter(number int) string { return lifterAt(a.at, number) }

func lifterAt(site *reach.Site, number int) string {
	return fmt.Sprintf("%s/%s/%d", site.Name, lifterKind, number)
}

func (a *lifting) insist(ctx context.Context, demand func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	return syncx.Insist(ctx, lookEvery, func() error { return demand(ctx) })
}

func (a *lifting) startTractor(ctx context.Context) (err error) {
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
func (a *lifting) demandCarried(ctx context.Context) error {
	if now := a.tractor.Status(); !now.Holds || !now.Online || now.BacklogBytes > 0 {
		_, err := a.at.Client.Admin().MoveSubject(ctx, &tesselv1.MoveSubjectRequest{Subject: a.lifter(0), To: carrier})
		return errors.Join(fmt.Errorf("the tractor does not hold its subject: %+v", now), err)
	}
	return nil
}

func (a *lifting) demandRecovered(ctx context.Context) error {
	_, err := healthOf(ctx, a.at)
	return errors.Join(err, a.demandCarried(ctx))
}

// closeLoss gives the site the keys that the crane has seen, once it awaits no tractor.
func (a *lifting) closeLoss(ctx context.Context) error {
	admin := a.at.Client.Admin()
	loss, err := admin.GetLoss(ctx, new(tesselv1.GetLossRequest))
	if err != nil {
		return err
	}
	if refused := loss.CheckClosable(); refused != nil {
		return refused
	}
	closing := &tesselv1.CloseLossRequest{LossUnixMs: loss.UnixMs, By: "operator", Reason: "the crane's log"}
	for _, call := range a.lifts.made() {
		if call.Payload.Key != "" && strings.HasPrefix(call.Subject, a.at.Name+"/") {
			closing.Keys = append(closing.Keys, call.IdempotencyKey)
		}
	}
	closing.NoKeysMissing = len(closing.Keys) == 0
	_, err = admin.CloseLoss(ctx, closing)
	return err
}

// work sends jobs for a while. Most are dated, and any may be sent again.
func (a *lifting) work(ctx context.Context, lasts time.Duration) {
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(a.upTo(200 * time.Millisecond)) {
		j := job{Name: fmt.Sprint("job", len(a.sent))}
		for range a.IntN(4) {
			j.Hops = append(j.Hops, pick(a.dice, hop{To: a.lifter(a.IntN(lifters))}, hop{Wait: a.upTo(3 * time.Second)}))
		}
		if a.vary != nil {
			a.vary(&j)
		}
		a.askSome(j)
		request, _ := a.lifts.do.Request(a.lifter(pick(a.dice, 0, a.IntN(lifters))), j, tessel.RequestID(j.Name), tessel.Queue(time.Hour))
		if a.sent = append(a.sent, request); len(a.sent)%4 > 0 {
			request.FirstSentUnixMs = time.Now().UnixMilli()
		}
		a.send(ctx, request)
		if a.oneIn(10) {
			a.lifts.setAway(a.oneIn(2))
		}
	}
}

// askSome makes questions of half of a job's messages. It has dice of its own, as every extra does.
func (a *lifting) askSome(j job) {
	own := newDice(a.day.Seed, xxhash.Sum64String(j.Name))
	for i, next := range j.Hops {
		if a.day.asks() && next.To != "" && own.oneIn(2) {
			j.Hops[i].Wait, j.Hops[i].Within = pick(own, 0, own.upTo(3*time.Second)), own.upTo(4*time.Second)
		}
	}
}

// send gives a request to the site, to its tractor, or to both.
func (a *lifting) send(ctx context.Context, request *tesselv1.SendRequest) {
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

// demandIdle fails while a lifter has work that is neither done, in doubt nor parked for a ruling.
func (a *lifting) demandIdle(ctx context.Context) error {
	for i := range lifters * len(a.cluster.Sites) {
		at := a.cluster.Sites[i/lifters]
		switch found, err := at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: lifterAt(at, i%lifters)}); {
		case refusal.Is(err, refusal.NotFound):
		case err != nil:
			return err
		case found.InboxCount+found.UndeliveredCount+found.QuestionsCount > 0 || len(found.Timers) > 0 || slices.ContainsFunc(found.Owes, isOpen):
			return fmt.Errorf("work is left waiting: %v", found)
		}
	}
	return nil
}

// demandNewLifts has each lifter pass a job on, to one that no parked message can hold up.
func (a *lifting) demandNewLifts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	var names []string
	for number := range lifters {
		for _, hops := range [][]hop{nil, {{Wait: time.Second}, {To: a.lifter(lifters)}}} {
			j := job{Name: fmt.Sprint("new", len(a.sent), "-", len(names)), Hops: hops}
			if _, _, err := a.lifts.do.Send(ctx, a.at.Client, a.lifter(number), j, tessel.Queue(time.Hour)); err != nil {
				return fmt.Errorf("a new request to %s: %w", a.lifter(number), err)
			}
			names = append(names, j.Name)
		}
	}
	return syncx.Insist(ctx, lookEvery, func() error {
		if names = slices.DeleteFunc(names, a.lifts.lifted); len(names) > 0 {
			return fmt.Errorf("the new jobs %v were not lifted", names)
		}
		return nil
	})
}
