package pilot

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/examples/freight/vda5050"
)

// Road is the nodes of a one-way ring.
type Road []string

// CraneNode is the node under a crane.
func CraneNode(crane string) string { return "crane-" + crane }

// OrderID is the id of the order for an idempotency key. VDA 5050 advises against a slash.
func OrderID(key string) string { return strings.ReplaceAll(key, "/", ":") }

func stayPut(state *vda5050.State, c call) *vda5050.Order {
	order := &vda5050.Order{OrderID: OrderID(c.IdempotencyKey)}
	order.Extend(state.LastNodeID)
	return order
}

// plan leads the vehicle to its crane, by way of the container unless it already carries that.
func (r Road) plan(state *vda5050.State, c call) (*vda5050.Order, error) {
	move, order := c.Payload, stayPut(state, c)
	for _, node := range []string{state.LastNodeID, move.From, CraneNode(move.Crane)} {
		if !slices.Contains(r, node) {
			return nil, fmt.Errorf("%q is not on the road", node)
		}
	}
	if !state.Carries(move.Container) {
		if len(state.Loads) > 0 {
			return nil, fmt.Errorf("the vehicle still carries %s", state.Loads[0].LoadID)
		}
		r.lead(order, move.From, vda5050.Action{ActionType: vda5050.Pick, ActionID: "pick:" + order.OrderID, ActionParameters: []vda5050.Parameter{
			{Key: "stationType", Value: "quay"}, {Key: "loadType", Value: "container"}, {Key: "loadId", Value: move.Container},
		}})
	}
	r.lead(order, CraneNode(move.Crane), vda5050.Action{ActionType: vda5050.FinePositioning, ActionID: arrivalPrefix + c.Token})
	return order, nil
}

// lead extends an order to a node, and has the vehicle stop there for an action.
func (r Road) lead(order *vda5050.Order, to string, action vda5050.Action) {
	for i := slices.Index(r, order.Last().NodeID) + 1; order.Last().NodeID != to; i++ {
		order.Extend(r[i%len(r)])
	}
	action.BlockingType = "HARD"
	order.Last().Actions = append(order.Last().Actions, action)
}
