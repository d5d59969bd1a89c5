package dispatch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// holder holds every subject, and saves every request with one reply.
type holder struct {
	dispatch.Host
	reply []byte
}

func (h holder) Offer(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i := range requests {
		reply.To(replyTo, i)(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, Data: h.reply})
	}
}

// A loss would have every request on the link sent again, and so cause the next loss.
func TestRequestsAndRepliesThatOutweighALinksQueueCauseNoLoss(t *testing.T) {
	large := make([]byte, limits.RequestBytes)
	for name, test := range map[string]struct{ request, reply []byte }{"requests": {request: large}, "replies": {reply: large}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net := fault.NewMemNetwork(1, 5*time.Millisecond, 5*time.Millisecond)
				start := func(name string, boot uint64) *dispatch.Dispatcher {
					p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: fault.NewFakeClock()}, Name: name, Boot: boot, Listens: true}
					return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
						return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: holder{reply: test.reply}, Clock: p.Clock})
					})
				}
				start(membershiptest.Leader, 1)
				origin := start("origin", 2)
				time.Sleep(time.Second)
				link := origin.Roster.View().Link(membershiptest.Leader)

				const count = transport.MaxQueued/limits.RequestBytes + 16
				receipts := make(chan *tesselv1.Receipt, count)
				for range count {
					origin.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r", Data: test.request}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
				}
				for range count {
					receipt := <-receipts
					require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
				}
				require.Equal(t, link, origin.Roster.View().Link(membershiptest.Leader))
			})
		})
	}
}

// leaver says of every subject that it is moving.
type leaver struct{ dispatch.Host }

func (leaver) Offer(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i := range requests {
		reply.To(replyTo, i)(refusal.Receipt(refusal.New(refusal.Moving, "it is leaving")))
	}
}

func TestARequestThatBacksOffGoesToANewLeaderAtOnce(t *testing.T) {
	for refusedFor := 200 * time.Millisecond; refusedFor < 240*time.Millisecond; refusedFor += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			const hop = time.Millisecond
			net := fault.NewMemNetwork(1, hop, hop)
			start := func(name string, boot uint64, host dispatch.Host) *dispatch.Dispatcher {
				p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: fault.NewFakeClock()}, Name: name, Boot: boot, Listens: true}
				return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
					return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: host, Clock: p.Clock})
				})
			}
			start(membershiptest.Leader, 1, leaver{})
			heir := start("heir", 2, holder{})
			time.Sleep(time.Second)
			receipts := make(chan *tesselv1.Receipt, 1)
			heir.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r"}}, reply.Func(func(r *tesselv1.Receipt) { receipts <- r }))
			time.Sleep(refusedFor)
			elected := time.Now()
			heir.Roster.Lead(0, 2)
			require.Equal(t, tesselv1.Status_SAVED, (<-receipts).Status)
			require.Less(t, time.Since(elected), 10*time.Millisecond)
		})
	}
}
