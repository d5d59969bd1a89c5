// Package simvehicle is a stand-in for a VDA 5050 vehicle, for the demo, the benchmark and tests in memory.
// It shares no code with package protocol, and like a real vehicle it remembers only its latest order.
package simvehicle

import (
	"encoding/json"
	"strings"
	"sync"
	"time"
)

type node struct {
	ID         string          `json:"nodeId"`
	SequenceID int             `json:"sequenceId"`
	Released   bool            `json:"released"`
	Position   json.RawMessage `json:"nodePosition,omitempty"`
	Actions    []action        `json:"actions,omitempty"`
}

type edge struct {
	ID         string `json:"edgeId"`
	SequenceID int    `json:"sequenceId"`
	Released   bool   `json:"released"`
}

type action struct {
	ID     string `json:"actionId"`
	Type   string `json:"actionType"`
	Status string `json:"actionStatus"`
}

type fields = map[string]any

// Vehicle moves one node each time that it is told to. It is safe for concurrent use.
type Vehicle struct {
	prefix, name string
	publish      func(topic string, payload []byte)

	mu       sync.Mutex
	headerID int
	orderID  string
	last     node
	nodes    []node
	edges    []edge
	actions  []action
	// instant has those of the latest such message.
	instant []action
	errors  []fields
	mode    string
	drives  int
}

// New returns a vehicle at a node. Its name is MANUFACTURER/SERIAL, and its prefix ends in its major version.
// publish is called under the vehicle's lock, so that states keep their order.
func New(prefix, name, at string, publish func(topic string, payload []byte)) *Vehicle {
	return &Vehicle{prefix: prefix, name: name, publish: publish, last: node{ID: at}, mode: "AUTOMATIC"}
}

// Topic returns one of the vehicle's.
func (v *Vehicle) Topic(kind string) string { return v.prefix + "/" + v.name + "/" + kind }

// Drives counts the orders that it has taken.
func (v *Vehicle) Drives() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.drives
}

// Receive takes an order or instant actions, and answers with its state.
func (v *Vehicle) Receive(topic string, payload []byte) {
	v.change(func() {
		var order struct {
			OrderID string
			Nodes   []node
			Edges   []edge
			Actions []action
		}
		if json.Unmarshal(payload, &order) == nil && topic == v.Topic("instantActions") {
			v.act(order.Actions)
		}
		if topic != v.Topic("order") || len(order.Nodes) == 0 || order.OrderID == v.orderID {
			return
		}
		if len(v.nodes) > 0 || order.Nodes[0].ID != v.last.ID {
			v.errors = append(v.errors, fields{
				"errorType": "noRouteError", "errorLevel": "WARNING", "errorDescription": "the vehicle is not waiting at the first node",
				"errorReferences": []fields{{"referenceKey": "orderId", "referenceValue": order.OrderID}},
			})
			return
		}
		v.orderID, v.nodes, v.edges, v.actions, v.errors = order.OrderID, order.Nodes, order.Edges, nil, nil
		for _, n := range order.Nodes {
			for _, a := range n.Actions {
				v.actions = append(v.actions, action{a.ID, a.Type, "WAITING"})
			}
		}
		v.drives++
		v.reach()
	})
}

// act cancels whatever order the vehicle has, as one of version 2 does.
func (v *Vehicle) act(actions []action) {
	v.instant = actions
	for i, a := range actions {
		switch actions[i].Status = "FINISHED"; {
		case a.Type != "cancelOrder":
		case len(v.nodes) == 0:
			actions[i].Status = "FAILED"
		default:
			v.endOrder()
		}
	}
}

// Step goes to the next node, if there is one, and sends a state.
func (v *Vehicle) Step() {
	v.change(func() {
		if len(v.nodes) > 0 {
			v.edges = v.edges[1:]
			v.reach()
		}
	})
}

func (v *Vehicle) reach() {
	v.last, v.nodes = v.nodes[0], v.nodes[1:]
	for _, done := range v.last.Actions {
		for i := range v.actions {
			if v.actions[i].ID == done.ID {
				v.actions[i].Status = "FINISHED"
			}
		}
	}
}

// SetMode changes the operating mode. As a driver's taking over does, that ends the order where it is.
func (v *Vehicle) SetMode(mode string) {
	v.change(func() {
		v.mode = mode
		v.endOrder()
	})
}

func (v *Vehicle) endOrder() {
	v.nodes, v.edges = nil, nil
	for i := range v.actions {
		if v.actions[i].Status != "FINISHED" {
			v.actions[i].Status = "FAILED"
		}
	}
}

// Restart forgets all but where the vehicle is.
func (v *Vehicle) Restart() {
	v.change(func() {
		v.headerID, v.orderID, v.last.SequenceID, v.nodes, v.edges, v.actions, v.errors = 0, "", 0, nil, nil, nil, nil
	})
}

// SendState sends one.
func (v *Vehicle) SendState() { v.change(func() {}) }

func (v *Vehicle) change(do func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	do()
	manufacturer, serial, _ := strings.Cut(v.name, "/")
	state := fields{
		"headerId": v.headerID, "timestamp": time.Now().UTC(), "version": "2.1.0", "manufacturer": manufacturer, "serialNumber": serial,
		"orderId": v.orderID, "orderUpdateId": 0, "lastNodeId": v.last.ID, "lastNodeSequenceId": v.last.SequenceID, "driving": len(v.nodes) > 0,
		"nodeStates": list(v.nodes), "edgeStates": list(v.edges), "actionStates": list(v.actions), "errors": list(v.errors), "operatingMode": v.mode,
		"velocity": fields{"vx": 4.25, "vy": 0, "omega": 0.01},
	}
	position := fields{"x": 100 + float64(v.headerID)/7, "y": 31.5, "theta": 1.57, "mapId": "yard"}
	if strings.HasSuffix(v.prefix, "3") {
		position["localized"], state["version"], state["mobileRobotPosition"], state["instantActionStates"] = true, "3.0.0", position, list(v.instant)
		state["powerSupply"], state["safetyState"] = fields{"stateOfCharge": 80, "charging": false}, fields{"activeEmergencyStop": "NONE", "fieldViolation": false}
	} else {
		state["actionStates"] = append(list(v.actions), v.instant...)
		position["positionInitialized"], state["agvPosition"] = true, position
		state["batteryState"], state["safetyState"] = fields{"batteryCharge": 80, "charging": false}, fields{"eStop": "NONE", "fieldViolation": false}
	}
	v.headerID++
	payload, _ := json.Marshal(state) // These types cannot fail.
	v.publish(v.Topic("state"), payload)
}

// list makes an empty one [] in JSON, and not null.
func list[T any](items []T) []T { return append([]T{}, items...) }
