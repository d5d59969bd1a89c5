package edge_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
)

// gate is a second target, which gives one result until it is opened.
type gate struct {
	kind.Performer
	shut  kind.Result
	open  atomic.Bool
	tries atomic.Int32
}

func (g *gate) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if g.tries.Add(1); g.open.Load() || string(c.Promise.Data) == "let through" {
		return g.Performer.Do(ctx, c)
	}
	return g.shut
}

func (y *yard) tractorWithGate(shut kind.Result) (*tractor, *gate) {
	g := &gate{Performer: y.crane, shut: shut}
	hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: "http://crane.invalid"}, "gate": {URL: "http://gate.invalid"}}).Hosted()
	hosted.Performers = map[string]kind.Performer{"crane": y.crane, "gate": g}
	return y.park("t1").startWith(hosted).awaitHolding(), g
}

func (tr *tractor) oweGate(id, data string, calls int) []string {
	return tr.record(saved, id, slices.Repeat([]*tesselv1.Call{{Target: "gate", Data: []byte(data)}}, calls)...).Commitments
}

func TestATargetThatIsDownHoldsUpNoOtherOnATractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, gate := y.tractorWithGate(kind.Result{Ending: kind.NotSent, Reason: "connection refused"})
		tr.oweGate("kept", "", 256)
		last := tr.oweGate("one more", "", 1)[0]
		sound := tr.promise(saved, "job")
		time.Sleep(15 * time.Second)
		require.Equal(t, fulfilled, tr.commitment(sound).State)
		require.Equal(t, tesselv1.Wait_BREAKER, tr.commitment(last).Wait.GetCause())

		gate.open.Store(true)
		tr.awaitState(last, fulfilled)
	})
}

func TestATargetThatFailsOnATractorIsNamed(t *testing.T) {
	for _, ending := range []kind.Ending{kind.NotSent, kind.Unknown} {
		t.Run(fmt.Sprint(ending), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, gate := y.tractorWithGate(kind.Result{Ending: ending, Reason: "the gate is shut"})
				for i := range 20 {
					tr.oweGate(fmt.Sprint(i), "", 1)
					time.Sleep(700 * time.Millisecond)
				}
				require.Contains(t, y.warnings(), "calls of log/gate fail or are put off on t1: the gate is shut")

				gate.open.Store(true)
				y.crane.set(func() { y.crane.answers = true })
				y.await("the warning has gone", func() bool { return y.warnings() == "" })
			})
		})
	}
}

func TestATractorMakesNoCallWithinTheWaitThatItsTargetAskedFor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, gate := y.tractorWithGate(kind.Result{Ending: kind.NotSent, RetryAfter: 20 * time.Second})
		tr.oweGate("first", "", 1)
		time.Sleep(time.Second)
		second := tr.oweGate("second", "let through", 1)[0]
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 1, gate.tries.Load())

		// The first is put off again and again, and the second needs no link for its turn.
		tr.goOffline()
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, y.crane.started("let through"))
		tr.heal()
		tr.awaitState(second, fulfilled)
	})
}

// unchecked is a target that cannot be asked, so no check wakes its subject.
type unchecked struct{ kind.Performer }

func (unchecked) CanCheck() bool { return false }

func TestATargetThatComesBackIsCalledBesideOneThatIsDown(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		dead, back := &gate{Performer: y.crane, shut: kind.Result{Ending: kind.NotSent}}, &gate{Performer: y.crane}
		hosted := builtin.Log(map[string]builtin.Target{"dead": {URL: "http://dead.invalid"}, "gate": {URL: "http://gate.invalid", Repeat: tesselv1.Repeat_DEDUPLICATED, RemembersKeys: 24 * time.Hour}}).Hosted()
		hosted.Performers = map[string]kind.Performer{"dead": dead, "gate": unchecked{back}}
		tr := y.park("t1").startWith(hosted).awaitHolding()
		tr.record(saved, "kept", slices.Repeat([]*tesselv1.Call{{Target: "dead"}}, 256)...)
		ids := tr.oweGate("sound", "", 5)
		time.Sleep(3 * time.Second)
		back.open.Store(true)
		for _, id := range ids {
			tr.awaitState(id, fulfilled)
		}
	})
}

// limiter asks for the wait that a call's data names, and takes a while to ask for a long one.
type limiter struct {
	kind.Performer
	tries atomic.Int32
}

func (l *limiter) Do(_ context.Context, c *tesselv1.Commitment) kind.Result {
	l.tries.Add(1)
	wait, _ := time.ParseDuration(string(c.Promise.Data))
	if wait > time.Minute {
		time.Sleep(2 * time.Second)
	}
	return kind.Result{Ending: kind.NotSent, RetryAfter: wait}
}

func TestATractorsWaitingCallsHeedALongerWaitThatComesMeanwhile(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		target := &limiter{Performer: y.crane}
		hosted := builtin.Log(map[string]builtin.Target{"gate": {URL: "http://gate.invalid"}}).Hosted()
		hosted.Performers = map[string]kind.Performer{"gate": target}
		tr := y.park("t1").startWith(hosted).awaitHolding()
		for i, wait := range []string{"70s", "5s"} {
			tr.oweGate(wait, wait, 1)
			y.await("it is called", func() bool { return int(target.tries.Load()) == i+1 })
		}
		tr.oweGate("waiting", "5s", 5)
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 2, target.tries.Load())
	})
}

