package protocol

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	second = Address{Prefix: "uagv/v2", Name: "acme/7", Version: "2.1.0"}
	third  = Address{Prefix: "vda5050/v3", Name: "acme/7", Version: "3.0.0"}
	noon   = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)
)

const dropAtB = `{"nodes": [{"nodeId": "a"}, {"nodeId": "b", "actions": [{"actionId": "x", "actionType": "drop", "blockingType": "HARD"}]}], "edges": [{"edgeId": "e"}]}`

func parse(t *testing.T, payload string) *Order {
	o, err := ParseOrder("yard/log/job", "c-1", []byte(payload))
	require.NoError(t, err)
	return o
}

// A gateway knows its earlier orders only by their ids, so no release may change those.
func TestAnOrderIsCompletedForEachVersion(t *testing.T) {
	o := parse(t, `{"zoneSetId": "z", "edges": [{"edgeId": "e", "maxSpeed": 1.50}], "nodes": [{"nodeId": "a", "sequenceId": 0},
		{"nodeId": "b", "actions": [{"actionType": "drop", "blockingType": "HARD", "actionParameters": [{"key": "box", "value": 9007199254740993}]}]}]}`)
	const common = `"headerId": 4, "timestamp": "2027-01-02T12:00:00.000Z", "manufacturer": "acme", "serialNumber": "7",
		"orderId": "683271698430962750", "orderUpdateId": 0, "zoneSetId": "z", "nodes": [
			{"nodeId": "a", "sequenceId": 0, "released": true, "actions": []},
			{"nodeId": "b", "sequenceId": 2, "released": true, "actions": [
				{"actionId": "683271698430960000", "actionType": "drop", "blockingType": "HARD", "actionParameters": [{"key": "box", "value": 9007199254740993}]}]}],
		"edges": [{"edgeId": "e", "sequenceId": 1, "released": true, "actions": [], "maxSpeed": 1.5`
	for to, rest := range map[Address]string{second: `, "startNodeId": "a", "endNodeId": "b"}], "version": "2.1.0"`, third: `}], "version": "3.0.0"`} {
		_, message, err := o.Message(to, 4, noon, new(State))
		require.NoError(t, err)
		assert.JSONEq(t, "{"+common+rest+"}", string(message))
		assert.Contains(t, string(message), "9007199254740993")
	}
}

func TestABadOrderIsRefusedWithItsPlace(t *testing.T) {
	for payload, words := range map[string]string{
		``:                           "EOF",
		`null`:                       "has 0 nodes",
		`{"nodes": [null]}`:          "nodes[0]: it is null",
		`{"nodes": [{}]}`:            "no nodeId",
		`{"nodes": [{"nodeId": 1}]}`: "nodeId",
		`{"nodes": [], "nodes": []}`: "duplicate",
		`{"orderId": "mine"}`:        "leave out orderId",
		`{"nodes": [{"nodeId": "a", "released": false}]}`:                                                                         "not released",
		`{"nodes": [{"nodeId": "a", "sequenceId": 2}]}`:                                                                           "must be 0",
		`{"nodes": [{"nodeId": "a", "nodePosition": {"x": 1, "y": 2}}]}`:                                                          "x, y and mapId",
		`{"nodes": [{"nodeId": "a", "nodePosition": {"x": 1, "y": 2, "mapId": "m", "theta": 90}}]}`:                               "radians",
		`{"nodes": [{"nodeId": "a", "actions": [null]}]}`:                                                                         "actions[0]: it has no actionType",
		`{"nodes": [{"nodeId": "a", "actions": [{"actionType": "drop"}]}]}`:                                                       "blockingType",
		`{"nodes": [{"nodeId": "a"}, {"nodeId": "b"}]}`:                                                                           "2 nodes and 0 edges",
		`{"nodes": [{"nodeId": "a"}, {"nodeId": "b"}], "edges": [{"edgeId": "e", "startNodeId": "b"}]}`:                           `edges[0]: it must lead from "a" to "b"`,
		strings.Replace(dropAtB, `"e"}`, `"e", "actions": [{"actionId": "x", "actionType": "honk", "blockingType": "NONE"}]}`, 1): "one actionId",
	} {
		_, err := ParseOrder("yard/log/job", "c-1", []byte(payload))
		assert.ErrorContains(t, err, words, payload)
	}
	_, _, err := parse(t, strings.Replace(dropAtB, "HARD", "SINGLE", 1)).Message(second, 0, noon, new(State))
	assert.ErrorContains(t, err, "version 2.1.0 does not take the blockingType SINGLE")
}

func TestInstantActionsAreClearedOnlyInVersion3(t *testing.T) {
	types := func(to Address, gathered int) (list []string) {
		var message struct{ Actions []struct{ ActionType string } }
		require.NoError(t, json.Unmarshal(StateRequest(to, 0, noon, &State{InstantActionStates: make([]ActionState, gathered)}).Payload, &message))
		for _, a := range message.Actions {
			list = append(list, a.ActionType)
		}
		return list
	}
	assert.Equal(t, []string{"stateRequest"}, types(third, maxInstantActionStates-1))
	assert.Equal(t, []string{"clearInstantActions", "stateRequest"}, types(third, maxInstantActionStates))
	assert.Equal(t, []string{"stateRequest"}, types(second, maxInstantActionStates))
}
