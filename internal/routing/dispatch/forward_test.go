package dispatch_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// echoing is a worker that answers each request with its id and its data, and notes what came together.
type echoing struct {
	onWorker
	mu      sync.Mutex
	ran     []string
	batches int
}

func (*echoing) Offer(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	replies := make([]reply.Reply, len(requests))
	for i := range replies {
		replies[i].Index = i
	}
	replyTo.Receive(replies)
}

func (h *echoing) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	var replies []reply.Reply
	h.mu.Lock()
	for i, req := range requests {
		h.ran = append(h.ran, req.RequestId)
		replies = append(replies, reply.Reply{Index: i, Receipt: &tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, RequestId: req.RequestId, Data: req.Data}})
	}
	h.batches++
	h.mu.Unlock()
	replyTo.Receive(replies)
}

type inbox chan reply.Reply

func (in inbox) Receive(replies []reply.Reply) {
	for _, r := range replies {
		in <- r
	}
}

func TestRequestsForAWorkerTravelTogetherOnceTheUpgradeIsFinished(t *testing.T) {
	const count = 100
	for _, test := range []struct {
		from          string
		format        uint32
		size, batches int
	}{
		{membershiptest.Leader, version.Previous, 10, count}, {membershiptest.Leader, version.Current, 10, 1},
		{"other", version.Current, 10, 1}, {membershiptest.Leader, version.Current, 6000, 10},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net, clock, worker := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond), fault.NewFakeClock(), new(echoing)
				all := map[string]*dispatch.Dispatcher{}
				for i, name := range []string{membershiptest.Leader, "worker", "other"} {
					p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: clock}, Name: name, Boot: uint64(i + 1), Listens: true}
					all[name] = membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
						members.Announce(func(own *pb.Presence) { own.ActiveFormat = test.format })
						return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: worker, Leader: worker, Clock: clock})
					})
				}
				time.Sleep(time.Second)
				// The first round finds its receivers' clocks unknown, and so goes twice.
				for range 2 {
					var batch []*tesselv1.SendRequest
					var ids []string
					for n := range count {
						ids = append(ids, strconv.Itoa(n))
						batch = append(batch, &tesselv1.SendRequest{Subject: "s/k/a", RequestId: ids[n], Data: make([]byte, test.size)})
					}
					answers := make(inbox, count)
					worker.ran, worker.batches = nil, 0
					all[test.from].Send(batch, answers)
					for range count {
						r := <-answers
						require.Equal(t, ids[r.Index], r.Receipt.RequestId, r.Receipt.Refusal)
						require.Len(t, r.Receipt.Data, test.size)
					}
					synctest.Wait()
					require.Equal(t, ids, worker.ran)
				}
				require.Equal(t, test.batches, worker.batches)
			})
		})
	}
}
