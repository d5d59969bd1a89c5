package edge_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// wary is a kind whose overdue handler owes a halt. So does the outcome handler of the job "again". A request with the event "busy" takes 20 ms.
type wary struct{ kind.Kind }

type waryState struct{ kind.State }

func (k wary) New() kind.State { return waryState{k.Kind.New()} }

func (s waryState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	owe := func(job string) *tesselv1.Refusal {
		order := *in
		order.Overdue, order.Settled = nil, nil
		order.Command, order.Data = "append.proto", pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{halt(within(job, 0, 0))}})
		return s.State.Decide(&order, out)
	}
	switch {
	case in.Overdue != nil:
		return owe("halt")
	case string(in.Settled.GetPromise().GetData()) == "again":
		return owe("again")
	case strings.Contains(string(in.Data), "busy"):
		time.Sleep(20 * time.Millisecond)
	}
	return s.State.Decide(in, out)
}

// flaky gives no answer while it is down.
type flaky struct {
	kind.Performer
	down atomic.Bool
}

func (f *flaky) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if f.down.Load() {
		return kind.Result{Reason: "HTTP 503"}
	}
	return f.Performer.Do(ctx, c)
}

func (*flaky) CanCheck() bool { return false }

// overrun is a tractor whose drive goes on past its deadline.
type overrun struct {
	*tractor
	brake    *flaky
	deadline time.Time
	stopped  chan error
}

func (y *yard) overrun() *overrun {
	o, kinds := &overrun{tractor: y.park("t1"), brake: &flaky{Performer: y.crane}}, y.kinds()
	kinds[0].Kind, kinds[0].Performers["brake"], o.spoolBytes = wary{kinds[0].Kind}, o.brake, limits.MinSpoolBytes
	o.startWith(kinds...).awaitHolding()
	y.crane.set(func() { y.crane.slow["drive"] = true })
	o.deadline = time.Now().Add(20 * time.Second)
	o.record(saved, "move", &tesselv1.Call{Target: "crane", Data: []byte("drive"), Deadline: timestamppb.New(o.deadline)})
	y.await("it drives", func() bool { return y.crane.started("drive") == 1 })
	return o
}

func (o *overrun) stop() {
	o.stopped = make(chan error, 1)
	go func() { o.stopped <- o.Stop() }()
}

func (o *overrun) fillSpool() {
	o.goOffline()
	for i := 0; ; i++ {
		req := o.request(fmt.Sprint("large", i))
		req.Data = largeAppend(100_000)
		if _, err := o.Send(o.ctx, req); err != nil {
			require.ErrorContains(o.T, err, "spool")
			return
		}
	}
}

func (o *overrun) fillInbox() {
	time.Sleep(time.Until(o.deadline) - time.Second)
	for i := range 100 {
		go func() { _, _ = o.client.Send(o.ctx, o.request(fmt.Sprint("busy", i))) }()
	}
	time.Sleep(100 * time.Millisecond)
}

func (o *overrun) openBreaker() {
	o.brake.down.Store(true)
	o.record(saved, "earlier halts", slices.Repeat([]*tesselv1.Call{halt(within("earlier", 0, 0))}, 3)...)
	time.AfterFunc(time.Until(o.deadline), func() { o.brake.down.Store(false) })
}

func (o *overrun) hangCalls() {
	o.crane.set(func() { o.crane.slow["hangs"] = true })
	o.record(saved, "hung halts", slices.Repeat([]*tesselv1.Call{halt(within("hangs", 0, 0))}, 16)...)
}

func TestAHaltStartsOnTimeWhateverElseHolds(t *testing.T) {
	for name, trouble := range map[string]func(*overrun){
		"nothing": func(*overrun) {}, "no link": func(o *overrun) { o.goOffline() }, "a full spool": (*overrun).fillSpool,
		"a busy inbox": (*overrun).fillInbox, "an open breaker": (*overrun).openBreaker, "hung calls": (*overrun).hangCalls,
	} {
		for _, stops := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", stopping ", stops), func(t *testing.T) {
				inYard(t, 1, func(t *testing.T, y *yard) {
					o, late := y.overrun(), 100*time.Millisecond
					if trouble(o); stops {
						o.stop()
					}
					if !o.Status().Online {
						late += 20 * time.Second / 50
					}
					time.Sleep(time.Until(o.deadline) + late)
					halts := y.crane.started("halt")
					y.crane.set(func() { clear(y.crane.slow) })
					time.Sleep(5 * time.Second)
					require.Equal(t, 1, halts)
					require.Equal(t, stops, len(o.stopped) == 1)
				})
			})
		}
	}
}

func TestAStopKeepsTryingAHaltForAsLongAsItWaitsForTheDrive(t *testing.T) {
	inYard(t, 2, func(t *testing.T, y *yard) {
		o := y.overrun()
		y.crane.set(func() { y.crane.early["halt"], y.crane.early["never"] = true, true })
		o.record(saved, "in vain", halt(within("never", 0, 0)))
		time.Sleep(time.Until(o.deadline) + time.Second)
		o.stop()
		time.Sleep(time.Second)
		y.crane.set(func() { y.crane.early["halt"] = false })
		time.Sleep(1100 * time.Millisecond)
		halts := y.crane.started("halt")
		y.crane.set(func() { clear(y.crane.slow) })
		time.Sleep(3 * time.Second)
		require.Equal(t, 1, halts)
		require.Len(t, o.stopped, 1)
		o.Net.PowerOff(o.machine)
		o.start().awaitHolding().requireNoDoubt()
	})
}

