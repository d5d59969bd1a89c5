// Package gateway is a target for Tessel's calls that gives each to a vehicle as a VDA 5050 order, and reports on it from the vehicle's states.
//
// A vehicle remembers only its latest order, so three rules keep an order from being driven twice or settled falsely:
// each call is published at most once; only a state is evidence; and a vehicle gets no order, which would erase that evidence,
// until Tessel has the end of its last. The gateway has no disk. What it must know after a restart is in Tessel's unsettled commitments.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	maxVehicles     = 10_000
	maxNameBytes    = 128
	maxMessageBytes = 1 << 20
	// retryGap is the pause before the broker or the site is tried again.
	retryGap = 500 * time.Millisecond
)

// site is what the gateway asks of Tessel. Each call goes from server to server until it has an answer or its context ends.
type site interface {
	Get(ctx context.Context, subject, id string) (*tesselv1.Commitment, error)
	List(ctx context.Context, req *tesselv1.ListCommitmentsRequest) (*tesselv1.CommitmentPage, error)
	Report(ctx context.Context, req *tesselv1.ReportCommitmentRequest) (*tesselv1.ReportCommitmentResponse, error)
	Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error)
}

// session is as broker.Session.
type session interface {
	Fits(topic string, payload []byte) bool
	Publish(topic string, payload []byte, expiry time.Duration) error
	Wait(ctx context.Context) error
}

type dialer func(ctx context.Context, subscriptions []broker.Subscription, handle func(broker.Message)) (session, error)

// link is how the gateway stands with its broker. Orders go only on one that has no obstacle.
type link struct {
	session  session
	obstacle string
}

type gateway struct {
	config  Config
	site    site
	log     *slog.Logger
	metrics *metrics
	link    atomic.Pointer[link]
	// ctx ends the work that outlives a call.
	ctx context.Context

	mu       sync.RWMutex
	vehicles map[string]*vehicle
}

func newGateway(ctx context.Context, config Config, site site, log *slog.Logger) *gateway {
	g := &gateway{config: config, site: site, log: log, ctx: ctx, vehicles: map[string]*vehicle{}}
	g.metrics = newMetrics(g)
	g.link.Store(&link{obstacle: "the gateway has not reached its broker yet"})
	return g
}

// keepLinked connects to the broker again and again, until the gateway's context ends.
func (g *gateway) keepLinked(dial dialer) {
	var subscriptions []broker.Subscription
	for _, prefix := range g.config.TopicPrefixes {
		subscriptions = append(subscriptions,
			broker.Subscription{Filter: prefix + "/+/+/" + protocol.StateTopic},
			broker.Subscription{Filter: prefix + "/+/+/" + protocol.ConnectionTopic, Retained: true})
	}
	for {
		s, err := dial(g.ctx, subscriptions, g.receive)
		if err == nil {
			err = g.serveSession(s)
		}
		if g.ctx.Err() != nil {
			return
		}
		g.setLink(&link{obstacle: fmt.Sprint("the gateway has no connection to its broker: ", err)})
		sleep(g.ctx, retryGap)
	}
}

func (g *gateway) serveSession(s session) error {
	g.metrics.connections.Inc()
	ctx, cancel := context.WithCancel(g.ctx)
	var listing sync.WaitGroup
	defer listing.Wait()
	defer cancel()
	g.link.Store(&link{s, "the gateway is listing the unsettled orders"})
	listing.Go(func() {
		// After a reconnection too: another gateway with this client id may have had the broker meanwhile.
		for _, v := range g.allVehicles() {
			v.update(v.lastCancel.begin)
		}
		for err := g.adoptUnsettled(ctx); err != nil; err = g.adoptUnsettled(ctx) {
			if !sleep(ctx, retryGap) {
				return
			}
			g.setLink(&link{s, fmt.Sprint("the gateway cannot list the unsettled orders: ", err)})
		}
		g.setLink(&link{session: s})
	})
	return s.Wait(ctx)
}

func (g *gateway) setLink(l *link) {
	switch was := g.link.Swap(l); {
	case l.obstacle == "":
		g.log.Info("the gateway takes orders", "broker", g.config.Broker.URL)
	case l.obstacle != was.obstacle:
		g.log.Warn(l.obstacle)
	}
}

// adoptUnsettled follows each order that an earlier gateway may have sent.
func (g *gateway) adoptUnsettled(ctx context.Context) error {
	for _, action := range g.config.Actions {
		req := &tesselv1.ListCommitmentsRequest{
			Site: g.config.Site, Action: action, States: []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT},
		}
		for more := true; more; more = req.PageToken != "" {
			page, err := g.site.List(ctx, req)
			if err != nil {
				return err
			}
			for _, c := range page.Commitments {
				if v, err := g.vehicle(c.Promise.GetDestination()); err == nil && c.Release != nil {
					v.adopt(c)
					v.requestState()
				}
			}
			req.PageToken = page.NextPageToken
		}
	}
	return nil
}

var errTooManyVehicles = fmt.Errorf("the gateway has its %d vehicles", maxVehicles)

// vehicle finds or adds one. None is ever removed, so the bound refuses only a vehicle that was sent nothing.
func (g *gateway) vehicle(name string) (*vehicle, error) {
	g.mu.RLock()
	v := g.vehicles[name]
	g.mu.RUnlock()
	if v != nil {
		return v, nil
	}
	manufacturer, serial, _ := strings.Cut(name, "/")
	if manufacturer == "" || serial == "" || strings.Contains(serial, "/") || len(name) > maxNameBytes || subject.CheckText("", name) != nil {
		return nil, fmt.Errorf("%.200q is no vehicle's name, which is MANUFACTURER/SERIAL in up to %d bytes", name, maxNameBytes)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.vehicles[name] == nil {
		if len(g.vehicles) >= maxVehicles {
			return nil, errTooManyVehicles
		}
		g.vehicles[name] = newVehicle(g, name)
	}
	return g.vehicles[name], nil
}

func (g *gateway) allVehicles() []*vehicle {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return slices.Collect(maps.Values(g.vehicles))
}

// receive takes a message from the broker. It waits for nothing.
func (g *gateway) receive(m broker.Message) {
	prefix, name, kind, ok := protocol.SplitTopic(m.Topic)
	// A retained state may be of any age, and an empty message only clears a retained one.
	if !ok || m.Retained && kind == protocol.StateTopic || len(m.Payload) == 0 && kind == protocol.ConnectionTopic {
		return
	}
	v, err := g.vehicle(name)
	if err != nil {
		g.metrics.refused.WithLabelValues("unknown_vehicle").Inc()
		return
	}
	cause := "malformed"
	switch {
	case len(m.Payload) > maxMessageBytes:
		cause, err = "oversized", fmt.Errorf("it has over %d bytes", maxMessageBytes)
	case kind == protocol.StateTopic:
		err = v.receiveState(prefix, m.Payload)
	default:
		err = v.receiveConnection(prefix, m.Payload)
	}
	if err != nil {
		g.metrics.refused.WithLabelValues(cause).Inc()
		v.refuseMessage(kind, err)
	}
}

// sleep reports whether the whole span passed.
func sleep(ctx context.Context, span time.Duration) bool {
	select {
	case <-time.After(span):
		return true
	case <-ctx.Done():
		return false
	}
}
