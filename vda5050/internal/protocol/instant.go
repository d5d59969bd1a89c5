package protocol

import (
	"fmt"
	"time"
)

// housekeepingPrefix begins the id of each instant action that the gateway sends for its own sake.
const housekeepingPrefix = "tessel-"

// maxInstantActionStates is how many a vehicle of version 3 may gather. It keeps each until it is told to clear them.
const maxInstantActionStates = 16

// StateRequest returns the instant action that asks a vehicle for its state. last is its latest, or nil.
func StateRequest(to Address, headerID uint32, now time.Time, last *State) []byte {
	types, blocking := []string{"stateRequest"}, raw("NONE")
	if to.isVersion3() && last != nil && len(last.InstantActionStates) >= maxInstantActionStates {
		types = []string{"clearInstantActions", "stateRequest"}
	}
	var actions []object
	for i, actionType := range types {
		id := fmt.Sprintf("%s%x-%d", housekeepingPrefix, now.UnixMilli(), i)
		actions = append(actions, object{"actionType": raw(actionType), "actionId": raw(id), "blockingType": blocking})
	}
	message := to.header(headerID, now)
	message["actions"] = raw(actions)
	return raw(message)
}
