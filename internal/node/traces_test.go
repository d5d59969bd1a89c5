package node_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// relayOrder goes by message through Via, and then has the lift Name owed, Copies times over.
type relayOrder struct {
	Via    []string
	Name   string
	Wait   time.Duration
	Copies int
	Key    bool
}

// tracedYard has a kind whose lifts are each followed by a call "after NAME", from the outcome handler.
type tracedYard struct {
	*testing.T
	hosted kind.Hosted
	pass   *tessel.CommandType[relayOrder, tessel.None]
	mu     sync.Mutex
	// seen has each call's traceparent.
	seen map[string]string
}

func newTracedYard(t *testing.T) *tracedYard {
	y, box := &tracedYard{T: t, seen: map[string]string{}}, tessel.Define[struct{}]("box")
	after := tessel.Action(box, "after", func(*tessel.Decision, struct{}, tessel.Outcome[string]) {})
	lift := tessel.Action(box, "lift", func(d *tessel.Decision, _ struct{}, o tessel.Outcome[string]) { after.Owe(d, "after "+o.Payload) }).Harmless()
	y.pass = tessel.Command(box, "pass", func(d *tessel.Decision, _ struct{}, o relayOrder) error {
		switch {
		case len(o.Via) > 0:
			to := o.Via[0]
			o.Via = o.Via[1:]
			for range max(o.Copies, 1) {
				y.pass.Tell(d, to, o)
			}
		case o.Key:
			after.Owe(d, o.Name, tessel.Key(o.Name))
		case o.Copies == 0:
			lift.Owe(d, o.Name, tessel.NotBefore(d.Now().Add(o.Wait)))
		}
		return nil
	})
	note := tessel.Performer[string]{Do: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
		y.note(call)
		return nil, nil
	}}
	bound, err := box.Bind(lift.With(note), after.With(note))
	require.NoError(t, err)
	y.hosted = bound.Hosted()
	return y
}

func (y *tracedYard) note(call tessel.Call[string]) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.seen[call.Payload] = call.Trace.GetTraceparent()
}

func (y *tracedYard) site(s *nodetest.Site, others map[string]node.OtherSite) *nodetest.Site {
	s.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Others = []kind.Hosted{y.hosted}, others }
	return s
}

func traceparent(n int) string { return fmt.Sprintf("00-%032x-%016x-01", n, n) }

func (y *tracedYard) send(c *client.Client, subject, parent string, o relayOrder, options ...tessel.SendOption) *tesselv1.Receipt {
	req, err := y.pass.Request(subject, o, options...)
	require.NoError(y, err)
	req.Trace = &tesselv1.Trace{Traceparent: parent, Tracestate: "yard=" + strings.Repeat("x", 500)}
	receipt, err := c.Send(y.Context(), req)
	require.NoError(y, err)
	return receipt
}

// requireSeen also forgets the calls.
func (y *tracedYard) requireSeen(want map[string]string) {
	y.Helper()
	time.Sleep(20 * time.Second)
	y.mu.Lock()
	defer y.mu.Unlock()
	require.Equal(y, want, y.seen)
	clear(y.seen)
}

func (y *tracedYard) entries(c *client.Client, subject string) []*tesselv1.JournalEntry {
	page, err := c.API().ReadJournal(y.Context(), &tesselv1.ReadJournalRequest{Subject: subject})
	require.NoError(y, err)
	return page.Entries
}

func TestATraceFollowsItsRequestAndNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newTracedYard(t)
		s := y.site(nodetest.NewSite(t, nodetest.NewNetwork(1), "east", 3), nil).Found()
		c, via := s.Client(), []string{"east/box/b", "east/box/c"}
		y.send(c, "east/box/a", traceparent(1), relayOrder{Via: via, Name: "one"})
		y.send(c, "east/box/a", "", relayOrder{Via: via, Name: "none"})
		y.send(c, "east/box/a", traceparent(0), relayOrder{Via: via, Name: "malformed"})
		first := y.send(c, "east/box/a", traceparent(2), relayOrder{Name: "keyed", Key: true}, tessel.RequestID("r"))
		again := y.send(c, "east/box/a", traceparent(3), relayOrder{Name: "keyed", Key: true}, tessel.RequestID("r"))
		require.Equal(t, first.Position, again.Position, "a trace is no part of a request's content")
		y.requireSeen(map[string]string{
			"one": traceparent(1), "after one": traceparent(1), "keyed": traceparent(2), "none": "", "after none": "", "malformed": "", "after malformed": "",
		})
		var parents []string
		for _, e := range y.entries(c, "east/box/b") {
			parents = append(parents, e.Entry.Trace.GetTraceparent())
		}
		require.Equal(t, []string{traceparent(1), "", ""}, parents)

		y.send(c, "east/box/a", traceparent(4), relayOrder{Via: via, Name: "late", Wait: 15 * time.Second})
		time.Sleep(time.Second)
		all := s.Servers()
		s.Kill(all...)
		s.Start(all...)
		y.requireSeen(map[string]string{"late": traceparent(4), "after late": traceparent(4)})

		y.send(c, "east/box/a", traceparent(5), relayOrder{Name: "restored", Wait: 15 * time.Second})
		s.Restore(s.Backup())
		y.requireSeen(map[string]string{"restored": traceparent(5)})
	})
}

func TestATraceWaitsInTheInboxWithItsRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newTracedYard(t)
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "east", 3).Found()
		receipt := y.send(s.Client(), "east/box/a", traceparent(1), relayOrder{Name: "queued"}, tessel.Queue(time.Hour))
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		all := s.Servers()
		s.Kill(all...)
		y.site(s, nil).Start(all...)
		time.Sleep(time.Minute)
		y.requireSeen(map[string]string{"queued": traceparent(1), "after queued": traceparent(1)})
	})
}

func TestATraceIsDroppedForASiteWhoseUpgradeIsUnfinished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y, net := newTracedYard(t), nodetest.NewNetwork(1)
		west := y.site(nodetest.NewSite(t, net, "west", 3), nil).Unfinished().Found()
		east := y.site(nodetest.NewSite(t, net, "east", 3), map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards}}).Found()
		c := east.Client()
		try := func(want string) {
			y.send(c, "east/box/a", traceparent(1), relayOrder{Via: []string{"west/box/a"}, Name: "message"})
			y.send(c, "west/box/a", traceparent(1), relayOrder{Via: []string{"west/box/b"}, Name: "request"})
			require.Equal(t, tesselv1.Status_QUEUED, queueTraced(t, c, "west/unhosted/a").Status)
			y.requireSeen(map[string]string{"message": want, "after message": want, "request": want, "after request": want})
		}
		try("")
		west.Finish()
		try(traceparent(1))
	})
}

func queueTraced(t *testing.T, c *client.Client, subject string) *tesselv1.Receipt {
	receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subject, Command: "do", QueueSeconds: 60, Trace: &tesselv1.Trace{Traceparent: traceparent(1)}})
	require.NoError(t, err)
	return receipt
}

func TestATraceIsLeftOutWhereItWouldPassALimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newTracedYard(t)
		c := y.site(nodetest.NewSite(t, nodetest.NewNetwork(1), "east", 3), nil).Found().Client()
		const copies = 500
		y.send(c, "east/box/a", traceparent(1), relayOrder{Via: []string{"east/box/b"}, Copies: copies, Name: strings.Repeat("x", limits.EntryBytes/copies-300)})
		entry := y.entries(c, "east/box/a")[0].Entry
		require.Equal(t, traceparent(1), entry.Trace.GetTraceparent())
		require.Len(t, entry.Messages, copies)
		require.Nil(t, entry.Messages[0].Trace)
	})
}

func TestATraceComesBackWithARefusedQuestionAndGoesOnToAStop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y, job := &tracedYard{T: t, seen: map[string]string{}}, tessel.Define[struct{}]("job")
		drive := tessel.Action(job, "drive", func(*tessel.Decision, struct{}, tessel.Outcome[string]) {}).ReportsWithin(time.Hour)
		reserve := tessel.Command(job, "reserve", func(d *tessel.Decision, _ struct{}, _ struct{}) error {
			if d.Name() == "busy" {
				return tessel.Refuse("busy", "as asked")
			}
			d.Retire()
			return nil
		})
		cancel := tessel.Command(job, "cancel", func(d *tessel.Decision, _ struct{}, id string) error {
			d.Cancel(id)
			return nil
		})
		tessel.OnAnswer(job, reserve, func(d *tessel.Decision, _ struct{}, a tessel.Answer[struct{}, tessel.None]) {
			cancel.Schedule(d, "cancel", d.Now().Add(time.Second), drive.Owe(d, cmp.Or(a.Refusal.GetCode(), "granted")))
		})
		y.pass = tessel.Command(job, "pass", func(d *tessel.Decision, _ struct{}, o relayOrder) error {
			reserve.Ask(d, o.Via[0], struct{}{}, time.Minute)
			return nil
		})
		bound, err := job.Bind(drive.With(tessel.Performer[string]{
			Address: "the tractor",
			Do:      func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, tessel.Accepted },
			Stop: func(_ context.Context, call tessel.Call[string]) error {
				y.note(call)
				return nil
			},
		}))
		require.NoError(t, err)
		y.hosted = bound.Hosted()
		c := y.site(nodetest.NewSite(t, nodetest.NewNetwork(1), "east", 3), nil).Found().Client()
		for i, ask := range [][2]string{{"busy", "busy"}, {"once", "granted"}, {"once", "retired"}} {
			y.send(c, "east/job/a", traceparent(i+1), relayOrder{Via: []string{"east/job/" + ask[0]}})
			y.requireSeen(map[string]string{ask[1]: traceparent(i + 1)})
		}
	})
}
