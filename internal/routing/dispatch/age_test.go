package dispatch_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// noShards cannot queue a request.
type noShards struct{ dispatch.Commander }

func (noShards) Query(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
	return nil, refusal.New(refusal.Unavailable, "no leader")
}

func TestAForwardedRequestDoesNotRunAfterAFreezeOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var skipper fault.Skipper
		net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), skipper.Wrap(fault.NewFakeClock())
		start := func(name string, boot uint64) *dispatch.Dispatcher {
			p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: clock}, Name: name, Boot: boot, Listens: true}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: holder{}, Shards: noShards{}, Clock: clock, ConfirmTime: func(context.Context) {}})
			})
		}
		start(membershiptest.Leader, 1)
		origin := start("origin", 2)
		send := func(freeze time.Duration, queueSeconds uint32) tesselv1.Status {
			time.Sleep(time.Second + 20*time.Millisecond)
			receipts := make(chan *tesselv1.Receipt, 1)
			origin.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r", QueueSeconds: queueSeconds}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
			time.Sleep(time.Millisecond)
			skipper.Skip(freeze)
			return (<-receipts).Status
		}
		require.Equal(t, tesselv1.Status_SAVED, send(0, 0))
		require.Equal(t, tesselv1.Status_REFUSED, send(10*time.Minute, 0))
		require.Equal(t, tesselv1.Status_SAVED, send(0, 0))
		time.Sleep(time.Minute)
		require.Equal(t, tesselv1.Status_SAVED, send(0, 0), "an idle link costs a round trip, and no refusal")
		require.Equal(t, tesselv1.Status_SAVED, send(5*time.Second, 0))
		require.Equal(t, tesselv1.Status_SAVED, send(0, 1))
		require.Equal(t, tesselv1.Status_REFUSED, send(5*time.Second, 2), "it had less time to live than the freeze")
	})
}

// sleeper has no subject in memory, and runs each request that is placed on it. Its process freezes before it says so.
type sleeper struct {
	dispatch.Host
	freeze func()
	ran    atomic.Int32
}

func (h *sleeper) Offer(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	h.freeze()
	for i := range requests {
		reply.To(replyTo, i)(nil)
	}
}

func (h *sleeper) Handle(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	h.ran.Add(1)
	done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1})
}

func TestARequestDoesNotRunAfterAFreezeWhileItsHostIsLookedUp(t *testing.T) {
	for _, from := range []string{membershiptest.Leader, "origin"} {
		for freeze, runs := range map[time.Duration]int32{0: 1, 5 * time.Second: 0} {
			synctest.Test(t, func(t *testing.T) {
				var skipper fault.Skipper
				net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), skipper.Wrap(fault.NewFakeClock())
				host := &sleeper{freeze: sync.OnceFunc(func() { skipper.Skip(freeze) })}
				servers := map[string]*dispatch.Dispatcher{}
				for i, name := range []string{membershiptest.Leader, "origin"} {
					p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: clock}, Name: name, Boot: uint64(i + 1), Listens: true}
					servers[name] = membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
						return dispatch.New(dispatch.Config{
							Mesh: m, Roster: members, Host: host, Leader: slowDisk{}, Shards: noShards{}, Clock: clock, ConfirmTime: func(context.Context) {},
						})
					})
				}
				time.Sleep(time.Second)
				request := &tesselv1.SendRequest{Subject: "s/k/a", RequestId: "r", QueueSeconds: 2}
				servers[from].Send([]*tesselv1.SendRequest{request}, reply.Func(func(*tesselv1.Receipt) {}))
				time.Sleep(time.Minute)
				require.Equal(t, runs, host.ran.Load(), "from %s, with a freeze of %v", from, freeze)
			})
		}
	}
}

func (h *sleeper) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		h.Handle(req, reply.To(replyTo, i))
	}
}
