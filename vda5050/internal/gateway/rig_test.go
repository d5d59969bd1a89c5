package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
	"github.com/tessel-freight/tessel/vda5050/internal/simvehicle"
)

const (
	vehicleName = "acme/7"
	aToB        = `{"nodes": [{"nodeId": "a"}, {"nodeId": "b"}], "edges": [{"edgeId": "e"}]}`
	bToA        = `{"nodes": [{"nodeId": "b"}, {"nodeId": "a"}], "edges": [{"edgeId": "e"}]}`

	open, inDoubt        = tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT
	fulfilled, cancelled = tesselv1.CommitmentState_FULFILLED, tesselv1.CommitmentState_CANCELLED
)

// rig is a gateway with one vehicle. It is that gateway's site and broker too.
type rig struct {
	*testing.T
	*gateway
	car  *simvehicle.Vehicle
	kill func()
	// dropped ends the connection to the broker.
	dropped chan struct{}

	mu      sync.Mutex
	owed    map[string]*tesselv1.Commitment
	reports []*tesselv1.ReportCommitmentRequest
	events  []string
	handle  func(broker.Message)
	// held has the orders that the network keeps from the vehicle, if holding, and late the instant actions, if delaying.
	late                     [][]byte
	delaying                 bool
	held                     [][]byte
	holding, cut, siteIsDown bool
	// hidesRequests has the vehicle answer a stateRequest without listing it.
	hidesRequests bool
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, owed: map[string]*tesselv1.Commitment{}, kill: func() {}, dropped: make(chan struct{})}
		r.car = simvehicle.New("uagv/v2", vehicleName, "a", func(topic string, payload []byte) { r.deliver(broker.Message{Topic: topic, Payload: payload}) })
		r.restart()
		test(r)
	})
}

func (r *rig) restart() {
	r.kill()
	config, err := Config{Site: "yard", Servers: []string{"s1"}}.complete()
	require.NoError(r, err)
	ctx, cancel := context.WithCancel(r.Context())
	r.gateway = newGateway(ctx, config, r, slog.New(slog.DiscardHandler))
	r.kill = func() { cancel(); r.set(func() { r.handle = nil }); synctest.Wait() }
	go r.keepLinked(func(_ context.Context, _ []broker.Subscription, handle func(broker.Message)) (session, error) {
		r.set(func() { r.handle = handle })
		const online = `{"version": "2.1.0", "manufacturer": "acme", "serialNumber": "7", "connectionState": "ONLINE"}`
		handle(broker.Message{Topic: r.car.Topic("connection"), Payload: []byte(online), Retained: true})
		return r, nil
	})
	synctest.Wait()
}

func (r *rig) set(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *rig) pass(span time.Duration) { time.Sleep(span); synctest.Wait() }

// release makes a commitment, and gives its call.
func (r *rig) release(payload string) (c call) {
	r.set(func() {
		owed := &tesselv1.Commitment{
			Subject: "yard/log/job", Id: fmt.Sprint("c-", len(r.owed)), State: open, Release: &tesselv1.Release{Position: 1}, ReportWithinMs: 60_000,
			Promise: &tesselv1.Promise{Action: "vehicles", Destination: vehicleName, Data: []byte(payload)},
		}
		r.owed[owed.Id], c = owed, call{owed.Subject, owed.Id, commitment.TokenOf(owed), vehicleName, []byte(payload)}
	})
	return c
}

// offer makes a call, and takes its answer as Tessel does.
func (r *rig) offer(payload string) (call, int) {
	c := r.release(payload)
	status := r.order(c).status
	r.set(func() {
		switch owed := r.owed[c.id]; {
		case isSettled(owed.State):
		case status == 202:
			owed.Acceptance = new(tesselv1.Acceptance)
		case status == 422:
			owed.State = cancelled
		case status == 429:
			owed.Release = nil
		default:
			owed.State = inDoubt
		}
	})
	return c, status
}

func (r *rig) setState(c call, state tesselv1.CommitmentState) {
	r.set(func() { r.owed[c.id].State = state })
}

func (r *rig) stateOf(c call) (state tesselv1.CommitmentState) {
	synctest.Wait()
	r.set(func() { state = r.owed[c.id].State })
	return state
}

func (r *rig) outcomes() (list []string) {
	synctest.Wait()
	r.set(func() {
		for _, report := range r.reports {
			list = append(list, report.Outcome.String())
		}
	})
	return list
}

func (r *rig) deliver(m broker.Message) {
	r.mu.Lock()
	handle, cut := r.handle, r.cut
	r.mu.Unlock()
	if handle != nil && !cut {
		handle(m)
	}
}

func (r *rig) Fits(string, []byte) bool { return true }

func (r *rig) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.dropped:
		return io.EOF
	}
}

func (r *rig) Publish(topic string, payload []byte, _ time.Duration) error {
	r.mu.Lock()
	lost, held := r.cut, r.holding && strings.HasSuffix(topic, "/order")
	if held {
		r.held = append(r.held, payload)
	}
	if r.delaying && strings.HasSuffix(topic, "/instantActions") {
		r.late, held = append(r.late, payload), true
	}
	if r.hidesRequests && strings.Contains(string(payload), "stateRequest") {
		payload = []byte("{}")
	}
	r.mu.Unlock()
	if !lost && !held {
		r.car.Receive(topic, payload)
	}
	return nil
}

func (r *rig) atSite(do func()) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.siteIsDown {
		return &tesselv1.Refusal{Code: string(refusal.Unavailable), RetryAfterMs: 1}
	}
	do()
	return nil
}

func (r *rig) Get(_ context.Context, _, id string) (c *tesselv1.Commitment, err error) {
	err = r.atSite(func() { c = r.owed[id].CloneVT() })
	return c, err
}

func (r *rig) List(context.Context, *tesselv1.ListCommitmentsRequest) (*tesselv1.CommitmentPage, error) {
	page := new(tesselv1.CommitmentPage)
	return page, r.atSite(func() {
		for _, c := range r.owed {
			page.Commitments = append(page.Commitments, c.CloneVT())
		}
	})
}

func (r *rig) Report(_ context.Context, req *tesselv1.ReportCommitmentRequest) (*tesselv1.ReportCommitmentResponse, error) {
	answer := new(tesselv1.ReportCommitmentResponse)
	return answer, r.atSite(func() {
		_, id, _, _ := commitment.ParseToken(req.Token)
		if r.reports = append(r.reports, req); !isSettled(r.owed[id].State) {
			r.owed[id].State = map[string]tesselv1.CommitmentState{"WORKING": open, "DONE": fulfilled, "FAILED": cancelled}[req.Outcome.String()]
		}
		answer.State = r.owed[id].State
	})
}

func (r *rig) Send(_ context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	err := r.atSite(func() {
		var step tesselv1.Append
		_ = step.UnmarshalVT(req.Data)
		for _, event := range step.Events {
			r.events = append(r.events, event.Type)
		}
	})
	if err != nil {
		return &tesselv1.Receipt{Status: tesselv1.Status_REFUSED, Refusal: refusal.From(err)}, err
	}
	return new(tesselv1.Receipt), nil
}
