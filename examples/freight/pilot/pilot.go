// Package pilot carries out a tractor's drives and halts by VDA 5050.
//
// It remembers nothing of them. A drive's key is the id of its order, which a vehicle takes only once. Its token is in
// the id of the order's last action, which the vehicle repeats in each state. So any state is a whole report, after a restart too.
package pilot

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/examples/freight/vda5050"
)

// answerTime is how long a message may go unanswered before it counts as lost.
const answerTime = 2 * time.Second

type call = tessel.Call[freight.Move]

// Pilot is the master control of one vehicle.
type Pilot struct {
	conn   *vda5050.Conn
	road   Road
	states *states
	stop   func()
	// sending keeps a halt from slipping between the check of a drive's latest start and its order.
	sending sync.Mutex
}

// Start connects to a vehicle, and reports on its drives to the tractor's own API.
func Start(broker string, vehicle vda5050.Name, road Road, tractor *client.Client) *Pilot {
	ctx, stop := context.WithCancel(context.Background())
	p := &Pilot{road: road, states: newStates(), stop: stop}
	p.conn = vda5050.DialControl(broker, vehicle, p.states.put, func(conn *vda5050.Conn) {
		// A drive may have ended while nobody listened. If this is lost, a state comes within 30 s anyway.
		_ = conn.Publish(instant(vda5050.StateRequest))
	})
	go p.report(ctx, tractor)
	return p
}

// Close disconnects. The vehicle goes on with its order.
func (p *Pilot) Close() {
	p.stop()
	p.conn.Close()
}

// Performers are those of the tractor's kind.
func (p *Pilot) Performers() freight.Vehicle {
	return freight.Vehicle{
		Drive: tessel.Performer[freight.Move]{Do: p.drive, Check: p.check},
		Halt:  tessel.Performer[freight.Move]{Do: func(ctx context.Context, _ call) ([]byte, error) { return nil, p.halt(ctx) }},
	}
}

func (p *Pilot) drive(ctx context.Context, c call) ([]byte, error) {
	state, err := p.ask(ctx, vda5050.StateRequest)
	if err != nil {
		return nil, tessel.NotSent(err)
	}
	order, err := p.road.plan(state, c)
	if err != nil {
		return nil, tessel.Failed(err)
	}
	p.sending.Lock()
	if err = tessel.CheckLease(ctx); err == nil {
		err = p.conn.Publish(order)
	}
	p.sending.Unlock()
	if err != nil {
		return nil, err
	}
	return nil, p.verdict(ctx, order.OrderID)
}

// check closes the key, with an order to stay put. Of two orders with one id, the vehicle takes only the first.
func (p *Pilot) check(ctx context.Context, c call) ([]byte, error) {
	state, err := p.ask(ctx, vda5050.StateRequest)
	if err != nil {
		return nil, err
	}
	order := stayPut(state, c)
	if err := p.conn.Publish(order); err != nil {
		return nil, err
	}
	return nil, p.verdict(ctx, order.OrderID)
}

// verdict waits until the vehicle has the order. How a drive ends is left to the reports.
// A rejection decides nothing, since it does not say which order of that id it is about.
func (p *Pilot) verdict(ctx context.Context, order string) error {
	state, err := p.answer(ctx, func(s *vda5050.State) bool { return s.OrderID == order })
	switch {
	case err != nil:
		return fmt.Errorf("the vehicle has not taken the order, and has the errors %v: %w", state.Errors, err)
	case slices.ContainsFunc(state.ActionStates, isArrival):
		return tessel.Accepted
	default:
		return tessel.Failed(errors.New("the vehicle never had the drive, and now ignores it"))
	}
}

// halt succeeds once the vehicle stands with no order, even if it had none to cancel.
func (p *Pilot) halt(ctx context.Context) error {
	state, err := p.ask(ctx, vda5050.CancelOrder)
	if err == nil && (state.Driving || len(state.NodeStates) > 0) {
		return errors.New("the vehicle has not stopped")
	}
	return err
}

// ask sends an instant action, and returns a state in which it has ended.
func (p *Pilot) ask(ctx context.Context, actionType string) (*vda5050.State, error) {
	message := instant(actionType)
	p.sending.Lock()
	err := p.conn.Publish(message)
	p.sending.Unlock()
	if err != nil {
		return nil, fmt.Errorf("send %s to the broker: %w", actionType, err)
	}
	state, err := p.answer(ctx, func(s *vda5050.State) bool {
		action := s.Action(message.Actions[0].ActionID)
		return action != nil && action.ActionStatus.Ended()
	})
	if err != nil {
		return nil, fmt.Errorf("the vehicle has not finished %s: %w", actionType, err)
	}
	return state, nil
}

func (p *Pilot) answer(ctx context.Context, wanted func(*vda5050.State) bool) (*vda5050.State, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	return p.states.await(ctx, wanted)
}

func instant(actionType string) *vda5050.InstantActions {
	return &vda5050.InstantActions{Actions: []vda5050.Action{{ActionType: actionType, ActionID: rand.Text(), BlockingType: "NONE"}}}
}
