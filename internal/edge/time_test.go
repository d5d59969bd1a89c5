package edge_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// run starts a process. With the same config as the last, that is no reboot.
func (tr *tractor) run(cfg edge.Config) *tractor {
	if tr.Tractor != nil {
		require.NoError(tr.T, tr.Close())
	}
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

func (tr *tractor) requireHaltIn(wait, lateBy time.Duration) {
	tr.T.Helper()
	due := time.Now().Add(wait)
	tr.record(tesselv1.Status_PROVISIONAL, "stop", halt(within(tr.name, wait, 0)))
	time.Sleep(time.Until(due) - 1)
	require.Zero(tr.T, tr.crane.started(tr.name), tr.name)
	time.Sleep(lateBy)
	require.Equal(tr.T, 1, tr.crane.started(tr.name), tr.name)
}

func TestDriftCountsOnlyFromWhenTheLinkWent(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		time.Sleep(50 * time.Second)
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "hurry", halt(within("soon", 0, 200*time.Millisecond)))
		tr.requireHaltIn(time.Second, 100*time.Millisecond)
		require.Equal(t, 1, y.crane.started("soon"))
	})
}

func TestATractorKeepsTheTimeThroughARestartInALane(t *testing.T) {
	inYard(t, 2, func(_ *testing.T, y *yard) {
		for name, idle := range map[string]time.Duration{"new": 0, "idle": 50 * time.Second} {
			tr := y.park(name)
			cfg := tr.config()
			tr.run(cfg).awaitHolding()
			time.Sleep(idle)
			tr.cut()
			tr.run(cfg).run(cfg).requireHaltIn(2*time.Second, 100*time.Millisecond)
		}
	})
}

func TestARebootInALaneLosesAtMostAMinute(t *testing.T) {
	inYard(t, 3, func(_ *testing.T, y *yard) {
		const lane = 100 * time.Second
		tr := y.tractor("t1")
		tr.cut()
		time.Sleep(lane)
		tr.reboot()
		tr.requireHaltIn(2*time.Second, time.Minute+lane/50)
	})
}

// asksToWait asks its first caller to wait.
type asksToWait struct {
	kind.Performer
	first sync.Once
}

func (b *asksToWait) Do(ctx context.Context, c *tesselv1.Commitment) (result kind.Result) {
	if b.first.Do(func() { result = kind.Result{Ending: kind.NotSent, RetryAfter: 2 * time.Second} }); result.RetryAfter > 0 {
		return result
	}
	return b.Performer.Do(ctx, c)
}

func TestAWaitThatIsOverStaysOverThroughARestartLateInALongLane(t *testing.T) {
	inYard(t, 5, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Kinds[0].Performers["brake"] = &asksToWait{Performer: y.crane}
		tr.run(cfg).awaitHolding().call("through the inbox")
		tr.goOffline()
		time.Sleep(4 * time.Minute)
		tr.record(tesselv1.Status_PROVISIONAL, "first", halt(within("first", 0, 0)))
		time.Sleep(3500 * time.Millisecond)
		require.Equal(t, 1, y.crane.started("first"))
		tr.run(cfg).record(tesselv1.Status_PROVISIONAL, "second", halt(within("second", 0, 0)))
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, 1, y.crane.started("second"))
	})
}

func TestAfterAStartInALaneAHaltWaitsNoLongerThanItsTargetAsked(t *testing.T) {
	inYard(t, 4, func(t *testing.T, y *yard) {
		for name, wait := range map[string]time.Duration{"restarts": 0, "reboots": 3 * time.Second} {
			tr := y.park(name)
			cfg := tr.config()
			cfg.Kinds[0].Performers["brake"] = &asksToWait{Performer: y.crane}
			tr.run(cfg).awaitHolding().call("through the inbox")
			tr.goOffline()
			time.Sleep(15 * time.Second)
			tr.record(tesselv1.Status_PROVISIONAL, "first", halt(within("first", 0, 0)))
			if time.Sleep(5 * time.Second); wait == 0 {
				tr.run(cfg)
			} else {
				tr.reboot()
			}
			tr.record(tesselv1.Status_PROVISIONAL, "second", halt(within(name, 0, 0)))
			time.Sleep(wait + 100*time.Millisecond)
			require.Equal(t, 1, y.crane.started(name), name)
		}
	})
}

// drippingNet carries 10 KB a second downwards.
type drippingNet struct{ env.Network }

type drippingConn struct{ net.Conn }

func (n drippingNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return drippingConn{conn}, err
}

func (c drippingConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data[:min(len(data), 1000)])
	time.Sleep(time.Duration(n) * time.Second / 10_000)
	return n, err
}

func TestASlowPageBeforeALaneDoesNotSetTheSitesTimeBack(t *testing.T) {
	inYard(t, 6, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return drippingNet{n} }).awaitHolding()
		tr.driveFarOff()
		before := tr.Status().Position
		go func() {
			_, _ = y.client.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(130_000)})
		}()
		for tr.Status().Position == before { // The link must go before the next page.
			time.Sleep(time.Millisecond)
		}
		tr.goOffline()
		due := time.Now().Add(reportWithin)
		id := tr.record(provisional, "coast", &tesselv1.Call{Target: "coast"}).Commitments[0]
		time.Sleep(time.Second)
		tr.heal()
		tr.awaitAccepted(id)
		require.WithinDuration(t, due, tr.commitment(id).Acceptance.ReportBy.AsTime(), 100*time.Millisecond)
	})
}
