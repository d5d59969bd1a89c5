package dispatch_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// slowNet takes in 50 KB a second on each connection.
type slowNet struct {
	env.Network
	carried *atomic.Int64
}

func (n slowNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn, n.carried}, err
}

func (n slowNet) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return slowListener{listener, n.carried}, err
}

type slowListener struct {
	net.Listener
	carried *atomic.Int64
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.carried}, err
}

type slowConn struct {
	net.Conn
	carried *atomic.Int64
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1000)])
	time.Sleep(time.Duration(n) * 20 * time.Microsecond)
	c.carried.Add(int64(n))
	return n, err
}

// overSlowLink sends one request to a host, and says how it ended, after how long, and how many bytes crossed.
func overSlowLink(t *testing.T, host dispatch.Host, data []byte) (_ *tesselv1.Receipt, took time.Duration, bytes int64) {
	var carried atomic.Int64
	net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), fault.NewFakeClock()
	start := func(name string, boot uint64) *dispatch.Dispatcher {
		p := membershiptest.Process{Env: env.Env{Net: slowNet{net.Boot(name), &carried}, Clock: clock}, Name: name, Boot: boot, Listens: true}
		return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
			return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: host, Clock: clock})
		})
	}
	start(membershiptest.Leader, 1)
	origin := start("origin", 2)
	time.Sleep(time.Second)
	receipts, began := make(chan *tesselv1.Receipt, 1), time.Now()
	origin.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r", Data: data}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
	return <-receipts, time.Since(began), carried.Load()
}

func TestTheLargestRequestAndReplyCrossASlowLinkOnce(t *testing.T) {
	large := make([]byte, limits.RequestBytes)
	for name, test := range map[string]struct{ request, reply []byte }{"request": {request: large}, "reply": {reply: large}, "both": {large, large}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				receipt, _, bytes := overSlowLink(t, holder{reply: test.reply}, test.request)
				require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
				require.Less(t, bytes, int64(len(test.request)+len(test.reply))*11/10)
			})
		})
	}
}

func TestOnceARequestHasCrossedASlowLinkItsHostHasTheUsualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receipt, took, _ := overSlowLink(t, mute{}, make([]byte, 500_000))
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		require.InDelta(t, 15, took.Seconds(), 1)
	})
}

// onWorker is a leader whose subjects all run on the worker, and that worker.
type onWorker struct {
	dispatch.Leader
	dispatch.Host
}

func (onWorker) CachedAuthority(uint32, string) *pb.Authority {
	return &pb.Authority{Holder: &pb.Run{Host: &tesselv1.Host{Name: "worker", Boot: 2}}}
}

func (onWorker) Offer(_ uint32, _ []*tesselv1.SendRequest, replyTo reply.Receiver) {
	reply.To(replyTo, 0)(nil)
}

func (onWorker) Handle(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1})
}

func TestAnotherSiteWaitsForASlowLinkBeyondTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), fault.NewFakeClock()
		start := func(name string, boot uint64, network env.Network) *dispatch.Dispatcher {
			p := membershiptest.Process{Env: env.Env{Net: network, Clock: clock}, Name: name, Boot: boot, Listens: name == membershiptest.Leader}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: onWorker{}, Leader: onWorker{}, Clock: clock})
			})
		}
		start(membershiptest.Leader, 1, net.Boot(membershiptest.Leader))
		start("worker", 2, slowNet{net.Boot("worker"), new(atomic.Int64)})
		guest := start("guest", 3, net.Boot("guest"))
		time.Sleep(time.Second)
		receipts := make(chan *tesselv1.Receipt, 1)
		guest.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r", Data: make([]byte, limits.RequestBytes)}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
		receipt := <-receipts
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
	})
}

// laboured is a host with a burst of large requests. It is slow to take each off its link, and answers as late as it may.
type laboured struct{ holder }

func (h laboured) Offer(shard uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	time.AfterFunc(4500*time.Millisecond, func() { h.holder.Offer(shard, requests, replyTo) })
	time.Sleep(50 * time.Millisecond)
}

func TestALargeRequestsTimeOnTheWayIsNotTakenFromItsHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, clock := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond), fault.NewFakeClock()
		start := func(name string, boot uint64) *dispatch.Dispatcher {
			p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: clock}, Name: name, Boot: boot, Listens: true}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: laboured{}, Clock: clock})
			})
		}
		start(membershiptest.Leader, 1)
		origin := start("origin", 2)
		time.Sleep(time.Second)
		const burst = 30
		receipts := make(chan *tesselv1.Receipt, burst)
		for range burst {
			origin.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", Data: make([]byte, 60_000)}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
		}
		unknown := 0
		for range burst {
			if (<-receipts).Status != tesselv1.Status_SAVED {
				unknown++
			}
		}
		require.Zero(t, unknown)
	})
}

// slowToSave is a worker whose step takes as long as its request did. That crosses the link to the leader, which the origin does not see.
type slowToSave struct{ onWorker }

func (h slowToSave) Handle(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	time.AfterFunc(limits.Crossing(len(req.Data)), func() { h.onWorker.Handle(req, done) })
}

func TestAServerThatDoesNotLeadWaitsForAStepToCrossASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, clock := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond), fault.NewFakeClock()
		var mesh *transport.Mesh
		start := func(name string, boot uint64, network env.Network) *dispatch.Dispatcher {
			p := membershiptest.Process{Env: env.Env{Net: network, Clock: clock}, Name: name, Boot: boot, Listens: name != "worker"}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				mesh = m
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: slowToSave{}, Leader: onWorker{}, Clock: clock})
			})
		}
		start(membershiptest.Leader, 1, net.Boot(membershiptest.Leader))
		origin := start("origin", 3, net.Boot("origin"))
		start("worker", 2, slowNet{net.Boot("worker"), new(atomic.Int64)})
		mesh.SetPeers(map[string]string{membershiptest.Leader: membershiptest.Leader + ":1", "origin": "origin:1"})
		time.Sleep(5 * time.Second)
		receipts := make(chan *tesselv1.Receipt, 1)
		origin.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r", Data: make([]byte, 900_000)}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
		receipt := <-receipts
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
	})
}

func (h onWorker) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		h.Handle(req, reply.To(replyTo, i))
	}
}

func (h slowToSave) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		h.Handle(req, reply.To(replyTo, i))
	}
}