func TestTheWaitThatATargetAsksForOutlastsATractorsPowerCut(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		target := &gate{Performer: y.crane, shut: kind.Result{Ending: kind.NotSent, RetryAfter: 2 * time.Minute}}
		hosted := builtin.Log(map[string]builtin.Target{"gate": {URL: "http://gate.invalid", Repeat: tesselv1.Repeat_DEDUPLICATED, RemembersKeys: 24 * time.Hour}}).Hosted()
		hosted.Performers = map[string]kind.Performer{"gate": unchecked{target}}
		tr := y.park("t1").startWith(hosted).awaitHolding()
		tr.oweGate("job", "", 1)
		time.Sleep(5 * time.Second)
		tr.kill()
		tr.startWith(hosted).awaitHolding()
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 1, target.tries.Load(), "the target was called within its wait")

		// The wait is the action's, and a second cut neither ends it nor starts it again.
		tr.kill()
		tr.startWith(hosted).awaitHolding()
		tr.oweGate("next", "next", 1)
		time.Sleep(75 * time.Second)
		require.EqualValues(t, 1, target.tries.Load())
		target.open.Store(true)
		time.Sleep(15 * time.Second)
		require.Equal(t, 1, y.crane.started("next"))
	})
}

// requireWaitAfterDock cuts a tractor's power within a wait, and has it started and docked. A check lets the commitment go on.
func (y *yard) requireWaitAfterDock(startAndDock func(*tractor, kind.Hosted)) {
	hosted := y.kinds()[0]
	hosted.Performers["crane"] = &gate{Performer: y.crane, shut: kind.Result{Ending: kind.NotSent, RetryAfter: 2 * time.Minute}}
	y.crane.set(func() { y.crane.answers = true })
	tr := y.park("t1").startWith(hosted).awaitHolding()
	tr.promise(saved, "job")
	time.Sleep(5 * time.Second)
	tr.kill()
	startAndDock(tr, hosted)
	tr.awaitAshore()
	time.Sleep(100 * time.Second)
	require.Zero(y.T, y.crane.started("job"), "the target was called within its wait")
	time.Sleep(20 * time.Second)
	require.Equal(y.T, 1, y.crane.started("job"))
}

func TestTheWaitThatATargetAsksForOutlastsADockAfterAPowerCut(t *testing.T) {
	for _, after := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			inYard(t, 1, func(_ *testing.T, y *yard) {
				y.requireWaitAfterDock(func(tr *tractor, hosted kind.Hosted) {
					tr.startWith(hosted).awaitHolding()
					time.Sleep(after)
					tr.dock()
				})
			})
		})
	}
}

func TestTheWaitThatATargetAsksForOutlastsADockDuringAPowerCut(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		y.requireWaitAfterDock(func(tr *tractor, hosted kind.Hosted) {
			tr.dock()
			tr.startWith(hosted)
		})
	})
}

func TestTheWaitThatATargetAsksForOutlastsATakeover(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		y.requireWaitAfterDock(func(tr *tractor, hosted kind.Hosted) {
			tr.takeOver()
			tr.startWith(hosted)
		})
	})
}

func TestAnActionThatWasInDoubtStartsOfflineAfterItsTargetsWait(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		target := &gate{Performer: y.crane, shut: kind.Result{Ending: kind.NotSent, RetryAfter: time.Minute}}
		hosted := builtin.Log(map[string]builtin.Target{"gate": {URL: "http://gate.invalid", Repeat: tesselv1.Repeat_DEDUPLICATED, RemembersKeys: 24 * time.Hour}}).Hosted()
		hosted.Performers = map[string]kind.Performer{"gate": unchecked{slowToDoubt{target}}}
		tr := y.park("t1").startWith(hosted).awaitHolding()
		id := tr.oweGate("job", "job", 1)[0]
		tr.oweGate("busy", "busy", 1)
		y.await("it is released again", func() bool { return tr.commitment(id).Repeats == 1 })
		time.Sleep(2 * time.Second)
		target.open.Store(true)
		tr.goOffline()
		time.Sleep(time.Minute)
		require.Equal(t, 1, y.crane.started("job"))
	})
}

// slowToDoubt leaves a job's first call in doubt, after a while.
type slowToDoubt struct{ *gate }

func (g slowToDoubt) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if string(c.Promise.Data) == "job" && c.Repeats == 0 {
		time.Sleep(3 * time.Second)
		return kind.Result{}
	}
	return g.gate.Do(ctx, c)
}

func TestTheWaitThatATargetAsksForIsSavedThoughTheReleaseIsKept(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, _ := y.tractorWithGate(kind.Result{Ending: kind.NotSent, Reason: "it is busy", RetryAfter: 5 * time.Minute})
		id, asked := tr.oweGate("job", "", 1)[0], time.Now()
		time.Sleep(time.Second)
		tr.kill()
		c := tr.commitment(id)
		require.NotNil(t, c.Release, "it could not start offline")
		require.Equal(t, "it is busy", c.LastFailure)
		require.WithinDuration(t, asked.Add(5*time.Minute), c.NotBefore.AsTime(), time.Second)
	})
}
