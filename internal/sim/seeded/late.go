package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// A long cut's requests have lived out their time twice over before it heals.
	timeToLive = 2 * time.Second
	// lastAttempt is how long their callers may go on trying.
	lastAttempt     = time.Second
	shortestLongCut = 7 * time.Second
	// lookUpTime is the end of a long cut, in which its requests are looked up.
	lookUpTime = time.Second
	// insistence is how long after the day an operator goes on asking.
	insistence = scenario.Settling / 2
)

// isolate parts a process from all other servers and workers for a time. Callers and tractors still reach it.
// It returns a client that starts at that process, and may fail over to others.
func (m *meddler) isolate(day context.Context, victim *machine, lasts time.Duration, failOver bool) (through *client.Client, awaitHealing func()) {
	each := func(change func(a, b string)) {
		for _, other := range m.machines {
			change(victim.cfg.Name, other.cfg.Name)
		}
	}
	each(m.network.CutBoth)
	var healing sync.WaitGroup
	healing.Go(func() {
		syncx.Sleep(day, lasts)
		each(m.network.HealBoth)
	})
	addresses := []string{victim.cfg.APIListen}
	if failOver {
		addresses = append(addresses, m.apartFrom(victim).Addresses...)
	}
	through = connect(m.callersOf(victim), addresses)
	return through, func() {
		healing.Wait()
		_ = through.Close() // Its calls have ended.
	}
}

func connect(site *reach.Site, addresses []string) *client.Client {
	c, err := site.Connect(addresses)
	if err != nil {
		panic(err) // Only a bad address or credential fails.
	}
	return c
}

// apartFrom is a process's site without it.
func (m *meddler) apartFrom(victim *machine) *reach.Site {
	rest := *m.callersOf(victim)
	rest.Addresses = slices.DeleteFunc(slices.Clone(rest.Addresses), func(address string) bool { return address == victim.cfg.APIListen })
	return &rest
}

// probe is a step for a subject that is not in the scenario, so that the checker need not know of it.
func probe(site string, subject int, id string) *tesselv1.SendRequest {
	request, _ := behaviour.Request(fmt.Sprintf("%s/%s/probe%d", site, scenario.Kind, subject), new(scenario.Step), 0)
	request.RequestId = id
	return request
}

// staleRequest is one that its shard had not heard of, well after its time to live had ended.
type staleRequest struct {
	*tesselv1.GetOutcomeRequest
	sent, missed time.Time
}

func (m *meddler) cutLong(day context.Context, d dice, victim *machine, lasts time.Duration) {
	m.log.Info(string(LongCut), "server", victim.cfg.Name, "for", lasts)
	lookUpAt := time.Now().Add(lasts - lookUpTime)
	through, awaitHealing := m.isolate(day, victim, lasts, false)
	defer awaitHealing()
	others := connect(m.callersOf(victim), m.apartFrom(victim).Addresses)
	defer others.Close()
	var callers sync.WaitGroup
	defer callers.Wait()
	for i := range 4 {
		request, delay, patience := probe(pick(d, m.sites...).name, i, fmt.Sprint("short-lived-", d.Uint32())), d.upTo(time.Second), d.upTo(lastAttempt)
		request.QueueSeconds = uint32(timeToLive / time.Second)
		callers.Go(func() {
			time.Sleep(delay)
			stale := staleRequest{GetOutcomeRequest: &tesselv1.GetOutcomeRequest{Subject: request.Subject, RequestId: request.RequestId}, sent: time.Now()}
			sending, cancel := context.WithTimeout(day, patience)
			defer cancel()
			_, _ = through.Send(sending, request) // Only the look-up tells what became of it.
			time.Sleep(time.Until(lookUpAt))
			stale.missed = time.Now()
			if _, err := others.API().GetOutcome(day, stale.GetOutcomeRequest); refusal.Is(err, refusal.NotFound) {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.stale = append(m.stale, stale)
			}
		})
	}
}

// demandExpiry fails if a stale request ran after all.
func (m *meddler) demandExpiry(ctx context.Context) (err error) {
	for _, stale := range m.stale {
		receipt, unanswered := m.cluster.Sites[0].Client.API().GetOutcome(ctx, stale.GetOutcomeRequest)
		if !refusal.Is(unanswered, refusal.NotFound) {
			err = errors.Join(err, unanswered)
		}
		if receipt.GetStatus() == tesselv1.Status_SAVED {
			err = errors.Join(err, fmt.Errorf("a request to %s with %v to live was saved, though a lookup had denied it after %v",
				stale.Subject, timeToLive, stale.missed.Sub(stale.sent)))
		}
	}
	return err
}

