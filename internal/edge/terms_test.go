package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// within is a call that may start from one span after now and until another. Either may be 0.
func within(job string, from, until time.Duration) *tesselv1.Call {
	call := &tesselv1.Call{Target: "crane", Data: []byte(job)}
	if from != 0 {
		call.EarliestStart = timestamppb.New(time.Now().Add(from))
	}
	if until != 0 {
		call.LatestStart = timestamppb.New(time.Now().Add(until))
	}
	return call
}

func halt(call *tesselv1.Call) *tesselv1.Call {
	call.Target = "brake"
	return call
}

func next(call *tesselv1.Call) *tesselv1.Call {
	call.AfterPrevious = true
	return call
}

func (tr *tractor) requireExpired(id, job string) {
	tr.T.Helper()
	c := tr.awaitState(id, cancelled)
	require.Equal(tr.T, tesselv1.Term_LATEST_START, c.Unmet)
	require.Equal(tr.T, tesselv1.Basis_UNSTARTED, c.Settlement.Basis)
	require.Zero(tr.T, tr.crane.started(job))
}

func TestAServerReleasesACommitmentOnlyOnceItsTermsAreMet(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		job := y.park("job")
		ids := job.call("move", within("drive", 90*time.Second, 0), next(within("lift", 0, 0)), next(within("late", 0, time.Minute)), next(within("never", 0, 0))).Commitments
		require.Equal(t, tesselv1.Wait_TIME, job.commitment(ids[0]).Wait.Cause)
		require.Equal(t, tesselv1.Wait_PRIOR, job.commitment(ids[1]).Wait.Cause)
		y.Kill(job.describe().Holder.Name)
		job.requireExpired(ids[2], "late")
		require.Equal(t, tesselv1.Term_AFTER, job.awaitState(ids[3], cancelled).Unmet)

		time.Sleep(time.Until(job.commitment(ids[0]).Promise.EarliestStart.AsTime()) - 100*time.Millisecond)
		require.Nil(t, job.commitment(ids[0]).Release)
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, []int{1, 1, 0}, []int{y.crane.started("drive"), y.crane.started("lift"), y.crane.started("never")})
	})
}

func TestASubjectThatHasLeftMemoryIsWokenForItsStartAndItsExpiry(t *testing.T) {
	inYard(t, 13, func(t *testing.T, y *yard) {
		for i := range 4 { // The leader's sweep comes by each second, so it is late for some.
			job, wait := y.park(fmt.Sprint("job", i)), 10*time.Second+time.Duration(i)*time.Second/4
			lift, late := within(job.name, wait, 0), next(within("late", 0, 2*wait))
			ids := job.call("move", lift, within("tomorrow", 24*time.Hour, 0), late).Commitments
			time.Sleep(time.Until(lift.EarliestStart.AsTime()) + 100*time.Millisecond)
			require.Equal(t, 1, y.crane.started(job.name))
			time.Sleep(time.Until(late.LatestStart.AsTime()) + 100*time.Millisecond)
			require.Equal(t, cancelled, job.commitment(ids[2]).State)
		}
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards, cfg.CacheBytes = y.kinds(), 1, 2 }
	})
}

func TestAnActionThatIsPutOffPastItsLatestStartExpiresAndFreesItsKey(t *testing.T) {
	inYard(t, 2, func(_ *testing.T, y *yard) {
		for _, tr := range []*tractor{y.park("job"), y.tractor("t1")} {
			y.crane.set(func() { y.crane.early[tr.name] = true })
			call := within(tr.name, 0, 5*time.Second)
			call.Key = tr.name
			tr.requireExpired(tr.call("first", call).Commitments[0], tr.name)
			y.crane.set(func() { y.crane.early[tr.name] = false })
			tr.requireExpired(tr.call("too late", call).Commitments[0], tr.name)
			call.LatestStart = nil
			tr.awaitState(tr.call("in time", call).Commitments[0], fulfilled)
		}
	})
}

func TestAfterARestoreAMissingReleaseIsNoProofOfExpiry(t *testing.T) {
	inYard(t, 3, func(t *testing.T, y *yard) {
		job := y.park("job")
		id := job.call("move", within("lift", 10*time.Second, 20*time.Second)).Commitments[0]
		file := y.Backup()
		time.Sleep(30 * time.Second)
		y.Restore(file)
		time.Sleep(10 * time.Second)
		job.awaitState(id, inDoubt)
		require.Equal(t, 1, y.crane.started("lift"))
	})
}

func TestAHaltThatRanOfflineIsNotCalledExpiredAfterATakeover(t *testing.T) {
	inYard(t, 12, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.record(tesselv1.Status_SAVED, "move", halt(within("halt", 3*time.Second, 20*time.Second))).Commitments[0]
		tr.goOffline()
		y.await("it halts", func() bool { return y.crane.started("halt") == 1 })
		tr.takeOver()
		end := tr.awaitState(id, cancelled).Settlement
		require.Equal(t, tesselv1.Basis_GIVEN_UP, end.Basis)
		require.NotContains(t, end.Reason, "expired")
		require.Contains(t, end.Reason, "may have started")
	})
}

// drifting has an uptime that gains so many parts in a thousand.
type drifting struct {
	env.Clock
	gain time.Duration
}

func (d drifting) Uptime() time.Duration { return d.Clock.Uptime() * (1000 + d.gain) / 1000 }

