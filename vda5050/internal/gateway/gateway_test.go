package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
)

func (r *rig) expectOffer(payload string, want int) call {
	r.Helper()
	c, status := r.offer(payload)
	require.Equal(r, want, status)
	return c
}

func TestAnOrderIsReportedOnUntilItIsDone(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.pass(50 * time.Second) // The vehicle sends a state only when it is asked.
		assert.Equal(r, []string{"WORKING", "WORKING", "WORKING"}, r.outcomes())
		assert.JSONEq(r, `{"outcome": "working"}`, r.check(r.Context(), c).body)
		r.car.Step()
		assert.Equal(r, fulfilled, r.stateOf(c))
		assert.Equal(r, []string{"connection", "mode", "order", "order", "order"}, r.events)
		r.expectOffer(bToA, 202)
	})
}

func TestTwoCallsForOneReleasePublishOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holding = true
		c := r.release(aToB)
		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() { assert.Equal(r, 504, r.order(c).status) })
		}
		calls.Wait()
		r.setState(c, inDoubt)
		assert.Equal(r, 504, r.order(c).status, "no answer may say that nothing was sent")
		assert.Len(r, r.held, 1)
	})
}

func TestALostOrderIsADoubtThatHoldsItsVehicleUntilARuling(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holding = true
		lost := r.expectOffer(aToB, 504)
		r.set(func() { r.holding = false })
		for range 2 {
			r.pass(time.Hour)
			assert.Equal(r, 503, r.check(r.Context(), lost).status)
			r.expectOffer(aToB, 429)
			r.restart()
		}
		assert.Empty(r, r.outcomes())
		r.setState(lost, cancelled)
		r.pass(2 * followGap)
		r.expectOffer(aToB, 202)
		assert.Equal(r, 1, r.car.Drives())
	})
}

func TestAnOrderThatArrivesAfterItsRulingIsStillReported(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holding = true
		r.setState(r.expectOffer(aToB, 504), cancelled)
		r.pass(time.Minute)
		r.car.Receive(r.car.Topic("order"), r.held[0])
		r.expectOffer(aToB, 429)
		r.car.Step()
		assert.Equal(r, []string{"DONE"}, r.outcomes())
	})
}

func TestAnEndIsKeptUntilTheSiteHasIt(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.set(func() { r.siteIsDown = true })
		r.car.Step()
		r.car.Restart()
		r.pass(time.Minute)
		r.set(func() { r.siteIsDown = false })
		r.pass(time.Minute)
		assert.Equal(r, fulfilled, r.stateOf(c))
	})
}

func TestANewGatewayReportsAnEndBeforeItErasesIt(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.kill()
		r.car.Step()
		r.set(func() { r.siteIsDown = true })
		r.restart()
		r.car.SendState()
		r.set(func() { r.siteIsDown = false })
		r.expectOffer(bToA, 429) // It has not listed the unsettled orders yet.
		r.pass(2 * retryGap)
		assert.Equal(r, fulfilled, r.stateOf(c))
		r.expectOffer(bToA, 202)
	})
}

func TestReleasesWhoseCallsComeAfterARestartDoNotHoldEachOtherForEver(t *testing.T) {
	withRig(t, func(r *rig) {
		first, second := r.release(aToB), r.release(aToB)
		r.restart()
		assert.Equal(r, 429, r.order(first).status)
		assert.Equal(r, 202, r.order(second).status)
	})
}

func TestSilenceAndAVanishedOrderAreNotReported(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.set(func() { r.cut = true })
		r.car.Step()
		r.car.Restart()
		r.pass(time.Hour)
		assert.Equal(r, 503, r.check(r.Context(), c).status)
		r.set(func() { r.cut = false })
		r.pass(time.Hour)
		assert.Equal(r, 503, r.check(r.Context(), c).status)
		assert.Empty(r, r.outcomes())
	})
}

