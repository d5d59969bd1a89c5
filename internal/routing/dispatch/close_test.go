package dispatch_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// mute takes every request, and answers none.
type mute struct{ dispatch.Host }

func (mute) Offer(uint32, []*tesselv1.SendRequest, reply.Receiver) {}

func TestAClosedDispatcherHasAnsweredEveryRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond)
		var dispatchers []*dispatch.Dispatcher
		for boot, name := range []string{membershiptest.Leader, "origin"} {
			p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: fault.NewFakeClock()}, Name: name, Boot: uint64(boot + 1), Listens: true}
			dispatchers = append(dispatchers, membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: mute{}, Clock: p.Clock})
			}))
		}
		time.Sleep(time.Second)
		slices.Reverse(dispatchers)
		for _, d := range dispatchers {
			var answers []tesselv1.Status
			send := func() {
				d.Send([]*tesselv1.SendRequest{{Subject: "s/k/a", RequestId: "r"}}, reply.Func(func(r *tesselv1.Receipt) { answers = append(answers, r.Status) }))
			}
			send()
			time.Sleep(50 * time.Millisecond)
			d.Close()
			send()
			require.Equal(t, []tesselv1.Status{tesselv1.Status_UNKNOWN, tesselv1.Status_REFUSED}, answers)
		}
	})
}
