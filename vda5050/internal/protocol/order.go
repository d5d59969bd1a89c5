package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// Order is a commitment's payload: an order message, less all that the gateway fills in.
type Order struct {
	// stem begins its orderId, and each actionId that was not given.
	stem         string
	fields       object
	nodes, edges []object
	nodeIDs      []string
	actionIDs    []string
	// lastNodeActs says that the last node has an action.
	lastNodeActs bool
	// version3Only and version2Only name a value that the other version's schema refuses.
	version3Only, version2Only string
}

// element has the fields of a node, an edge or an action that are checked. The others are passed on as they are.
type element struct {
	NodeID      string  `json:"nodeId"`
	EdgeID      string  `json:"edgeId"`
	SequenceID  *int    `json:"sequenceId"`
	Released    *bool   `json:"released"`
	StartNodeID *string `json:"startNodeId"`
	EndNodeID   *string `json:"endNodeId"`
	Position    *struct {
		X         *float64 `json:"x"`
		Y         *float64 `json:"y"`
		Theta     float64  `json:"theta"`
		MapID     *string  `json:"mapId"`
		Deviation any      `json:"allowedDeviationXY"`
	} `json:"nodePosition"`
	Actions []object `json:"actions"`
}

type action struct {
	ID         string `json:"actionId"`
	Type       string `json:"actionType"`
	Blocking   string `json:"blockingType"`
	Parameters []struct {
		Key   string `json:"key"`
		Value any    `json:"value"`
	} `json:"actionParameters"`
}

// maxAngle is the schemas' π.
const maxAngle = 3.14159265359

// ParseOrder checks the payload of a subject's commitment. The ids that it makes depend on those two alone, so a gateway needs no disk to know them again.
// They are digits, and fit a 64-bit integer, since some vehicles take nothing else.
func ParseOrder(subject, commitment string, payload []byte) (*Order, error) {
	hash := sha256.Sum256([]byte(subject + "\x00" + commitment))
	o := &Order{stem: fmt.Sprint(1e16 + binary.BigEndian.Uint64(hash[:])%9e16)}
	var lists struct {
		Nodes []object `json:"nodes"`
		Edges []object `json:"edges"`
	}
	if err := json.Unmarshal(payload, &o.fields); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(payload, &lists); err != nil {
		return nil, err
	}
	for _, name := range []string{"headerId", "timestamp", "version", "manufacturer", "serialNumber", "orderId", "orderUpdateId"} {
		if o.fields[name] != nil {
			return nil, fmt.Errorf("leave out %s, which the gateway sets", name)
		}
	}
	if o.nodes, o.edges = lists.Nodes, lists.Edges; len(o.nodes) != len(o.edges)+1 {
		return nil, fmt.Errorf("an order needs one node more than it has edges, and this has %d nodes and %d edges", len(o.nodes), len(o.edges))
	}
	for i, node := range o.nodes {
		if err := o.addNode(i, node); err != nil {
			return nil, fmt.Errorf("nodes[%d]: %w", i, err)
		}
	}
	for i, edge := range o.edges {
		if err := o.addEdge(i, edge); err != nil {
			return nil, fmt.Errorf("edges[%d]: %w", i, err)
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(o.actionIDs)))) != len(o.actionIDs) {
		return nil, errors.New("two actions have one actionId")
	}
	return o, nil
}

func (o *Order) addNode(i int, node object) error {
	e, err := o.complete(node, 2*i)
	if err != nil {
		return err
	}
	if e.NodeID == "" {
		return errors.New("it has no nodeId")
	}
	o.nodeIDs, o.lastNodeActs = append(o.nodeIDs, e.NodeID), len(e.Actions) > 0
	p := e.Position
	switch {
	case p == nil:
		delete(node, "nodePosition") // It may be null.
		return nil
	case p.X == nil || p.Y == nil || p.MapID == nil:
		return errors.New("its nodePosition needs x, y and mapId")
	case math.Abs(p.Theta) > maxAngle:
		return errors.New("its theta is not in radians from -π to π")
	}
	switch p.Deviation.(type) {
	case float64:
		o.version2Only = "a number as allowedDeviationXY"
	case map[string]any:
		o.version3Only = "an ellipse as allowedDeviationXY"
	}
	return nil
}

