package nemesis

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	operatorName = "tessel-sim"
	// askAgainAfter is the pause before a refused request is repeated.
	askAgainAfter = time.Second
	drainPoll     = 100 * time.Millisecond
	// undoPatience is how long the undoing of a drain or a takeover is repeated.
	undoPatience = scenario.Settling / 2
)

// insistOnAll does the same for some subjects, and warns if any is never accepted.
func (t *Timeline) insistOnAll(ctx context.Context, what string, subjects []uint32, request func(context.Context, uint32) error) {
	left := slices.Clone(subjects)
	err := syncx.Insist(ctx, askAgainAfter, func() (refused error) {
		var mu sync.Mutex
		accepted := map[uint32]bool{}
		stopped := reach.Each(ctx, askers, left, func(ctx context.Context, _ int, subject uint32) error {
			err := request(ctx, subject)
			mu.Lock()
			defer mu.Unlock()
			if accepted[subject] = err == nil; err != nil {
				refused = err
			}
			return nil
		})
		left = slices.DeleteFunc(left, func(subject uint32) bool { return accepted[subject] })
		if refused == nil {
			return stopped
		}
		return refused
	})
	if err != nil {
		t.Warn("%s of %d of %d subjects was never accepted: %v", what, len(left), len(subjects), err)
	}
}

// move, like oust, waits for its answer though the fault ends. Or it might land after its own undoing.
func (t *Timeline) move(ctx context.Context, subject uint32, request *tesselv1.MoveSubjectRequest) error {
	request.Subject, request.By = t.Cluster.IDs[subject], operatorName
	_, err := reach.Ask(context.WithoutCancel(ctx), t.operators[t.plan.SiteOf(subject)], tesselv1.AdminClient.MoveSubject, request)
	return err
}

func (t *Timeline) dock(tractors []uint32) act {
	return act{
		strike: func(ctx context.Context) error {
			t.keepAway(tractors, 1)
			t.insistOnAll(ctx, "the dock", tractors, func(ctx context.Context, tractor uint32) error {
				return t.move(ctx, tractor, &tesselv1.MoveSubjectRequest{ToAnyServer: true})
			})
			return nil
		},
		lift: func(ctx context.Context) error {
			t.giveBack(ctx, tractors)
			return nil
		},
	}
}

func (t *Timeline) keepAway(tractors []uint32, sign int32) {
	for _, tractor := range tractors {
		t.aways[tractor].Add(sign)
	}
}

// giveBack moves subjects to their tractors, once the last dock or takeover of each
// has ended. It outlasts the timeline, since a tractor may be away until then.
func (t *Timeline) giveBack(ctx context.Context, tractors []uint32) {
	t.keepAway(tractors, -1)
	ctx, cancel := context.WithTimeout(ctx, time.Duration(t.end-t.Cluster.Now())+undoPatience)
	defer cancel()
	t.insistOnAll(ctx, "the move back to the tractor", tractors, func(ctx context.Context, tractor uint32) error {
		if t.aways[tractor].Load() > 0 {
			return nil
		}
		return t.move(ctx, tractor, &tesselv1.MoveSubjectRequest{To: t.plan.TractorName(tractor)})
	})
}

func (t *Timeline) takeover(members scenario.Members) act {
	var before sync.Map // of subjects' descriptions
	takeOver := func(ctx context.Context, subject uint32) error {
		known, described := before.Load(subject)
		if !described {
			description, err := t.describe(ctx, subject)
			if err != nil {
				return err
			}
			known = description
			before.Store(subject, description)
		}
		return t.oust(ctx, subject, known.(*tesselv1.Description).GetEpoch())
	}
	moveBack := func(ctx context.Context, subject uint32) error {
		known, described := before.Load(subject)
		if !described {
			return nil
		}
		return t.move(ctx, subject, &tesselv1.MoveSubjectRequest{To: known.(*tesselv1.Description).GetPinnedTo()})
	}
	return act{
		strike: func(ctx context.Context) error {
			t.keepAway(members.Tractors, 1)
			t.insistOnAll(ctx, "the takeover", members.AllSubjects(), takeOver)
			return nil
		},
		lift: func(ctx context.Context) error {
			var returning sync.WaitGroup
			defer returning.Wait()
			returning.Go(func() { t.giveBack(ctx, members.Tractors) })
			undoing, cancel := context.WithTimeout(ctx, undoPatience)
			defer cancel()
			t.insistOnAll(undoing, "the move back", members.Subjects, moveBack)
			return nil
		},
	}
}

func (t *Timeline) oust(ctx context.Context, subject uint32, epoch uint64) error {
	if _, err := reach.Ask(context.WithoutCancel(ctx), t.operators[t.plan.SiteOf(subject)], tesselv1.AdminClient.TakeOverSubject, &tesselv1.TakeOverSubjectRequest{
		Subject: t.Cluster.IDs[subject], Epoch: epoch, By: operatorName, Reason: "the scenario asks for it",
	}); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ousted = append(t.ousted, record.Ousted{Subject: subject, At: t.Cluster.Now(), Epoch: epoch})
	return nil
}

// drain counts the drains that overlap on one server.
type drain struct{ asked atomic.Int32 }

func (t *Timeline) drain(servers []uint32) act {
	each := func(do func(context.Context, uint32, *reach.Operator, *tesselv1.ServerRequest)) func(context.Context) error {
		return func(ctx context.Context) error {
			return together(servers, func(server uint32) error {
				site := t.plan.SiteOfServer(server)
				do(ctx, server, t.operators[site], &tesselv1.ServerRequest{Site: t.plan.Sites[site].Name, Server: t.plan.ServerName(server)})
				return nil
			})
		}
	}
	return act{each(t.drainOne), each(t.undrainOne)}
}

func (t *Timeline) drainOne(ctx context.Context, server uint32, operator *reach.Operator, request *tesselv1.ServerRequest) {
	t.drains[server].asked.Add(1)
	var status *tesselv1.SiteStatus
	if err := syncx.Insist(ctx, askAgainAfter, func() (err error) {
		status, err = reach.Ask(ctx, operator, tesselv1.AdminClient.DrainServer, request)
		return err
	}); err != nil {
		t.Warn("the drain of %s was never accepted: %v", request.Server, err)
		return
	}
	for !slices.ContainsFunc(status.GetHosts(), func(host *tesselv1.HostStatus) bool { return host.Name == request.Server && host.Drained }) {
		if !syncx.Sleep(ctx, drainPoll) {
			return
		}
		status, _ = reach.Ask(ctx, operator, tesselv1.AdminClient.GetSite, &tesselv1.GetSiteRequest{Site: request.Site}) // Without an answer it is not seen to be drained.
	}
	t.Say("%s is drained", request.Server)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drained = append(t.drained, record.Drained{Server: request.Server, At: t.Cluster.Now()})
}

func (t *Timeline) undrainOne(ctx context.Context, server uint32, operator *reach.Operator, request *tesselv1.ServerRequest) {
	ctx, cancel := context.WithTimeout(ctx, undoPatience)
	defer cancel()
	t.drains[server].asked.Add(-1)
	if err := syncx.Insist(ctx, askAgainAfter, func() (err error) {
		if t.drains[server].asked.Load() == 0 {
			_, err = reach.Ask(ctx, operator, tesselv1.AdminClient.UndrainServer, request)
		}
		return err
	}); err != nil {
		t.Warn("the end of the drain of %s was never accepted: %v", request.Server, err)
	}
}
