package cost

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// subjects is how many pieces of work are under way at once, each for a subject of its own.
const subjects = 500

// A work is one sort of thing that a site does.
type work struct {
	name string
	// piece does one for the nth subject, and returns when it has ended.
	piece func(s *site, n int)
	// burst is for a work that has no single pieces. It prepares some, and returns their number and what does them.
	// Bytes and allocations are counted only after begin.
	burst func(s *site) (begin, run func(), pieces int)
}

var serial atomic.Int64

var works = []work{
	{name: "step", piece: func(s *site, n int) { s.append(n) }},
	{name: "step-due", piece: func(s *site, n int) { s.appendDue(n) }},
	{name: "commitment", piece: func(s *site, n int) { s.append(n, &tesselv1.Call{Target: "quick"}) }},
	{name: "commitment-uneven", piece: func(s *site, n int) { s.append(n, &tesselv1.Call{Target: "uneven"}) }},
	{name: "commitment-http", piece: func(s *site, n int) { s.append(n, &tesselv1.Call{Target: "crane"}) }},
	{name: "commitment-key", piece: func(s *site, n int) {
		s.append(n, &tesselv1.Call{Target: "quick", Key: fmt.Sprint("lift-", 1e9+serial.Add(1))})
	}},
	{name: "commitment-deadline", piece: func(s *site, n int) {
		s.append(n, &tesselv1.Call{Target: "quick", Deadline: timestamppb.New(time.Now().Add(time.Hour))})
	}},
	{name: "commitment-long", piece: func(s *site, n int) { s.append(n, &tesselv1.Call{Target: "long"}) }},
	{name: "message", piece: func(s *site, n int) { s.order(n, tell) }},
	{name: "timer", piece: func(s *site, n int) { s.order(n, schedule) }},
	{name: "question", piece: func(s *site, n int) { s.order(n, ask) }},
	{name: "offline-upload", burst: recordOffline},
	{name: "takeover", burst: func(s *site) (begin, run func(), pieces int) {
		stepEach := func() { s.atOnce(func(s *site, n int) { s.append(n) }, 1) }
		stepEach()
		return func() { s.Kill(s.leader) }, stepEach, subjects
	}},
}

// atOnce has each subject do some pieces in a row.
func (s *site) atOnce(piece func(*site, int), each int) {
	var callers sync.WaitGroup
	for n := range subjects {
		callers.Go(func() {
			for range each {
				piece(s, n)
			}
		})
	}
	callers.Wait()
}

func appendOf(subject string, calls ...*tesselv1.Call) *tesselv1.SendRequest {
	command := &tesselv1.Append{Events: []*tesselv1.Event{{Type: "moved", Data: make([]byte, 200)}}, Commitments: calls}
	return &tesselv1.SendRequest{Subject: subject, Command: "append.proto", Data: pb.Encode(command)}
}

// append returns once the caller has been told that its commitments are fulfilled.
func (s *site) append(n int, calls ...*tesselv1.Call) {
	req := appendOf(fmt.Sprint("yard/log/", n), calls...)
	if calls != nil {
		req.AwaitSettlementMs = 10_000
	}
	receipt, err := s.client.Send(context.Background(), req)
	if err != nil || len(receipt.Settlements) != len(calls) || calls != nil && receipt.Settlements[0].State != tesselv1.CommitmentState_FULFILLED {
		assert.Fail(s.T, "the work was not done", "%v, %v", receipt, err)
	}
}

// appendDue moves the due time of a subject that has two labels.
func (s *site) appendDue(n int) {
	command := &tesselv1.Append{
		Events: []*tesselv1.Event{{Type: "moved", Data: make([]byte, 200)}},
		Labels: map[string]string{"state": "waiting", "vessel": "aurora"},
		Due:    &tesselv1.Due{By: timestamppb.New(time.Now().Add(time.Duration(serial.Add(1)) * time.Second))},
	}
	_, err := s.client.Send(context.Background(), &tesselv1.SendRequest{Subject: fmt.Sprint("yard/log/", n), Command: "append.proto", Data: pb.Encode(command)})
	assert.NoError(s.T, err)
}

const (
	tell     = "tell"
	schedule = "schedule"
	ask      = "ask"
)

