package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// callOff cancels a commitment, and gives the answer to its stop.
func (r *rig) callOff(c call) int {
	r.set(func() { r.owed[c.id].CancelRequested = true })
	return r.stop(r.Context(), c).status
}

// deliverLate ends a delay of the instant actions.
func (r *rig) deliverLate() {
	r.set(func() { r.delaying = false })
	for _, payload := range r.late {
		r.car.Receive(r.car.Topic("instantActions"), payload)
	}
}

func TestAStopCancelsItsOrderAndALateCopyStopsNoOther(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.pass(time.Minute)
		assert.Equal(r, 200, r.callOff(c))
		r.pass(3 * time.Second)
		assert.Equal(r, cancelled, r.stateOf(c))
		assert.Contains(r, r.reports[len(r.reports)-1].Reason, `was cancelled at "a"`)
		next := r.expectOffer(aToB, 202)
		r.callOff(c)
		r.car.Step()
		assert.Equal(r, fulfilled, r.stateOf(next))
	})
}

func TestAStopIsUnansweredUntilItsVehicleShowsItThroughARestartToo(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		r.set(func() { r.cut = true })
		assert.Equal(r, 503, r.callOff(c))
		r.set(func() { r.cut, r.delaying = false, true })
		r.restart()
		r.car.SendState()
		assert.Equal(r, 503, r.callOff(c))
		r.set(func() { r.delaying, r.siteIsDown = false, true })
		assert.Equal(r, 200, r.callOff(c))
		r.set(func() { r.siteIsDown = false })
		r.pass(time.Minute)
		assert.Equal(r, cancelled, r.stateOf(c))
	})
}

func TestNoOrderOvertakesACancelThatCameTooLate(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withRig(t, func(r *rig) {
			c := r.expectOffer(aToB, 202)
			r.pass(time.Minute) // So the vehicle has shown a request for its state.
			r.car.SendState()
			r.set(func() { r.delaying = true })
			assert.Equal(r, 503, r.callOff(c))
			if restarts {
				r.restart()
			}
			r.car.Step()
			assert.Equal(r, fulfilled, r.stateOf(c))
			r.car.SendState()
			r.expectOffer(bToA, 429)

			r.deliverLate()
			next := r.expectOffer(bToA, 202)
			r.car.Step()
			assert.Equal(r, fulfilled, r.stateOf(next))
		})
	}
}

// The order is settled, so nothing at the site tells the next gateway of its cancel.
func TestNoOrderOvertakesTheCancelOfAGatewayThatDied(t *testing.T) {
	for _, down := range []time.Duration{0, time.Hour} {
		withRig(t, func(r *rig) {
			c := r.expectOffer(aToB, 202)
			r.set(func() { r.delaying = true })
			assert.Equal(r, 503, r.callOff(c))
			r.car.Step()
			assert.Equal(r, fulfilled, r.stateOf(c))
			r.restart()
			for range 3 {
				r.pass(down)
				r.car.SendState()
				r.expectOffer(bToA, 429)
			}
			r.deliverLate()
			next := r.expectOffer(bToA, 202)
			r.car.Step()
			assert.Equal(r, fulfilled, r.stateOf(next))
		})
	}
}

// Another gateway may have had the broker meanwhile, and sent a cancel.
func TestNoOrderOvertakesWhatWasSentWhileTheGatewayHadNoBroker(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expectOffer(aToB, 202)
		r.car.Step()
		r.dropped <- struct{}{}
		r.set(func() {
			r.delaying, r.late = true, [][]byte{[]byte(`{"actions": [{"actionId": "x", "actionType": "cancelOrder"}]}`)}
		})
		r.pass(2 * retryGap)
		r.car.SendState()
		r.expectOffer(bToA, 429)
		r.deliverLate()
		next := r.expectOffer(bToA, 202)
		r.car.Step()
		assert.Equal(r, fulfilled, r.stateOf(next))
	})
}

func TestAVehicleThatShowsNoRequestForItsStateGetsOrdersOnceACancelWouldHaveExpired(t *testing.T) {
	withRig(t, func(r *rig) {
		r.set(func() { r.hidesRequests = true })
		for range 2 {
			r.expectOffer(aToB, 429)
			r.pass(messageExpiry)
			r.expectOffer(aToB, 429)
			r.pass(muteFor)
			c := r.expectOffer(aToB, 202)
			assert.Equal(r, 200, r.callOff(c)) // That it shows a cancel does not mean that it will show a request.
			r.pass(3 * time.Second)
			assert.Equal(r, cancelled, r.stateOf(c))
			r.dropped <- struct{}{}
			r.pass(2 * retryGap)
		}
	})
}

func TestACancelledOrderThatTurnsUpAfterItsRulingIsStopped(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holding = true
		c := r.expectOffer(aToB, 504)
		assert.Equal(r, 503, r.callOff(c))
		r.setState(c, cancelled)
		r.pass(time.Minute)
		r.car.Receive(r.car.Topic("order"), r.held[0])
		r.pass(time.Millisecond)
		r.car.Step()
		r.pass(time.Second)
		r.car.SendState()
		assert.Equal(r, []string{"FAILED"}, r.outcomes())
	})
}

func TestAStopOfAnotherCallCancelsNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.expectOffer(aToB, 202)
		other := c
		other.token = r.release(aToB).token
		assert.Equal(r, 503, r.callOff(other))
		r.car.Step()
		assert.Equal(r, fulfilled, r.stateOf(c))
	})
}
