package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAnOperatorCanVouchForATractorAfterItsTakeover(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.released("job")
		tr.kill()
		tr.takeOver()
		tr.call("ashore", &tesselv1.Call{Target: "crane", Data: []byte("ashore")})
		time.Sleep(30 * time.Second)
		require.Zero(t, y.crane.started("ashore"))

		// Someone has now seen that it is switched off.
		_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true, Reason: "t1 is off"})
		require.NoError(t, err)
		vouched := time.Now()
		for y.crane.started("ashore") == 0 && time.Since(vouched) < time.Hour {
			time.Sleep(time.Second)
		}
		require.Less(t, time.Since(vouched), time.Minute)
	})
}

// The dock got no answer. The undock was acknowledged.
func TestADockDoesNotLandAfterItsUndock(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const cutAfter = 10 * time.Millisecond
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		tr.undock()
		tr.awaitHolding()
		status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		leader, via := status.Shards[0].Leader, "yard1"
		if leader == via {
			via = "yard2"
		}
		one := func(server string) *client.Client {
			c, err := client.New([]string{server + ":2"}, client.WithDialer(y.Net.Boot("to "+server).Dial), client.WithGivenAddressesOnly())
			require.NoError(t, err)
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		first, second := one(via), one(leader)
		time.Sleep(time.Second)

		// The server has read the description, and is cut off as it posts the wish.
		y.Net.SetDelay(leader, via, 20*time.Millisecond)
		go func() {
			time.Sleep(cutAfter)
			for _, other := range []string{"yard1", "yard2", "yard3"} {
				y.Net.Cut(via, other)
			}
		}()
		ctx, cancel := context.WithTimeout(y.ctx, 5*time.Second)
		defer cancel()
		_, err = first.Admin().MoveSubject(ctx, &tesselv1.MoveSubjectRequest{Subject: tr.subject, ToAnyServer: true})
		require.Error(t, err)
		t.Log("dock:", err)
		time.Sleep(5 * time.Second)
		_, err = second.Admin().MoveSubject(y.ctx, &tesselv1.MoveSubjectRequest{Subject: tr.subject, To: "t1"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		epoch := tr.describe().Epoch
		y.Net.SetDelay(leader, via, 0)
		y.Net.HealAll()
		time.Sleep(30 * time.Second)
		require.Equal(t, "t1", tr.describe().Holder.GetName(), "epoch %d, then %d", epoch, tr.describe().Epoch)
	})
}

func TestARequestFromOnBoardDoesNotRunAfterAFreezeOnItsWay(t *testing.T) {
	var skipper fault.Skipper
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		api := tr.ownAPI()
		_, err := api.Send(y.ctx, tr.request("in time"))
		require.NoError(t, err)

		// To the servers, it was sent before they froze.
		skipper.Skip(limits.CommandAge + time.Second)
		_, err = api.Send(y.ctx, tr.request("late"))
		require.ErrorContains(t, err, "on its way for over")
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"in time"}, tr.events())
	}, func(y *yard) {
		usual := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			usual(cfg)
			cfg.Env.Clock = skipper.Wrap(cfg.Env.Clock)
		}
	})
}

func TestNobodyCanVouchThatATractorHasStoppedWhileItIsHeard(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.released("job")
		stopped := &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true}
		_, err := y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.ErrorContains(t, err, "t1 is still heard")
		require.True(t, tr.describe().Holder.IsTractor())

		tr.kill()
		_, err = y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.NoError(t, err, "it was switched off only just now")
	})
}

func TestNorCanASecondTakeoverVouchForATractorThatIsHeard(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		_, finish := tr.underWay("job")
		defer finish()
		tr.takeOver()
		y.await("it has heard of that", func() bool { return !tr.describe().Tractor.Holds })
		require.NotNil(t, tr.describe().ActionWait)
		stopped := &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true}
		_, err := y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.ErrorContains(t, err, "t1 is still heard")

		tr.kill()
		_, err = y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.NoError(t, err)
	})
}

func TestADockedTractorsSubjectIsNotIdleAfterAPowerCut(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, other := y.park("t1"), y.park("other")
		tr.lease = 10 * time.Second
		tr.start().awaitHolding().dock()
		tr.awaitAshore()
		_, err := y.client.Send(y.ctx, other.request("ashore"))
		require.NoError(t, err)
		tr.kill()
		time.Sleep(2 * tr.lease)
		servers := y.Servers()
		y.Kill(servers...)
		y.Start(servers...)
		time.Sleep(20 * time.Second)
		retire := func(subject string) error {
			_, err := y.client.Admin().RetireSubject(y.ctx, &tesselv1.RetireSubjectRequest{Subject: subject, By: "lee", Reason: "idle", IdleSince: timestamppb.Now()})
			return err
		}
		require.ErrorContains(t, retire(tr.subject), "it belongs to the tractor t1")
		require.NoError(t, retire(other.subject))
	})
}

func TestNobodyCanVouchForALinkedTractorThatWasGivenItsSubjectBack(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		_, finish := tr.underWay("job")
		defer finish()
		tr.takeOver()
		tr.awaitAshore()
		tr.undock()
		y.await("it waits for its earlier run", func() bool { return tr.describe().Tractor.ActionsWaitUntil != nil })
		stopped := &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true}
		_, err := y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.ErrorContains(t, err, "t1 is still heard")

		tr.takeOver()
		tr.awaitAshore()
		_, err = y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.ErrorContains(t, err, "t1 is still heard", "nor once it has lost it again")
	})
}
