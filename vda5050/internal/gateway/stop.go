package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	// cancelGap is how long a vehicle has to show a cancel before it is sent another.
	cancelGap = time.Second
	// maxEchoes is how many instant actions may be on their way at once, and still count.
	maxEchoes = 16
	// muteFor is how long a cancel holds up the next order of a vehicle that has never shown a stateRequest. The broker has then passed it on, or dropped it.
	muteFor = 2 * messageExpiry
)

// stop answers Tessel's word that an order is cancelled. Only the vehicle's state makes that a success, so Tessel repeats a stop
// until then, and a gateway that restarts loses none.
func (g *gateway) stop(ctx context.Context, c call) reply {
	notHeard := func(why string) reply { return reply{http.StatusServiceUnavailable, why} }
	heard := reply{http.StatusOK, "{}"}
	v, err := g.vehicle(c.destination)
	if err != nil {
		return notHeard(err.Error())
	}
	v.mu.Lock()
	o, refused := v.orders[c.id], slices.Contains(v.refusals, c.token) && v.mayHaveSent(c.id) == nil
	v.mu.Unlock()
	if refused {
		return heard
	}
	if o == nil || o.token != c.token {
		if o, err = v.find(ctx, c); err != nil {
			return notHeard(err.Error())
		}
	}
	if o == nil || o.token != c.token {
		return notHeard("the gateway follows no such order")
	}
	v.update(func() { o.unwanted = true })
	for until := time.Now().Add(holdFor); time.Now().Before(until) && ctx.Err() == nil; {
		if !v.cancel(o) {
			v.requestState()
		}
		var over bool
		v.await(ctx, min(cancelGap, time.Until(until)), func() bool {
			over = o.hasEnded() || o.phase == protocol.Working && !o.watch.NeedsCancel(o.evidence)
			return over || v.cancelIsDue(o)
		})
		if over {
			return heard
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.isFresh() {
		return notHeard("the vehicle does not answer")
	}
	return notHeard(o.reason())
}

// cancelIsDue needs the lock. In version 2 a cancel stops whatever order the vehicle has, so one goes only while a fresh state shows this one at work.
func (v *vehicle) cancelIsDue(o *order) bool {
	return o.unwanted && v.orders[o.id] == o && v.isFresh() && v.link.Load().session != nil && o.watch.NeedsCancel(v.state) && time.Since(o.cancelledAt) >= cancelGap
}

// cancel is the one place where a cancelOrder leaves. It reports whether one has.
func (v *vehicle) cancel(o *order) bool {
	return v.sendInstant(func(now time.Time) (_ protocol.Instant, sends bool) {
		if !v.cancelIsDue(o) {
			return protocol.Instant{}, false
		}
		o.cancelledAt = now
		v.lastCancel.begin()
		v.metrics.cancels.Inc()
		return o.watch.Cancel(v.address, v.instantHeader, now, v.state), true
	})
}

// sendInstant publishes what build returns, which runs under the lock. Messages leave in the order of their making, on which their echoes rest.
func (v *vehicle) sendInstant(build func(now time.Time) (_ protocol.Instant, sends bool)) bool {
	v.instantMu.Lock()
	defer v.instantMu.Unlock()
	s := v.link.Load().session
	if s == nil {
		return false
	}
	v.mu.Lock()
	now := time.Now()
	message, sends := build(now)
	if !sends {
		v.mu.Unlock()
		return false
	}
	v.instantHeader++
	v.lastCancel.expect(message.Echo, now)
	topic := v.address.Topic(protocol.InstantActionsTopic)
	v.mu.Unlock()
	_ = s.Publish(topic, message.Payload, messageExpiry) // A failure ends the session, which is logged.
	return true
}

// lastCancel keeps a vehicle's next order from overtaking a cancel, which would then stop that one. MQTT keeps order only within a topic.
// An earlier gateway may have sent one of which nothing tells, so each vehicle begins each connection to the broker with one on its way.
type lastCancel struct {
	// arrived says that no cancel can be on its way.
	arrived bool
	// echoes are those of the latest instant actions, from the cancel on. The first of all left at askedAt.
	echoes  []string
	askedAt time.Time
	// showsRequests says that the vehicle has ever shown a stateRequest, of any gateway's.
	showsRequests bool
}

func (c *lastCancel) begin() { c.arrived, c.echoes = false, nil }

func (c *lastCancel) onItsWay() bool { return !c.arrived }

func (c *lastCancel) expect(echo string, now time.Time) {
	if len(c.echoes) == 0 {
		c.askedAt = now
	}
	c.echoes = append(c.echoes[max(0, len(c.echoes)+1-maxEchoes):], echo)
}

func (c *lastCancel) see(s *protocol.State, now time.Time) {
	c.showsRequests = c.showsRequests || s.ShowsAStateRequest()
	if !c.arrived && len(c.echoes) > 0 {
		c.arrived = s.Shows(c.echoes) || !c.showsRequests && now.Sub(c.askedAt) >= muteFor
	}
}