// order is one decision of an operator.
type order func(context.Context, tesselv1.AdminClient) error

func orderOf[Request, Reply any](method func(tesselv1.AdminClient, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) order {
	return func(ctx context.Context, admin tesselv1.AdminClient) error {
		_, err := method(admin, ctx, request)
		return err
	}
}

// callLate gives the first of some orders to a server that is cut off, the second to the others, and any third once the cut has healed.
func (m *meddler) callLate(day context.Context, d dice, victim *machine, lasts time.Duration) {
	what, orders := m.drawOrders(day, d, victim.site)
	m.log.Info(string(LateCall), "through", victim.cfg.Name, "orders", what, "for", lasts)
	through, awaitHealing := m.isolate(day, victim, lasts, d.oneIn(2))
	others := connect(m.callersOf(victim), m.apartFrom(victim).Addresses)
	defer others.Close()
	insisting, cancel := context.WithTimeout(context.WithoutCancel(day), m.plan.Duration+insistence)
	defer cancel()
	insist := func(o order) {
		_ = syncx.Insist(insisting, lookEvery, func() error { // The ledger has every answer.
			if err := o(insisting, m.decisions.watch(others)); !refusal.Is(err, refusal.WrongState) && !refusal.Is(err, refusal.NotFound) {
				return err
			}
			return nil
		})
	}
	time.Sleep(d.upTo(lasts / 4))
	first, giveUp := context.WithTimeout(day, d.upTo(lasts/2))
	defer giveUp()
	_ = orders[0](first, m.decisions.watch(through))
	insist(orders[1])
	awaitHealing()
	for _, last := range orders[2:] {
		syncx.Sleep(day, d.upTo(time.Second))
		insist(last)
	}
}

func (m *meddler) drawOrders(day context.Context, d dice, s *site) (what string, orders []order) {
	type admin = tesselv1.AdminClient
	planned := m.plan.Sites[slices.Index(m.sites, s)]
	server, subject := pick(d, s.machines...), m.cluster.IDs[pick(d, planned.Subjects...)]
	drain, undrain := orderOf(admin.DrainServer, server.request()), orderOf(admin.UndrainServer, server.request())
	move := func(subject, to string) order {
		return orderOf(admin.MoveSubject, &tesselv1.MoveSubjectRequest{Subject: subject, To: to, By: operator})
	}
	// A tractor that no fault strikes must make every step of its own, which it cannot if it is docked and offline.
	tractors := slices.DeleteFunc(slices.Clone(planned.Tractors), func(n uint32) bool { return !m.plan.Strikes(n, func(*scenario.Fault) bool { return true }) })
	switch choice := d.IntN(8); {
	case choice == 0:
		return "remove, undrain " + server.cfg.Name, []order{orderOf(admin.RemoveServer, server.request()), undrain}
	case choice == 1 && !m.mayRemove():
		return "undrain, drain " + server.cfg.Name, []order{undrain, drain}
	case choice == 2:
		return "pin, unpin " + subject, []order{move(subject, server.cfg.Name), move(subject, "")}
	case choice == 3:
		described, _ := m.callersOf(server).Client.API().Describe(day, &tesselv1.DescribeRequest{Subject: subject}) // Or it names no epoch.
		takeOver := &tesselv1.TakeOverSubjectRequest{Subject: subject, Epoch: described.GetEpoch(), To: server.cfg.Name, By: operator, Reason: "a hunch"}
		return "take over, unpin " + subject, []order{orderOf(admin.TakeOverSubject, takeOver), move(subject, "")}
	case choice >= 5 && len(tractors) > 0:
		tractor := pick(d, tractors...)
		subject = m.cluster.IDs[tractor]
		dock, undock := orderOf(admin.MoveSubject, &tesselv1.MoveSubjectRequest{Subject: subject, ToAnyServer: true, By: operator}), move(subject, m.plan.TractorName(tractor))
		if choice == 5 {
			return "undock, dock, undock " + subject, []order{undock, dock, undock}
		}
		return "dock, undock " + subject, []order{dock, undock}
	}
	return "drain, undrain " + server.cfg.Name, []order{drain, undrain}
}

// mayRemove reports whether the day has a removal, which a server that stays drained could hold up for good.
func (m *meddler) mayRemove() bool {
	return slices.ContainsFunc(m.day.Mischief, func(mischief Mischief) bool { return mischief.Kind == Remove || mischief.Kind == Dither })
}