func TestADriftingClockStartsNothingEarlyOrLate(t *testing.T) {
	inYard(t, 4, func(t *testing.T, y *yard) {
		const lane = 100 * time.Second
		for name, gain := range map[string]time.Duration{"fast": 10, "slow": -10} {
			tr := y.park(name)
			cfg := tr.config()
			cfg.Env.Clock = drifting{cfg.Env.Clock, gain}
			var err error
			tr.Tractor, err = edge.Start(cfg)
			require.NoError(t, err)
			tr.awaitHolding()
			time.Sleep(50 * time.Second) // The site's last word on its time is old when the move comes.
			due, halt := time.Now().Add(lane), within(name+" halt", lane, 0)
			halt.Target = "brake"
			y.crane.set(func() { y.crane.early[name+" late"] = true })
			ids := tr.record(tesselv1.Status_SAVED, "move", halt, within(name, lane, 0), within(name+" late", 0, lane-time.Second)).Commitments
			time.Sleep(100 * time.Millisecond)
			tr.cut()
			time.Sleep(time.Until(due) - time.Second)
			y.crane.set(func() { y.crane.early[name+" late"] = false })
			time.Sleep(time.Until(due) - 1)
			require.Zero(t, y.crane.started(name)+y.crane.started(name+" halt"), name)
			time.Sleep(100*time.Millisecond + lane/50)
			require.Equal(t, 2, y.crane.started(name)+y.crane.started(name+" halt"), name)
			tr.heal()
			tr.requireExpired(ids[2], name+" late")
		}
	})
}

func TestAReleaseAheadIsHandedBackOnACancelAStopAndADock(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		ids := tr.record(tesselv1.Status_SAVED, "move", within("first", time.Minute, 0), within("second", time.Minute, 0), within("tomorrow", 24*time.Hour, 0)).Commitments
		y.await("it is released ahead", func() bool { return tr.commitment(ids[1]).Release != nil })
		require.Nil(t, tr.commitment(ids[2]).Release)
		_, err := y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: ids[0], By: "ops"})
		require.NoError(t, err)
		require.Equal(t, tesselv1.Basis_UNSTARTED, tr.awaitState(ids[0], cancelled).Settlement.Basis)
		require.NoError(t, tr.Stop())
		tr.start().awaitHolding().dock()
		require.Empty(t, tr.awaitState(ids[1], fulfilled).Doubt)
		require.Equal(t, []int{0, 1}, []int{y.crane.started("first"), y.crane.started("second")})
	})
}

func TestALongChainRunsAsFarAsItIsReleasedAheadAndThenWithTheLink(t *testing.T) {
	inYard(t, 6, func(t *testing.T, y *yard) {
		tr, calls := y.tractor("t1"), []*tesselv1.Call{within("drive", 0, 0)}
		for range limits.Followers {
			calls = append(calls, next(within("hop", 0, 0)))
		}
		y.crane.set(func() { y.crane.slow["drive"] = true })
		ids := tr.record(tesselv1.Status_SAVED, "move", calls...).Commitments
		_, err := tr.ownAPI().Send(y.ctx, tr.request("one more", calls[:2]...))
		require.ErrorContains(t, err, "follow others")
		time.Sleep(time.Second)
		tr.goOffline()
		y.crane.set(func() { y.crane.slow["drive"] = false })
		time.Sleep(5 * time.Second)
		require.Equal(t, limits.ReleasedAhead, y.crane.started("hop"))
		tr.heal()
		tr.awaitState(ids[limits.Followers], fulfilled)
		require.Equal(t, limits.Followers, y.crane.started("hop"))
	})
}

func TestAHaltNeedsNoLeaseAndIsRepeatedAfterAReboot(t *testing.T) {
	inYard(t, 7, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.reboot()
		y.crane.set(func() { y.crane.slow["halt"] = true })
		id := tr.record(tesselv1.Status_PROVISIONAL, "stop", &tesselv1.Call{Target: "brake", Data: []byte("halt")}).Commitments[0]
		for starts := range 2 {
			time.Sleep(50 * time.Millisecond)
			require.Equal(t, starts+1, y.crane.started("halt"))
			tr.reboot()
		}
		y.crane.set(func() { y.crane.slow["halt"] = false })
		tr.heal()
		tr.awaitState(id, fulfilled)
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestAHaltWaitsForNoEarlierRun(t *testing.T) {
	inYard(t, 8, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.released("lift")
		tr.kill()
		tr.machine = "spare"
		tr.start().awaitHolding()
		y.await("it waits for the earlier run", func() bool { return tr.Status().ActionsWait > 10*time.Minute })
		tr.reboot()
		tr.awaitHolding()
		tr.awaitState(tr.record(tesselv1.Status_SAVED, "stop", &tesselv1.Call{Target: "brake"}).Commitments[0], fulfilled)
	})
}

func TestWrongTermsAreRefused(t *testing.T) {
	inYard(t, 9, func(t *testing.T, y *yard) {
		job := y.park("job")
		for want, call := range map[string]*tesselv1.Call{
			"needs a call before it": next(within("lift", 0, 0)),
			"must be before":         within("lift", time.Hour, time.Minute),
			"no valid time":          {Target: "crane", LatestStart: &timestamppb.Timestamp{Nanos: -1}},
			"take no key":            {Target: "brake", Key: "k"},
			"wrong_state":            {Target: "crane", After: "nothing"},
		} {
			_, err := y.client.Send(y.ctx, job.request(want, call))
			require.ErrorContains(t, err, want)
		}
	})
}

func TestASubjectThatIsIdleForLongStillHaltsOnTime(t *testing.T) {
	longtest.Only(t)
	inYard(t, 11, func(t *testing.T, y *yard) {
		const lane = 12 * time.Minute
		tr, halt := y.tractor("t1"), within("halt", lane, 0)
		halt.Target = "brake"
		tr.record(tesselv1.Status_SAVED, "move", halt)
		tr.cut()
		time.Sleep(lane + lane/50)
		require.Equal(t, 1, y.crane.started("halt"))
	})
}
