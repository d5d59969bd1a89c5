// Package vda5050 has the part of VDA 5050 that a line-guided vehicle needs, over MQTT.
//
// The topics, fields and rules are those of "Interface for the communication between automated guided vehicles (AGV)
// and a master control", version 2.1.0, by the VDA and the VDMA: https://github.com/VDA5050/VDA5050.
package vda5050

import (
	"encoding/json"
	"slices"
)

// Version is that of the specification.
const Version = "2.1.0"

// Name identifies a vehicle.
type Name struct {
	Manufacturer string `json:"manufacturer"`
	SerialNumber string `json:"serialNumber"`
}

// Header begins each message. [Conn.Publish] fills it in.
type Header struct {
	HeaderID  uint32 `json:"headerId"`
	Timestamp string `json:"timestamp"`
	Version   string `json:"version"`
	Name
}

// Message is a pointer to an Order, InstantActions, State or Connection.
type Message interface {
	header() *Header
	topic() string
}

func (h *Header) header() *Header     { return h }
func (*Order) topic() string          { return "order" }
func (*InstantActions) topic() string { return "instantActions" }
func (*State) topic() string          { return "state" }
func (*Connection) topic() string     { return "connection" }

// List is an array that is required, and so is never null.
type List[T any] []T

// MarshalJSON writes a nil list as an empty one.
func (l List[T]) MarshalJSON() ([]byte, error) { return json.Marshal(append([]T{}, l...)) }

// Order is a path. Its first node is where the vehicle stands.
type Order struct {
	Header
	OrderID       string     `json:"orderId"`
	OrderUpdateID uint32     `json:"orderUpdateId"`
	Nodes         List[Node] `json:"nodes"`
	Edges         List[Edge] `json:"edges"`
}

// Extend adds a released node, and the edge that leads to it.
func (o *Order) Extend(node string) {
	sequence := uint32(2 * len(o.Nodes))
	if sequence > 0 {
		from := o.Last().NodeID
		o.Edges = append(o.Edges, Edge{EdgeState: EdgeState{from + ":" + node, sequence - 1, true}, StartNodeID: from, EndNodeID: node})
	}
	o.Nodes = append(o.Nodes, Node{NodeState: NodeState{node, sequence, true}})
}

// Last is the node at which the order ends.
func (o *Order) Last() *Node { return &o.Nodes[len(o.Nodes)-1] }

// NodeState is a node that is still to be reached.
type NodeState struct {
	NodeID     string `json:"nodeId"`
	SequenceID uint32 `json:"sequenceId"`
	Released   bool   `json:"released"`
}

// Node is a place in an order, and what to do there.
type Node struct {
	NodeState
	Actions List[Action] `json:"actions"`
}

// EdgeState is an edge that is still to be left.
type EdgeState struct {
	EdgeID     string `json:"edgeId"`
	SequenceID uint32 `json:"sequenceId"`
	Released   bool   `json:"released"`
}

// Edge joins two nodes of an order.
type Edge struct {
	EdgeState
	StartNodeID string       `json:"startNodeId"`
	EndNodeID   string       `json:"endNodeId"`
	Actions     List[Action] `json:"actions"`
}

// The predefined types of action that are used here.
const (
	Pick            = "pick"
	FinePositioning = "finePositioning"
	CancelOrder     = "cancelOrder"
	StateRequest    = "stateRequest"
)

// Action is something for a vehicle to do. BlockingType is NONE, SOFT or HARD.
type Action struct {
	ActionType       string      `json:"actionType"`
	ActionID         string      `json:"actionId"`
	BlockingType     string      `json:"blockingType"`
	ActionParameters []Parameter `json:"actionParameters,omitempty"`
}

// Parameter is an argument of an action.
type Parameter struct {
	Key   string `json:"key"`
	Value any    `json:"value"`
}

// InstantActions are done at once, apart from any order.
type InstantActions struct {
	Header
	Actions List[Action] `json:"actions"`
}

// State is all that a vehicle says of itself. It keeps an order's id and actions until it accepts the next.
type State struct {
	Header
	OrderID            string            `json:"orderId"`
	OrderUpdateID      uint32            `json:"orderUpdateId"`
	LastNodeID         string            `json:"lastNodeId"`
	LastNodeSequenceID uint32            `json:"lastNodeSequenceId"`
	NodeStates         List[NodeState]   `json:"nodeStates"`
	EdgeStates         List[EdgeState]   `json:"edgeStates"`
	Loads              List[Load]        `json:"loads"`
	Driving            bool              `json:"driving"`
	ActionStates       List[ActionState] `json:"actionStates"`
	BatteryState       BatteryState      `json:"batteryState"`
	OperatingMode      string            `json:"operatingMode"`
	Errors             List[Error]       `json:"errors"`
	SafetyState        SafetyState       `json:"safetyState"`
}

// Action returns the state of the action with that id, or nil.
func (s *State) Action(id string) *ActionState {
	if i := slices.IndexFunc(s.ActionStates, func(a ActionState) bool { return a.ActionID == id }); i >= 0 {
		return &s.ActionStates[i]
	}
	return nil
}

// Carries reports whether the vehicle has that load.
func (s *State) Carries(load string) bool { return slices.Contains(s.Loads, Load{load}) }

// Load is something that a vehicle carries.
type Load struct {
	LoadID string `json:"loadId"`
}

// ActionState is how far an action has come.
type ActionState struct {
	ActionID     string       `json:"actionId"`
	ActionStatus ActionStatus `json:"actionStatus"`
}

// ActionStatus is one of those below, or INITIALIZING, RUNNING or PAUSED.
type ActionStatus string

// The first status of an action, and the two last ones.
const (
	Waiting  ActionStatus = "WAITING"
	Finished ActionStatus = "FINISHED"
	Failed   ActionStatus = "FAILED"
)

// Ended reports whether the status is final.
func (s ActionStatus) Ended() bool { return s == Finished || s == Failed }

// BatteryState has the charge in percent.
type BatteryState struct {
	BatteryCharge float64 `json:"batteryCharge"`
	Charging      bool    `json:"charging"`
}

// SafetyState says whether an emergency stop or an obstacle holds the vehicle.
type SafetyState struct {
	EStop          string `json:"eStop"`
	FieldViolation bool   `json:"fieldViolation"`
}

// Error is a vehicle's complaint. ErrorLevel is WARNING or FATAL.
type Error struct {
	ErrorType       string      `json:"errorType"`
	ErrorLevel      string      `json:"errorLevel"`
	ErrorReferences []Reference `json:"errorReferences,omitempty"`
}

// Reference names what an error is about, such as an orderId.
type Reference struct {
	ReferenceKey   string `json:"referenceKey"`
	ReferenceValue string `json:"referenceValue"`
}

// Connection says whether a vehicle is ONLINE, OFFLINE or CONNECTIONBROKEN.
type Connection struct {
	Header
	ConnectionState string `json:"connectionState"`
}