// order returns once the message, the timer or the answer has been handled.
func (s *site) order(n int, command string) {
	_, err := s.client.Send(context.Background(), &tesselv1.SendRequest{Subject: fmt.Sprint("yard/clerk/", n), Command: command, Data: fmt.Append(nil, n)})
	if assert.NoError(s.T, err) {
		<-s.handled[n]
	}
}

func (s *site) kinds(network env.Network) []kind.Hosted {
	log := builtin.Log(map[string]builtin.Target{
		"crane": {URL: "http://crane/lift", ReuseConnections: true, Dial: network.Dial},
		"quick": {Counts: true}, "uneven": {Counts: true}, "long": {Counts: true, ReportWithin: time.Minute},
	}).Hosted()
	var calls atomic.Int64
	log.Performers["uneven"] = performer(func(*tesselv1.Commitment) kind.Ending {
		time.Sleep(10 * time.Microsecond)
		if calls.Add(1)%10 == 0 { // As one that waits for a core.
			time.Sleep(2 * time.Millisecond)
		}
		return kind.Done
	})
	log.Performers["long"] = performer(func(c *tesselv1.Commitment) kind.Ending {
		token := commitment.TokenOf(c)
		time.AfterFunc(workTime, func() {
			_, err := s.client.ReportDone(context.Background(), token, nil)
			assert.NoError(s.T, err)
		})
		return kind.Accepted
	})

	clerk := tessel.Define[int]("clerk")
	note := tessel.Command(clerk, "note", func(_ *tessel.Decision, _ int, n int) error {
		s.handled[n] <- true
		return nil
	})
	tessel.Command(clerk, tell, func(d *tessel.Decision, _ int, n int) error {
		note.Tell(d, fmt.Sprint("yard/clerk/to-", n), n)
		return nil
	})
	tessel.Command(clerk, schedule, func(d *tessel.Decision, _ int, n int) error {
		note.Schedule(d, "next", d.Now(), n)
		return nil
	})
	echo := tessel.CommandWithReply(clerk, "echo", func(_ *tessel.Decision, _ int, n int) (int, error) { return n, nil })
	tessel.OnAnswer(clerk, echo, func(_ *tessel.Decision, _ int, a tessel.Answer[int, int]) { s.handled[a.Question] <- true })
	tessel.Command(clerk, ask, func(d *tessel.Decision, _ int, n int) error {
		echo.Ask(d, fmt.Sprint("yard/clerk/to-", n), n, time.Minute)
		return nil
	})
	return []kind.Hosted{log, clerk.Hosted()}
}

// workTime is how long after its call a long action is reported done.
const workTime = time.Millisecond

type performer func(*tesselv1.Commitment) kind.Ending

func (p performer) Do(_ context.Context, c *tesselv1.Commitment) kind.Result {
	return kind.Result{Ending: p(c)}
}

func (performer) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

// recordOffline has a tractor record steps with no link and no ids of the caller's. What is counted is their upload.
func recordOffline(s *site) (begin, run func(), pieces int) {
	const subject, steps = "yard/log/t1", 4 * subjects
	const poll = latency // So that no upload ends before it is counted.
	tractor, err := edge.Start(edge.Config{
		Name: "t1", Subject: subject, DataDir: "/data", Kinds: []kind.Hosted{builtin.Log(nil).Hosted()}, Servers: []string{s.leader + ":2"},
		Env: env.Env{Machine: "t1", FS: vfs.NewMem(), Net: s.Net.Boot("t1"), Clock: fault.NewFakeClock()}, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(s.T, err)
	s.T.Cleanup(func() { _ = tractor.Close() })
	await := func(ok func(edge.Status) bool) {
		for began := time.Now(); !ok(tractor.Status()); time.Sleep(poll) {
			if time.Since(began) > time.Minute {
				require.FailNow(s.T, "the tractor is stuck")
			}
		}
	}
	await(func(status edge.Status) bool { return status.Holds && status.Online && status.BacklogBytes == 0 })
	s.Net.CutBoth("t1", s.leader)
	await(func(status edge.Status) bool { return !status.Online })
	for range steps {
		tractor.Track(appendOf(subject), func(*tesselv1.Receipt) {})
		time.Sleep(time.Millisecond)
	}
	relink := func() {
		s.Net.HealAll()
		await(func(status edge.Status) bool { return status.Online })
	}
	return relink, func() { await(func(status edge.Status) bool { return status.BacklogBytes == 0 }) }, steps
}