func TestAnEndlessChainOfHaltsHoldsUpNoStop(t *testing.T) {
	inYard(t, 3, func(t *testing.T, y *yard) {
		o := y.overrun()
		o.record(saved, "chain", halt(within("again", 0, 0)))
		o.stop()
		y.crane.set(func() { clear(y.crane.slow) })
		time.Sleep(3 * time.Second)
		require.Len(t, o.stopped, 1)
		o.Net.PowerOff(o.machine)
		o.start().awaitHolding().requireNoDoubt()
	})
}

func TestReleasesAheadTakeNoProbes(t *testing.T) {
	inYard(t, 4, func(t *testing.T, y *yard) {
		tr, kinds, crane := y.park("t1"), y.kinds(), &flaky{Performer: y.crane}
		kinds[0].Performers["crane"] = crane
		crane.down.Store(true)
		tr.startWith(kinds...).awaitHolding().record(saved, "failing", slices.Repeat([]*tesselv1.Call{within("fails", 0, 0)}, 3)...)
		time.Sleep(100 * time.Millisecond)
		booked := slices.Repeat([]*tesselv1.Call{within("booked", 10*time.Minute, 0), next(within("follows", 0, 0))}, 4)
		tr.record(saved, "work", slices.Concat(booked, []*tesselv1.Call{within("due", 0, 0)}, booked)...)
		crane.down.Store(false)
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, y.crane.started("due"))
	})
}

// dawdler takes two seconds to connect, and then checks its lease.
type dawdler struct{ kind.Performer }

func (d dawdler) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if time.Sleep(2 * time.Second); kind.CheckLease(ctx) != nil {
		return kind.Result{Ending: kind.NotSent}
	}
	return d.Performer.Do(ctx, c)
}

func TestALeaseCheckPastTheLatestStartFailsAtOnce(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		kinds := y.kinds()
		kinds[0].Performers["crane"] = dawdler{y.crane}
		tr := y.park("t1").startWith(kinds...).awaitHolding()
		ids := tr.record(saved, "move", within("late", 0, time.Second), within("in time", 0, 3*time.Second)).Commitments
		time.Sleep(2500 * time.Millisecond)
		require.Equal(t, cancelled, tr.commitment(ids[0]).State)
		tr.requireExpired(ids[0], "late")
		require.Equal(t, fulfilled, tr.commitment(ids[1]).State)
	})
}

func TestACancelThatReachesATractorStopsACallThatIsConnecting(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		kinds := y.kinds()
		kinds[0].Performers["crane"] = dawdler{y.crane}
		tr := y.park("t1").startWith(kinds...).awaitHolding()
		id := tr.call("job", &tesselv1.Call{Target: "crane", Data: []byte("job")}).Commitments[0]
		time.Sleep(time.Second)
		require.NotNil(t, tr.commitment(id).Release)
		_, err := y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: id, By: "ann", Reason: "the wrong box"})
		require.NoError(t, err)
		require.Equal(t, tesselv1.Basis_UNSTARTED, tr.awaitState(id, cancelled).Settlement.Basis)
		require.Zero(t, y.crane.started("job"))
	})
}

// crashDuringHalt leaves a halt in doubt in a lane until its latest start has passed.
func (y *yard) crashDuringHalt(brake kind.Performer) (tr *tractor, id string) {
	tr, kinds := y.park("t1"), y.kinds()
	kinds[0].Performers["brake"] = brake
	tr.startWith(kinds...).awaitHolding().goOffline()
	y.crane.set(func() { y.crane.slow["halt"] = true })
	id = tr.record(provisional, "stop", halt(within("halt", 0, 8*time.Second))).Commitments[0]
	y.await("it halts", func() bool { return y.crane.started("halt") == 1 })
	tr.kill()
	tr.startWith(kinds...)
	time.Sleep(10 * time.Second)
	return tr, id
}

func TestAHaltInDoubtIsGivenUpAtItsLatestStart(t *testing.T) {
	for check, want := range map[string]tesselv1.Basis{"none": tesselv1.Basis_GIVEN_UP, "fails": tesselv1.Basis_GIVEN_UP, "answers": tesselv1.Basis_LOOKUP} {
		t.Run(check, func(t *testing.T) {
			inYard(t, 6, func(t *testing.T, y *yard) {
				var brake kind.Performer = y.crane
				if check == "none" {
					brake = &flaky{Performer: brake}
				}
				tr, id := y.crashDuringHalt(brake)
				y.crane.set(func() { y.crane.answers = check == "answers" })
				tr.heal()
				y.await("it is settled", func() bool { return tr.commitment(id).GetSettlement() != nil })
				require.Equal(t, want, tr.commitment(id).Settlement.Basis)
				require.Equal(t, 1, y.crane.started("halt"))
			})
		})
	}
}
