package protocol

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// housekeepingPrefix begins the id of each instant action that the gateway sends for its own sake.
const housekeepingPrefix = "tessel-"

// maxInstantActionStates is how many a vehicle of version 3 may gather. It keeps each until it is told to clear them.
const maxInstantActionStates = 16

// Instant is a message of instant actions.
type Instant struct {
	Payload []byte
	// Echo is the last one's id. A state that shows it proves that the vehicle has read all that went before on its topic, or never will.
	Echo string
}

// StateRequest asks a vehicle for its state. last is its latest, or nil.
func StateRequest(to Address, headerID uint32, now time.Time, last *State) Instant {
	var first []object
	if to.isVersion3() && last != nil && len(last.InstantActionStates) >= maxInstantActionStates {
		first = append(first, instantAction("clearInstantActions", instantID(housekeepingPrefix, headerID, now)+"-clear"))
	}
	echo := instantID(housekeepingPrefix, headerID, now)
	return instant(to, headerID, now, echo, append(first, instantAction("stateRequest", echo)))
}

// Cancel tells a vehicle whose latest state shows the order to give it up. Version 2 cannot name the order.
// It goes by itself, since the vehicles of vda-5050-lib crash on a message with another action behind it.
func (o *Order) Cancel(to Address, headerID uint32, now time.Time, last *State) Instant {
	id := instantID(o.cancelPrefix(), headerID, now)
	cancel := instantAction("cancelOrder", id)
	if to.isVersion3() {
		cancel["actionParameters"] = raw([]object{{"key": raw("orderId"), "value": raw(last.OrderID)}})
	}
	return instant(to, headerID, now, id, []object{cancel})
}

// cancelPrefix lets a gateway know the cancels of an earlier one.
func (o *Order) cancelPrefix() string { return "cancel-" + o.stem + "-" }

// cancels says what a state shows of the order's.
func (o *Order) cancels(s *State) (running, done bool) {
	for _, list := range [...][]ActionState{s.ActionStates, s.InstantActionStates} {
		for _, a := range list {
			if strings.HasPrefix(a.ID, "cancel-") && strings.HasPrefix(a.ID, o.cancelPrefix()) {
				running, done = running || !a.ended(), done || a.Status == finished
			}
		}
	}
	return running, done
}

// Shows reports whether the state has one of these actions, of any status.
func (s *State) Shows(ids []string) bool {
	return s.hasAction(func(a ActionState) bool { return slices.Contains(ids, a.ID) })
}

// ShowsAStateRequest reports whether the state has an action of StateRequest's.
func (s *State) ShowsAStateRequest() bool { return s.hasAction(ActionState.IsHousekeeping) }

func (s *State) hasAction(matches func(ActionState) bool) bool {
	return slices.ContainsFunc(s.ActionStates, matches) || slices.ContainsFunc(s.InstantActionStates, matches)
}

func instantID(prefix string, headerID uint32, now time.Time) string {
	return fmt.Sprintf("%s%x-%x", prefix, now.UnixMilli(), headerID)
}

func instantAction(actionType, id string) object {
	return object{"actionType": raw(actionType), "actionId": raw(id), "blockingType": raw("NONE")}
}

func instant(to Address, headerID uint32, now time.Time, echo string, actions []object) Instant {
	message := to.header(headerID, now)
	message["actions"] = raw(actions)
	return Instant{raw(message), echo}
}
