//go:build long

package test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
	"github.com/tessel-freight/tessel/vda5050/internal/simvehicle"
)

// connect gives a connection of a vehicle's, which lasts until the test ends.
func (r *rig) connect(id string, handle func(broker.Message), filters ...string) (s *broker.Session) {
	var subscriptions []broker.Subscription
	for _, filter := range filters {
		subscriptions = append(subscriptions, broker.Subscription{Filter: filter})
	}
	r.await("the broker answers", func() bool {
		s, _ = broker.Dial(r.Context(), broker.Options{Address: r.plain, ClientID: id, Username: "vehicle", Password: "wheels"}, subscriptions, handle)
		return s != nil
	})
	r.Cleanup(func() { _ = s.Wait(r.Context()) })
	return s
}

// addVehicle connects a stand-in that is at the node "0". onMessage is told of each message before it.
func (r *rig) addVehicle(prefix, name string, onMessage func(broker.Message)) *simvehicle.Vehicle {
	var s *broker.Session
	v := simvehicle.New(prefix, name, "0", func(topic string, payload []byte) { _ = s.Publish(topic, payload, time.Minute) })
	connected := make(chan struct{})
	defer close(connected)
	s = r.connect(name, func(m broker.Message) { <-connected; onMessage(m); v.Receive(m.Topic, m.Payload) }, v.Topic("order"), v.Topic("instantActions"))
	return v
}

// stay is an order that is done as soon as it is taken.
func (r *rig) stay(ctx context.Context, vehicle string) tesselv1.CommitmentState {
	receipt, err := r.owe(ctx, "yard/log/job", time.Minute, &tesselv1.Call{Target: "vehicles", Destination: vehicle, Data: []byte(`{"nodes": [{"nodeId": "0"}]}`)})
	require.NoError(r, err)
	return receipt.Settlements[0].State
}

func TestBadStatesAreCountedAndStopNoOtherVehicle(t *testing.T) {
	r := newRig(t, time.Minute, nil)
	r.awaitReady()
	sound := r.addVehicle("vda5050/v3", "acme/sound", func(broker.Message) {})
	rogue := r.connect("rogue", func(broker.Message) {})
	malformed := []string{"", "null", "[]", "{", `{"orderId": 7}`, `{"version": "2.1.0", "manufacturer": "acme", "serialNumber": "rogue"}`, strings.Repeat("[", 500_000), "\xff\xfe"}
	for _, payload := range malformed {
		require.NoError(t, rogue.Publish("uagv/v2/acme/rogue/state", []byte(payload), time.Minute))
	}
	require.NoError(t, rogue.Publish("uagv/v2/acme/rogue/state", bytes.Repeat([]byte(" "), 20<<20), time.Minute)) // The broker keeps this one back.
	require.NoError(t, rogue.Publish("uagv/v2/acme/rogue/state", bytes.Repeat([]byte(" "), 2<<20), time.Minute))
	r.await("the large one is counted", func() bool { return r.metric(`tessel_vda5050_messages_refused_total{cause="oversized"}`) == 1 })
	assert.EqualValues(t, len(malformed), r.metric(`tessel_vda5050_messages_refused_total{cause="malformed"}`))

	sound.SendState()
	assert.Equal(t, tesselv1.CommitmentState_FULFILLED, r.stay(t.Context(), "acme/sound"))
	assert.EqualValues(t, 1, r.metric("tessel_vda5050_broker_connections_total"))
}

func TestAWrongPasswordOrCertificateIsNamed(t *testing.T) {
	r := newRig(t, time.Minute, nil)
	r.awaitReady()
	reply, err := http.Get("http://me:guess@" + r.listen + "/vehicles")
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	assert.Equal(t, http.StatusUnauthorized, reply.StatusCode)

	awaitObstacle := func(words string) {
		r.restartGateway()
		r.await(fmt.Sprintf("the gateway says %q", words), func() bool { _, why := r.get("/readyz"); return strings.Contains(why, words) })
	}
	r.settings.Broker.Username = "nobody"
	awaitObstacle("Not authorized")
	r.settings.Broker.CA = ""
	awaitObstacle("unknown authority")
}

func TestTheRolesSendAndReportAreEnough(t *testing.T) {
	r := newRig(t, time.Minute, nil)
	r.settings.Credential, r.settings.ReportCredential = r.issue("send"), r.issue("report", "--system", "vda5050")
	r.restartGateway()
	r.awaitReady()
	r.addVehicle("uagv/v2", "acme/one", func(broker.Message) {}).SendState()
	assert.Equal(t, tesselv1.CommitmentState_FULFILLED, r.stay(t.Context(), "acme/one"))
	r.await("its events are saved", func() bool { return r.metric("tessel_vda5050_events_total") > 0 })
}

// issue makes a credential as an operator does.
func (r *rig) issue(role string, flags ...string) (path string) {
	path = r.path(role + ".pem")
	require.Zero(r, cli.Main(append([]string{"credential", "issue", role, "gateway-" + role, "--dir", r.path("site/trust"), "--out", path}, flags...)))
	return path
}
