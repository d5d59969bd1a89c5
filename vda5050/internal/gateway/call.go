package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	// holdFor is how long a call or check waits for what should take a moment, such as a state that was asked for.
	holdFor = 2 * time.Second
	// readFor is how long a call waits to read its commitment.
	readFor = 5 * time.Second
	// acceptFor is how long a call waits for the vehicle to show its order. After that it is in doubt, until a state shows it.
	acceptFor = 10 * time.Second
	// maxRefusals is how many refused calls a vehicle remembers.
	maxRefusals = 64
)

// call is what Tessel says in a call, a check or a stop.
type call struct {
	subject, id, token, destination string
	body                            []byte
}

// reply is the gateway's answer. Its status is Tessel's verdict.
type reply struct {
	status int
	// body is JSON if the status is 200, and otherwise says why.
	body string
}

func notYet(format string, a ...any) reply {
	return reply{http.StatusTooManyRequests, fmt.Sprintf(format, a...)}
}

func never(err error) reply { return reply{http.StatusUnprocessableEntity, refusal.Clip(err.Error())} }

// order answers a call. It goes on if the caller has gone, since a doubt is soonest ended by knowing what became of the call.
func (g *gateway) order(c call) reply {
	v, err := g.vehicle(c.destination)
	if errors.Is(err, errTooManyVehicles) {
		return notYet("%v", err)
	} else if err != nil {
		return never(fmt.Errorf("the commitment's destination: %w", err))
	}
	if c.token == "" {
		g.log.Error("a call has no token, so give its target report_within", "commitment", c.id)
		return notYet("the target needs report_within")
	}
	o, answer := v.send(c)
	if o == nil {
		o = v.refuse(c, answer)
	}
	if o == nil {
		return answer
	}
	return v.awaitAcceptance(o)
}

// send publishes a call's order, or says why not.
func (v *vehicle) send(c call) (*order, reply) {
	for until := time.Now().Add(holdFor); ; {
		o, answer := v.read(c)
		if o == nil {
			return nil, answer
		}
		sent, answer, passing := v.publish(o)
		if sent != nil || !passing {
			return sent, answer
		}
		v.mu.Lock()
		stale := !v.isFresh() || v.lastCancel.onItsWay()
		v.mu.Unlock()
		if stale {
			v.requestState()
		}
		// The commitment is then read again, so that no order goes long after Tessel last wanted it.
		if !v.await(v.ctx, time.Until(until), func() bool { _, passing := v.obstacle(o.id); return !passing }) || time.Now().After(until) {
			return nil, answer
		}
	}
}

// read asks Tessel whether a call is still wanted. So a host that froze and woke cannot send an order that has since been ruled on.
func (v *vehicle) read(c call) (*order, reply) {
	if site, _, _ := strings.Cut(c.subject, "/"); site != v.config.Site {
		return nil, notYet("the gateway serves the site %s, and not %s", v.config.Site, site)
	}
	ctx, cancel := context.WithTimeout(v.ctx, readFor)
	defer cancel()
	owed, err := v.site.Get(ctx, c.subject, c.id)
	switch {
	case err != nil:
		return nil, notYet("the gateway cannot read the commitment: %v", err)
	case !slices.Contains(v.config.Actions, owed.Promise.GetAction()): // A restart would not find it.
		return nil, notYet("the gateway's actions do not include %s", owed.Promise.GetAction())
	case owed.Repeats > 0 || owed.Acceptance != nil:
		return nil, reply{http.StatusConflict, "an earlier call may have sent this order"}
	case owed.Release == nil || commitment.TokenOf(owed) != c.token || owed.State != tesselv1.CommitmentState_OPEN || owed.CancelRequested:
		return nil, notYet("the commitment no longer waits for this call")
	case owed.Promise.Repeat != tesselv1.Repeat_NEVER:
		return nil, never(errors.New("an order cannot be repeated safely, so its action must not be harmless or deduplicated"))
	case owed.Promise.Destination != c.destination || !protocol.SameJSON(owed.Promise.Data, c.body):
		return nil, never(errors.New("a call must have its commitment's own data and destination"))
	}
	o, err := newOrder(owed)
	if err != nil {
		return nil, never(err)
	}
	return o, reply{}
}

