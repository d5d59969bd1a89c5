package dispatch_test

import (
	"strconv"
	"strings"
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
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const (
	cold, warm = "s/k/cold", "s/k/warm"
	diskRead   = 500 * time.Millisecond
)

// slowDisk is a leader that caches nothing, and holds every subject itself.
type slowDisk struct{ dispatch.Leader }

func (slowDisk) CachedAuthority(uint32, string) *pb.Authority { return nil }

func (slowDisk) AuthoritiesAtHand(uint32, []string) []*pb.Authority { return nil }

func (slowDisk) Authority(uint32, string) (*pb.Authority, error) {
	time.Sleep(diskRead)
	return &pb.Authority{Holder: &pb.Run{Host: &tesselv1.Host{Name: membershiptest.Leader, Boot: 1}}}, nil
}

// logbook is a host that has only the warm subject in memory.
type logbook struct {
	dispatch.Host
	mu    sync.Mutex
	lines []string
}

func (h *logbook) note(line string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lines = append(h.lines, line)
}

func (h *logbook) Wake(id string) { h.note("wake " + id) }

func (h *logbook) Handle(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	h.note("run " + req.Subject)
	done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1})
}

func (h *logbook) Offer(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		if done := reply.To(replyTo, i); req.Subject == warm {
			h.Handle(req, done)
		} else {
			done(nil)
		}
	}
}

func TestADiskReadHoldsUpOnlyItsOwnSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, host := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond), new(logbook)
		start := func(name string, boot uint64) *dispatch.Dispatcher {
			p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: fault.NewFakeClock()}, Name: name, Boot: boot, Listens: true}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
				return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: host, Leader: slowDisk{}, Clock: p.Clock})
			})
		}
		leader, origin := start(membershiptest.Leader, 1), start("origin", 2)
		time.Sleep(time.Second)
		send := func(id string) <-chan *tesselv1.Receipt {
			receipt := make(chan *tesselv1.Receipt, 1)
			origin.Send([]*tesselv1.SendRequest{{Subject: id, RequestId: "r"}}, reply.Func(func(r *tesselv1.Receipt) { receipt <- r }))
			return receipt
		}

		began, slow := time.Now(), send(cold)
		require.Equal(t, tesselv1.Status_SAVED, (<-send(warm)).Status)
		require.Less(t, time.Since(began), diskRead/10)
		require.Equal(t, tesselv1.Status_SAVED, (<-slow).Status)

		began = time.Now()
		leader.Wake(warm)
		require.Zero(t, time.Since(began))
		require.Equal(t, tesselv1.Status_SAVED, (<-send(warm)).Status)
		require.Equal(t, []string{"run " + warm, "run " + cold, "wake " + warm, "run " + warm}, host.lines, "what is in the inbox goes first")
	})
}

// afterFailover is a leader whose subjects are all its own. It has all but the cold one in memory, once its fence is saved.
type afterFailover struct {
	slowDisk
	fenced chan struct{}
}

func (l afterFailover) AuthoritiesAtHand(_ uint32, subjects []string) (authorities []*pb.Authority) {
	<-l.fenced
	for _, id := range subjects {
		if authorities = append(authorities, nil); id != cold {
			authorities[len(authorities)-1] = &pb.Authority{Holder: &pb.Run{Host: &tesselv1.Host{Name: membershiptest.Leader, Boot: 1}}}
		}
	}
	return authorities
}

func (h *logbook) Place(_ uint32, requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	if requests[0].RequestId == "r" || requests[0].Subject == cold {
		h.Handle(requests[0], reply.To(replyTo, 0))
		return
	}
	var ids []string
	for i, req := range requests {
		ids = append(ids, req.RequestId)
		defer reply.To(replyTo, i)(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1})
	}
	h.note("together " + strings.Join(ids, " "))
}

type tally chan int

func (t tally) Receive(replies []reply.Reply) {
	for _, r := range replies {
		t <- r.Index
	}
}

func TestRequestsThatWaitForAFenceArePlacedTogetherAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, host, shard := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond), new(logbook), afterFailover{fenced: make(chan struct{})}
		p := membershiptest.Process{Env: env.Env{Net: net.Boot(membershiptest.Leader), Clock: fault.NewFakeClock()}, Name: membershiptest.Leader, Boot: 1, Listens: true}
		leader := membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *dispatch.Dispatcher {
			return dispatch.New(dispatch.Config{Mesh: m, Roster: members, Host: host, Leader: shard, Clock: p.Clock})
		})
		time.Sleep(time.Second)
		answered, sent := make(tally, 10), 0
		send := func(subjects ...string) {
			var batch []*tesselv1.SendRequest
			for _, id := range subjects {
				batch, sent = append(batch, &tesselv1.SendRequest{Subject: id, RequestId: strconv.Itoa(sent)}), sent+1
			}
			leader.Send(batch, answered)
			synctest.Wait()
		}
		send("s/k/a")
		send("s/k/b", cold, "s/k/c")
		send("s/k/a", "s/k/b")
		close(shard.fenced)
		var order []int
		for range sent {
			order = append(order, <-answered)
		}
		require.Equal(t, []string{"together 0", "together 1 3 4 5", "run " + cold}, host.lines)
		require.Equal(t, 1, order[sent-1], "a disk read holds up no other subject")
	})
}