func TestAnOrderThatADriverEndsHasFailed(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.car.SetMode("MANUAL")
		assert.Equal(r, open, r.stateOf(c), "one state is not enough")
		r.pass(2 * followGap)
		assert.Equal(r, cancelled, r.stateOf(c))
		r.expectOffer(aToB, 429)
	})
}

func TestARejectionIsReportedOnlyIfItsAnswerIsLost(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expectOffer(bToA, 422)
		r.pass(time.Minute)
		assert.Empty(r, r.outcomes(), "a report would use up a chosen key")
		c := r.release(bToA)
		assert.Contains(r, r.order(c).body, "noRouteError")
		r.setState(c, inDoubt)
		r.pass(time.Second)
		assert.Equal(r, cancelled, r.stateOf(c))
	})
}

func TestARefusalWhoseAnswerIsLostNeedsNoOperator(t *testing.T) {
	withRig(t, func(r *rig) {
		r.cut = true
		c := r.release(aToB)
		assert.Equal(r, 429, r.order(c).status)
		r.set(func() { r.cut = false })
		assert.Equal(r, 429, r.order(c).status, "a call that was refused stays so")
		r.setState(c, inDoubt)
		r.check(r.Context(), c)
		assert.Equal(r, cancelled, r.stateOf(c))
		assert.Zero(r, r.car.Drives())
	})
}

func TestOnlyACallThatTesselStillWantsIsSent(t *testing.T) {
	withRig(t, func(r *rig) {
		for i, c := range []struct {
			status int
			change func(*tesselv1.Commitment)
		}{
			{429, func(c *tesselv1.Commitment) { c.State = cancelled }},
			{429, func(c *tesselv1.Commitment) { c.State = inDoubt }},
			{429, func(c *tesselv1.Commitment) { c.CancelRequested = true }},
			{429, func(c *tesselv1.Commitment) { c.Release.Position++ }},
			{429, func(c *tesselv1.Commitment) { c.Promise.Action = "another" }},
			{422, func(c *tesselv1.Commitment) { c.Promise.Repeat = tesselv1.Repeat_HARMLESS }},
			{422, func(c *tesselv1.Commitment) { c.Promise.Data = []byte(bToA) }},
			{409, func(c *tesselv1.Commitment) { c.Repeats = 1 }},
		} {
			offered := r.release(aToB)
			r.set(func() { c.change(r.owed[offered.id]) })
			assert.Equal(r, c.status, r.order(offered).status, i)
		}
		r.expectOffer(`{"nodes": []}`, 422)
		assert.Zero(r, r.car.Drives())
		respelt := r.release(aToB)
		respelt.body = []byte(`{"edges":[{"edgeId":"\u0065"}],"nodes":[{"nodeId":"a"},{"nodeId":"b"}]}`)
		assert.Equal(r, 202, r.order(respelt).status)
	})
}

func TestNoOrderGoesByARetainedStateOrAfterABadOne(t *testing.T) {
	withRig(t, func(r *rig) {
		var idle broker.Message
		receive := r.handle
		r.handle = func(m broker.Message) { idle = m } // From here on, the gateway hears only what the test passes on.
		r.car.SendState()
		receive(broker.Message{Topic: idle.Topic, Payload: idle.Payload, Retained: true})
		r.expectOffer(aToB, 429)
		receive(idle)
		receive(broker.Message{Topic: idle.Topic, Payload: []byte("{")})
		r.expectOffer(aToB, 429)
		assert.Zero(r, r.car.Drives())
	})
}

func TestEventsThatCannotWaitLeaveAGap(t *testing.T) {
	withRig(t, func(r *rig) {
		r.set(func() { r.siteIsDown = true })
		for i := range 3 * maxWaitingEvents {
			r.car.SetMode([]string{"MANUAL", "SERVICE"}[i%2])
			r.pass(time.Millisecond)
		}
		r.set(func() { r.siteIsDown = false })
		r.pass(time.Minute)
		require.Contains(r, r.events, "gap")
		assert.Len(r, r.events[slices.Index(r.events, "gap")+1:], maxWaitingEvents)
	})
}