// obstacle says why a commitment's order cannot go now, and whether that should pass in a moment. It needs the lock.
func (v *vehicle) obstacle(id string) (why string, passing bool) {
	for _, o := range v.orders {
		if o.id != id && !o.settled {
			if why, passing = fmt.Sprintf("commitment %s of %s is not settled", o.id, o.subject), o.hasEnded(); !passing {
				return why, false
			}
		}
	}
	switch {
	case why != "":
		return why, true
	case v.address.Prefix == "":
		return "it has not been heard", false
	case v.outdated != "":
		return v.outdated, true
	case !v.isFresh():
		return "it does not answer", true
	case v.lastCancel.onItsWay():
		return "a cancelOrder may still be on its way to it", true
	}
	return v.state.Obstacle(), false
}

// publish is the one place where an order leaves. If the order has left before, it returns that.
func (v *vehicle) publish(o *order) (sent *order, answer reply, passing bool) {
	l := v.link.Load()
	v.mu.Lock()
	known := v.mayHaveSent(o.id)
	why, passing := v.obstacle(o.id)
	switch {
	case known != nil:
		v.mu.Unlock()
		return known, reply{}, false
	case l.obstacle != "":
		why, passing = l.obstacle, false
	case slices.Contains(v.refusals, o.token):
		why, passing = "this call was refused before", false
	}
	if why != "" {
		v.mu.Unlock()
		return nil, notYet("%s", why), passing
	}
	if o.watch.HasID(v.state.OrderID) {
		v.track(o)
		v.mu.Unlock()
		return o, reply{}, false
	}
	topic := v.address.Topic(protocol.OrderTopic)
	_, payload, err := o.watch.Message(v.address, v.orderHeader, time.Now(), v.state)
	if err == nil && !l.session.Fits(topic, payload) {
		err = fmt.Errorf("the broker takes no message of %d bytes", len(payload))
	}
	if err != nil {
		v.mu.Unlock()
		return nil, never(err), false
	}
	for _, earlier := range v.orders {
		v.forget(earlier)
	}
	o.published, o.callTells, o.askedAt, v.lastRefusal = true, true, time.Now(), ""
	v.orderHeader++
	v.track(o)
	v.mu.Unlock()
	v.metrics.published.Inc()
	_ = l.session.Publish(topic, payload, messageExpiry) // It may have left all the same, so only a state can tell.
	return o, reply{}, false
}

// mayHaveSent returns a commitment's order if the vehicle may have it, although a call for it has only now come. It needs the lock.
// One that was only found unsettled was never sent: Tessel makes one call for each release, and releases again only what was refused.
func (v *vehicle) mayHaveSent(id string) *order {
	if o := v.orders[id]; o != nil && (o.published || o.watch.Accepted || o.hasEnded()) {
		return o
	}
	return nil
}

// refuse remembers that a call sent nothing, so that no doubt stays if the answer is lost. If its order has left after all, it returns that.
func (v *vehicle) refuse(c call, answer reply) *order {
	v.mu.Lock()
	defer v.mu.Unlock()
	if o := v.mayHaveSent(c.id); o != nil || answer.status == http.StatusConflict {
		return o
	}
	if o := v.orders[c.id]; o != nil && o.token == c.token {
		v.forget(o)
	}
	v.refusals = append(v.refusals[max(0, len(v.refusals)+1-maxRefusals):], c.token)
	if answer.body != v.lastRefusal {
		v.log.Info("an order is not sent", "vehicle", v.name, "commitment", c.id, "status", answer.status, "reason", answer.body)
	}
	v.lastRefusal = answer.body
	return nil
}

func (v *vehicle) awaitAcceptance(o *order) reply {
	v.await(v.ctx, acceptFor, func() bool { return o.watch.Accepted || o.hasEnded() })
	v.mu.Lock()
	defer v.mu.Unlock()
	if o.phase == protocol.Rejected {
		return reply{http.StatusUnprocessableEntity, o.reason()}
	}
	if o.callTells = false; !o.watch.Accepted {
		v.log.Warn("a vehicle does not show its order, which is now in doubt", "vehicle", v.name, "commitment", o.id, "reason", o.reason())
		return reply{http.StatusGatewayTimeout, o.reason()}
	}
	o.reportedAt = time.Now()
	return reply{http.StatusAccepted, o.reason()}
}
