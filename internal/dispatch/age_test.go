package dispatch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/dispatch"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/roster/rostertest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAForwardedRequestDoesNotRunAfterAFreezeOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var skipper fault.Skipper
		net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), skipper.Wrap(fault.NewFakeClock())
		start := func(name string, boot uint64) *dispatch.Dispatcher {
			p := rostertest.Process{Env: env.Env{Net: net.Boot(name), Clock: clock}, Name: name, Boot: boot, Listens: true}
			return rostertest.Start(t, p, func(m *mesh.Mesh, members *roster.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: holder{}, Clock: clock})
			})
		}
		start(rostertest.Leader, 1)
		origin := start("origin", 2)
		send := func(freeze time.Duration) tesselv1.Status {
			time.Sleep(time.Second + 20*time.Millisecond)
			receipts := make(chan *tesselv1.Receipt, 1)
			origin.Send(&tesselv1.SendRequest{Subject: "s/k/a", RequestId: "r"}, func(r *tesselv1.Receipt) { receipts <- r })
			time.Sleep(time.Millisecond)
			skipper.Skip(freeze)
			return (<-receipts).Status
		}
		require.Equal(t, tesselv1.Status_SAVED, send(0))
		require.Equal(t, tesselv1.Status_REFUSED, send(10*time.Minute))
		require.Equal(t, tesselv1.Status_SAVED, send(0))
		time.Sleep(time.Minute)
		require.Equal(t, tesselv1.Status_SAVED, send(0), "an idle link costs a round trip, and no refusal")
	})
}
