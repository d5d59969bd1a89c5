package protocol

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const idle = `{"version": "2.1.0", "manufacturer": "acme", "serialNumber": "7", "orderId": "", "orderUpdateId": 0, "lastNodeId": "a", "lastNodeSequenceId": 0,
	"nodeStates": [], "edgeStates": [], "actionStates": [], "errors": [], "driving": false, "operatingMode": "AUTOMATIC"}`

// stateWith is an idle vehicle's, with some fields replaced.
func stateWith(t *testing.T, fields string) *State {
	var all map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(idle), &all))
	require.NoError(t, json.Unmarshal([]byte("{"+fields+"}"), &all))
	payload, err := json.Marshal(all)
	require.NoError(t, err)
	s, err := ParseState("acme/7", payload)
	require.NoError(t, err)
	return s
}

func TestAStateNeedsEachFieldThatAnOutcomeDependsOn(t *testing.T) {
	var all map[string]any
	require.NoError(t, json.Unmarshal([]byte(idle), &all))
	for name := range all {
		without, null := maps.Clone(all), maps.Clone(all)
		delete(without, name)
		null[name] = nil
		for _, fields := range []map[string]any{without, null} {
			payload, _ := json.Marshal(fields)
			_, err := ParseState("acme/7", payload)
			assert.Error(t, err, name)
		}
	}
	_, err := ParseState("acme/8", []byte(idle))
	assert.ErrorContains(t, err, "another vehicle's topic")
	_, err = ParseState("acme/7", []byte(strings.Replace(idle, `"a"`, "\"Kai S\xfcd\"", 1)))
	assert.NoError(t, err, "text in an 8-bit code page")
}

func TestWhatKeepsAVehicleFromAnOrder(t *testing.T) {
	for fields, words := range map[string]string{
		`"operatingMode": "MANUAL"`: "the mode MANUAL",
		`"edgeStates": [{}]`:        "at work",
		`"actionStates": [{"actionId": "x", "actionStatus": "RETRIABLE"}]`:      "at work",
		`"safetyState": {"eStop": "REMOTE"}`:                                    "emergency stop",
		`"safetyState": {"activeEmergencyStop": "MANUAL"}`:                      "emergency stop",
		`"errors": [{"errorType": "motor", "errorLevel": "FATAL"}]`:             "fatal error motor",
		`"errors": [{"errorType": "noRouteError", "errorLevel": "WARNING"}]`:    "",
		`"actionStates": [{"actionId": "tessel-1", "actionStatus": "RUNNING"}]`: "",
	} {
		got := stateWith(t, fields).Obstacle()
		assert.True(t, strings.Contains(got, words) && (got == "") == (words == ""), "%s: %q", fields, got)
	}
}

func TestWhatStatesProveAboutAnOrder(t *testing.T) {
	const (
		aToB     = `{"nodes": [{"nodeId": "a"}, {"nodeId": "b"}], "edges": [{"edgeId": "e"}]}`
		atB      = `"lastNodeId": "b", "lastNodeSequenceId": 2`
		ours     = `"orderId": "ID", `
		underWay = ours + `"nodeStates": [{}]`
		refs     = `"errorReferences": [{"referenceKey": "orderId", "referenceValue": "ID"}]`
		rejected = `"errors": [{"errorType": "START_NODE_OUT_OF_RANGE", ` + refs + `}]`
	)
	drop := func(status string) string {
		return `, "actionStates": [{"actionId": "x", "actionStatus": "` + status + `"}]`
	}
	for _, c := range []struct {
		name, order, before string
		states              []string
		want                Phase
	}{
		{"under way", aToB, "", []string{underWay}, Working},
		{"done", dropAtB, "", []string{ours + atB + drop("FINISHED")}, Done},
		{"another's end", aToB, "", []string{`"orderId": "other", ` + atB}, Unknown},
		{"a retriable action", dropAtB, "", []string{ours + atB + drop("RETRIABLE")}, Working},
		{"a failed action", dropAtB, "", []string{ours + atB + drop("FAILED")}, Short},
		{"a vanished action", dropAtB, "", []string{ours + atB}, Unknown},
		{"cancelled on the way", aToB, "", []string{underWay, ours + `"driving": false`}, Short},
		{"rolling to a stop", aToB, "", []string{ours + `"driving": true`}, Working},
		{"a restart that keeps the id", aToB, "", []string{underWay, ours + `"lastNodeId": "b"`}, Unknown},
		{"a restart", aToB, "", []string{underWay, `"lastNodeId": "b"`}, Unknown},
		{"another sender's update", aToB, "", []string{ours + atB + `, "orderUpdateId": 1`}, Unknown},
		{"the end of the order before", aToB, atB, []string{ours + atB}, Unknown},
		{"the same end again", aToB, atB, []string{underWay, ours + atB}, Done},
		{"the same end, with an action there", dropAtB, atB, []string{ours + atB + drop("FINISHED")}, Done},
		{"rejected", aToB, "", []string{rejected}, Rejected},
		{"an error after it was taken", aToB, "", []string{underWay, rejected}, Unknown},
		{"a rejection that names no order", aToB, "", []string{`"errors": [{"errorType": "orderError"}]`}, Unknown},
		{"a warning about it", aToB, "", []string{`"errors": [{"errorType": "mapLoading", ` + refs + `}]`}, Unknown},
	} {
		id, _, err := parse(t, c.order).Message(second, 0, noon, stateWith(t, c.before))
		require.NoError(t, err)
		watch, got := Watch{Order: parse(t, c.order)}, Unknown // As after a restart, it knows nothing of the sending.
		for _, fields := range c.states {
			got = watch.See(stateWith(t, strings.ReplaceAll(fields, `"ID"`, `"`+id+`"`)))
		}
		assert.Equal(t, c.want, got, c.name)
	}
}
