package yard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/examples/freight/vda5050"
)

// The yard's names.
const (
	Manufacturer = "tessel"
	Quay         = "quay"
	Crane        = "14"

	laneNode  = "lane-2"
	craneNode = "crane-" + Crane
)

// Road is the ring that the vehicles follow.
var Road = []string{Quay, "lane-1", laneNode, "lane-3", craneNode, "apron"}

const (
	edgeTime = 250 * time.Millisecond
	stateGap = 5 * time.Second
)

// Vehicle is a line-guided one that knows only VDA 5050. It hops from node to node, and takes no updates to an order.
type Vehicle struct {
	name    string
	record  *record
	changed chan struct{}

	mu      sync.Mutex
	state   vda5050.State
	ahead   []vda5050.Node
	blocked bool
	deaf    bool
}

func newVehicle(name string, r *record) *Vehicle {
	return &Vehicle{name: name, record: r, changed: make(chan struct{}, 1), state: vda5050.State{
		LastNodeID: Quay, OperatingMode: "AUTOMATIC", BatteryState: vda5050.BatteryState{BatteryCharge: 80}, SafetyState: vda5050.SafetyState{EStop: "NONE"},
	}}
}

func (v *Vehicle) run(ctx context.Context, broker string) {
	conn := vda5050.DialVehicle(broker, vda5050.Name{Manufacturer: Manufacturer, SerialNumber: v.name},
		func(o *vda5050.Order) { v.change(func() { v.take(o) }) },
		func(m *vda5050.InstantActions) { v.change(func() { v.obey(m.Actions) }) })
	defer conn.Close()
	for hops, reminders := time.Tick(edgeTime), time.Tick(stateGap); ; {
		select {
		case <-ctx.Done():
			return
		case <-hops:
			if v.State().Driving {
				v.change(v.hop)
			}
			continue
		case <-v.changed:
		case <-reminders:
		}
		_ = conn.Publish(v.State()) // The next state makes up for a lost one.
	}
}

// State is what the vehicle would publish now.
func (v *Vehicle) State() *vda5050.State {
	v.mu.Lock()
	defer v.mu.Unlock()
	state := v.state
	state.ActionStates = slices.Clone(state.ActionStates)
	for _, node := range v.ahead {
		state.NodeStates = append(state.NodeStates, node.NodeState)
	}
	return &state
}

// Block puts an obstacle in the middle of the vehicle's lane, or takes it away.
func (v *Vehicle) Block(blocked bool) { v.change(func() { v.blocked = blocked }) }

// LoseDrives has the vehicle miss every order that would move it, or hear them again.
func (v *Vehicle) LoseDrives(lose bool) { v.change(func() { v.deaf = lose }) }

// HeldUp reports whether the vehicle has an order, and stands before the obstacle.
func (v *Vehicle) HeldUp() bool { return v.State().SafetyState.FieldViolation }

// change runs f under the lock, which the methods below need, and has the state published.
func (v *Vehicle) change(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
	held := v.blocked && v.state.LastNodeID == laneNode
	v.state.Driving, v.state.SafetyState.FieldViolation = len(v.ahead) > 0 && !held, len(v.ahead) > 0 && held
	select {
	case v.changed <- struct{}{}:
	default:
	}
}

func (v *Vehicle) note(verb Verb, key string) {
	deed := Deed{Verb: verb, Vehicle: v.name, Node: v.state.LastNodeID, Key: key}
	if len(v.state.Loads) > 0 {
		deed.Container = v.state.Loads[0].LoadID
	}
	v.record.add(deed)
}

func (v *Vehicle) warn(errorType, key, value string) {
	about := []vda5050.Reference{{ReferenceKey: key, ReferenceValue: value}}
	v.state.Errors = append(v.state.Errors, vda5050.Error{ErrorType: errorType, ErrorLevel: "WARNING", ErrorReferences: about})
}

func (v *Vehicle) take(o *vda5050.Order) {
	switch {
	case v.deaf && len(o.Edges) > 0:
	case o.OrderID == v.state.OrderID:
		v.note(Ignored, o.OrderID)
	case len(o.Edges) != len(o.Nodes)-1:
		v.note(Rejected, o.OrderID)
		v.warn("validationError", "orderId", o.OrderID)
	case len(v.ahead) > 0 || o.Nodes[0].NodeID != v.state.LastNodeID:
		v.note(Rejected, o.OrderID)
		v.warn("orderError", "orderId", o.OrderID)
	default:
		v.begin(o)
	}
}

func (v *Vehicle) begin(o *vda5050.Order) {
	v.ahead, v.state.OrderID, v.state.OrderUpdateID, v.state.ActionStates, v.state.Errors = o.Nodes, o.OrderID, o.OrderUpdateID, nil, nil
	for _, edge := range o.Edges {
		v.state.EdgeStates = append(v.state.EdgeStates, edge.EdgeState)
	}
	for _, node := range o.Nodes {
		for _, action := range node.Actions {
			v.state.ActionStates = append(v.state.ActionStates, vda5050.ActionState{ActionID: action.ActionID, ActionStatus: vda5050.Waiting})
		}
	}
	if len(o.Edges)+len(v.state.ActionStates) == 0 {
		v.note(StayedPut, o.OrderID)
	} else {
		v.note(SetOff, o.OrderID)
	}
	v.reachNode()
}

func (v *Vehicle) hop() {
	if v.state.Driving {
		v.state.EdgeStates = v.state.EdgeStates[1:]
		v.reachNode()
	}
}

func (v *Vehicle) reachNode() {
	node := v.ahead[0]
	v.ahead, v.state.LastNodeID, v.state.LastNodeSequenceID = v.ahead[1:], node.NodeID, node.SequenceID
	for _, action := range node.Actions {
		status := vda5050.Finished
		load := slices.IndexFunc(action.ActionParameters, func(p vda5050.Parameter) bool { return p.Key == "loadId" })
		switch {
		case action.ActionType == vda5050.Pick && load >= 0:
			v.state.Loads = append(v.state.Loads, vda5050.Load{LoadID: fmt.Sprint(action.ActionParameters[load].Value)})
			v.note(Picked, v.state.OrderID)
		case action.ActionType == vda5050.FinePositioning:
			v.note(Arrived, v.state.OrderID)
		default:
			status = vda5050.Failed
		}
		v.state.Action(action.ActionID).ActionStatus = status
	}
}

func (v *Vehicle) obey(actions []vda5050.Action) {
	for _, action := range actions {
		status := vda5050.Failed
		switch action.ActionType {
		case vda5050.StateRequest:
			status = vda5050.Finished
		case vda5050.CancelOrder:
			status = v.cancel(action.ActionID)
		}
		v.state.ActionStates = append(v.state.ActionStates, vda5050.ActionState{ActionID: action.ActionID, ActionStatus: status})
	}
}

func (v *Vehicle) cancel(id string) vda5050.ActionStatus {
	if len(v.ahead) == 0 {
		v.warn("noOrderToCancel", "actionId", id)
		return vda5050.Failed
	}
	v.note(Halted, v.state.OrderID)
	v.ahead, v.state.EdgeStates = nil, nil
	for i, action := range v.state.ActionStates {
		if !action.ActionStatus.Ended() {
			v.state.ActionStates[i].ActionStatus = vda5050.Failed
		}
	}
	return vda5050.Finished
}
