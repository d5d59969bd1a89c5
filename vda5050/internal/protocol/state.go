package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// State has the fields of a vehicle's state that the gateway goes by.
type State struct {
	Header
	OrderID             string        `json:"orderId"`
	OrderUpdateID       int64         `json:"orderUpdateId"`
	LastNodeID          string        `json:"lastNodeId"`
	LastNodeSequenceID  int64         `json:"lastNodeSequenceId"`
	NodeStates          []struct{}    `json:"nodeStates"`
	EdgeStates          []struct{}    `json:"edgeStates"`
	ActionStates        []ActionState `json:"actionStates"`
	InstantActionStates []ActionState `json:"instantActionStates"`
	Driving             bool          `json:"driving"`
	OperatingMode       string        `json:"operatingMode"`
	Errors              []Error       `json:"errors"`
	Safety              struct {
		Stop2          string `json:"eStop"`
		Stop3          string `json:"activeEmergencyStop"`
		FieldViolation bool   `json:"fieldViolation"`
	} `json:"safetyState"`
}

// ActionState says how far one action has got.
type ActionState struct {
	ID      string `json:"actionId"`
	Type    string `json:"actionType,omitempty"`
	Status  string `json:"actionStatus"`
	Result2 string `json:"resultDescription,omitempty"`
	Result3 string `json:"actionResult,omitempty"`
}

// The two statuses that end an action. RETRIABLE does not.
const (
	finished = "FINISHED"
	failed   = "FAILED"
)

// Result is the vehicle's word on how the action went.
func (a ActionState) Result() string { return cmp.Or(a.Result3, a.Result2) }

func (a ActionState) ended() bool { return a.Status == finished || a.Status == failed }

// IsHousekeeping says whether the action is one of StateRequest's.
func (a ActionState) IsHousekeeping() bool { return strings.HasPrefix(a.ID, housekeepingPrefix) }

// Error is one that a vehicle has now.
type Error struct {
	Type        string      `json:"errorType"`
	Level       string      `json:"errorLevel"`
	Description string      `json:"errorDescription,omitempty"`
	References  []Reference `json:"errorReferences,omitempty"`
}

// Reference names what an error is about.
type Reference struct {
	Key   string `json:"referenceKey"`
	Value string `json:"referenceValue"`
}

func (e Error) String() string {
	if e.Description == "" {
		return e.Type
	}
	return e.Type + ": " + e.Description
}

// Same leaves out the description, which may hold a reading that changes with each state.
func (e Error) Same(other Error) bool {
	return e.Type == other.Type && e.Level == other.Level && slices.Equal(e.References, other.References)
}

// ParseState reads a message on the state topic of the named vehicle.
// It refuses one that lacks a field which an outcome depends on, since no nodeStates is not the same as no nodes left.
func ParseState(name string, payload []byte) (*State, error) {
	var wire struct {
		State
		OrderID            *string `json:"orderId"`
		OrderUpdateID      *int64  `json:"orderUpdateId"`
		LastNodeID         *string `json:"lastNodeId"`
		LastNodeSequenceID *int64  `json:"lastNodeSequenceId"`
		Driving            *bool   `json:"driving"`
	}
	if err := json.Unmarshal(payload, &wire, anyText); err != nil {
		return nil, err
	}
	for _, field := range [...]struct {
		name    string
		missing bool
	}{
		{"orderId", wire.OrderID == nil},
		{"orderUpdateId", wire.OrderUpdateID == nil},
		{"lastNodeId", wire.LastNodeID == nil},
		{"lastNodeSequenceId", wire.LastNodeSequenceID == nil},
		{"driving", wire.Driving == nil},
		{"nodeStates", wire.NodeStates == nil},
		{"edgeStates", wire.EdgeStates == nil},
		{"actionStates", wire.ActionStates == nil},
		{"errors", wire.Errors == nil},
		{"operatingMode", wire.OperatingMode == ""},
	} {
		if field.missing {
			return nil, fmt.Errorf("it has no %s", field.name)
		}
	}
	s := &wire.State
	s.OrderID, s.OrderUpdateID, s.Driving = *wire.OrderID, *wire.OrderUpdateID, *wire.Driving
	s.LastNodeID, s.LastNodeSequenceID = *wire.LastNodeID, *wire.LastNodeSequenceID
	if err := s.check(name); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *State) hasWayLeft() bool { return len(s.NodeStates)+len(s.EdgeStates) > 0 }

// Obstacle says why the vehicle should get no order now, or is empty.
func (s *State) Obstacle() string {
	stop := cmp.Or(s.Safety.Stop3, s.Safety.Stop2, "NONE")
	switch {
	case s.OperatingMode != "AUTOMATIC" && s.OperatingMode != "SEMIAUTOMATIC":
		return fmt.Sprintf("it is in the mode %.32s", s.OperatingMode)
	case s.hasWayLeft() || s.Driving || slices.ContainsFunc(s.ActionStates, func(a ActionState) bool { return !a.ended() && !a.IsHousekeeping() }):
		return "it is at work"
	case stop != "NONE":
		return "its emergency stop is on"
	case s.Safety.FieldViolation:
		return "something is in its protective field"
	}
	for _, e := range s.Errors {
		if e.Level == "FATAL" {
			return fmt.Sprintf("it has the fatal error %.200s", e)
		}
	}
	return ""
}

// Connection is a message on a vehicle's connection topic.
type Connection struct {
	Header
	// State is spelt as in version 3.
	State string `json:"connectionState"`
}

// Online is the state of a vehicle that is connected.
const Online = "ONLINE"

// ParseConnection reads a message on the connection topic of the named vehicle.
func ParseConnection(name string, payload []byte) (c Connection, err error) {
	if err := json.Unmarshal(payload, &c, anyText); err != nil {
		return c, err
	}
	switch c.State {
	case "CONNECTIONBROKEN":
		c.State = "CONNECTION_BROKEN"
	case Online, "OFFLINE", "HIBERNATING", "CONNECTION_BROKEN":
	default:
		return c, fmt.Errorf("its connectionState is %.32q", c.State)
	}
	return c, c.check(name)
}
