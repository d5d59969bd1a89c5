package dispatch_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const offerShards = 4

// obedient is a host that does what each request's command says. It saves a request at its sequence.
type obedient struct {
	dispatch.Host
	t     *testing.T
	moved sync.Map
}

func (*obedient) Handle(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: req.Sequence})
}

func (h *obedient) Offer(shard uint32, offered []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range append([]*tesselv1.SendRequest(nil), offered...) {
		assert.Equal(h.t, subject.Shard(req.Subject, offerShards), shard)
		done := reply.To(replyTo, i)
		_, again := h.moved.LoadOrStore(req.Sequence, true)
		switch {
		case req.Command == "asleep":
			done(nil)
		case req.Command == "moving" && !again:
			done(refusal.Receipt(refusal.New(refusal.Moving, "try again")))
		case req.Command == "slow":
			time.AfterFunc(2*time.Second, func() { h.Handle(req, done) })
		case req.Command == "hung":
			time.AfterFunc(20*time.Second, func() { h.Handle(req, done) })
		default:
			h.Handle(req, done)
		}
	}
}

type receiver chan reply.Reply

func (r *receiver) Receive(replies []reply.Reply) {
	for _, each := range replies {
		*r <- each
	}
}

func TestEachRequestOfABatchEndsOnceInItsOwnWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond)
		p := membershiptest.Process{Env: env.Env{Net: net.Boot("l"), Clock: fault.NewFakeClock()}, Name: membershiptest.Leader, Boot: 1, Shards: offerShards}
		leader := membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
			return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: &obedient{t: t}, Leader: slowDisk{}, Clock: p.Clock})
		})
		time.Sleep(time.Second)

		commands := []string{"plain", "asleep", "moving", "slow", "hung"}
		longest := map[string]time.Duration{"plain": 0, "asleep": 4 * diskRead, "moving": 50 * time.Millisecond, "slow": 2 * time.Second, "hung": 5200 * time.Millisecond}
		var requests []*tesselv1.SendRequest
		for i := range 60 {
			requests = append(requests, &tesselv1.SendRequest{Subject: fmt.Sprint("s/k/", i), Command: commands[i%len(commands)], RequestId: "r", Sequence: uint64(i + 1)})
		}
		replies, began, seen := make(receiver, 2*len(requests)), time.Now(), map[int]bool{}
		leader.Send(requests, &replies)
		for range requests {
			got := <-replies
			req := requests[got.Index]
			require.False(t, seen[got.Index])
			seen[got.Index] = true
			require.LessOrEqual(t, time.Since(began), longest[req.Command], req.Command)
			if req.Command == "hung" {
				require.Equal(t, tesselv1.Status_UNKNOWN, got.Receipt.Status)
			} else {
				require.Equal(t, req.Sequence, got.Receipt.Position, req.Command)
			}
		}
		time.Sleep(time.Minute)
		require.Empty(t, replies, "a late receipt was passed on too")
	})
}

func (h *obedient) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		h.Handle(req, reply.To(replyTo, i))
	}
}