func (o *Order) addEdge(i int, edge object) error {
	e, err := o.complete(edge, 2*i+1)
	switch {
	case err != nil:
		return err
	case e.EdgeID == "":
		return errors.New("it has no edgeId")
	case e.StartNodeID != nil && *e.StartNodeID != o.nodeIDs[i], e.EndNodeID != nil && *e.EndNodeID != o.nodeIDs[i+1]:
		return fmt.Errorf("it must lead from %q to %q", o.nodeIDs[i], o.nodeIDs[i+1])
	}
	return nil
}

// complete checks and fills in what nodes and edges have in common.
func (o *Order) complete(fields object, sequenceID int) (e element, err error) {
	switch err := json.Unmarshal(raw(fields), &e); {
	case err != nil:
		return e, err
	case fields == nil:
		return e, errors.New("it is null")
	case e.SequenceID != nil && *e.SequenceID != sequenceID:
		return e, fmt.Errorf("its sequenceId must be %d, or left out", sequenceID)
	case e.Released != nil && !*e.Released:
		return e, errors.New("it is not released, and the gateway sends no order updates")
	}
	for i, a := range e.Actions {
		if err := o.addAction(a); err != nil {
			return e, fmt.Errorf("actions[%d]: %w", i, err)
		}
	}
	fields["sequenceId"], fields["released"], fields["actions"] = raw(sequenceID), raw(true), raw(e.Actions)
	return e, nil
}

func (o *Order) addAction(fields object) error {
	var a action
	if err := json.Unmarshal(raw(fields), &a); err != nil {
		return err
	}
	if a.Type == "" {
		return errors.New("it has no actionType")
	}
	switch a.Blocking {
	case "NONE", "SOFT", "HARD":
	case "SINGLE":
		o.version3Only = "the blockingType SINGLE"
	default:
		return errors.New("its blockingType must be NONE, SOFT, SINGLE or HARD")
	}
	for _, p := range a.Parameters {
		if p.Key == "" || p.Value == nil {
			return errors.New("each of its actionParameters needs a key and a value")
		}
	}
	if a.ID == "" {
		a.ID = fmt.Sprintf("%s%04d", o.stem[:14], len(o.actionIDs))
	}
	fields["actionId"], o.actionIDs = raw(a.ID), append(o.actionIDs, a.ID)
	return nil
}

// The last digit of an orderId says whether the vehicle already showed the order's last node and sequenceId when it was sent,
// as after a like order. If such an order is cancelled at once, it looks done. The digit tells that to a gateway that has restarted since.
const (
	endIsNew   = "0"
	endIsStale = "1"
)

// Message returns the order as it goes to a vehicle whose latest state is last, and its orderId.
func (o *Order) Message(to Address, headerID uint32, now time.Time, last *State) (id string, payload []byte, err error) {
	switch {
	case to.isVersion3() && o.version2Only != "":
		return "", nil, fmt.Errorf("version %s does not take %s", to.Version, o.version2Only)
	case !to.isVersion3() && o.version3Only != "":
		return "", nil, fmt.Errorf("version %s does not take %s", to.Version, o.version3Only)
	}
	if id = o.stem + endIsNew; len(o.nodes) > 1 && o.isAtEnd(last) {
		id = o.stem + endIsStale
	}
	edges := slices.Clone(o.edges)
	for i := 0; i < len(edges) && !to.isVersion3(); i++ {
		edges[i] = maps.Clone(edges[i])
		edges[i]["startNodeId"], edges[i]["endNodeId"] = raw(o.nodeIDs[i]), raw(o.nodeIDs[i+1])
	}
	message := maps.Clone(o.fields)
	maps.Copy(message, to.header(headerID, now))
	message["orderId"], message["orderUpdateId"], message["nodes"], message["edges"] = raw(id), raw(0), raw(o.nodes), raw(edges)
	return id, raw(message), nil
}

// HasID says whether an orderId is this order's.
func (o *Order) HasID(id string) bool { return id == o.stem+endIsNew || id == o.stem+endIsStale }

// reached gives the index of the node that a state shows as its last, or -1 if that is none of this order's.
func (o *Order) reached(s *State) int {
	i := s.LastNodeSequenceID / 2
	if s.LastNodeSequenceID%2 != 0 || i < 0 || i >= int64(len(o.nodeIDs)) || o.nodeIDs[i] != s.LastNodeID {
		return -1
	}
	return int(i)
}

func (o *Order) isAtEnd(s *State) bool { return o.reached(s) == len(o.nodeIDs)-1 }
