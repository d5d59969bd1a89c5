package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics has no label that names a vehicle.
type metrics struct {
	registry                                                                     *prometheus.Registry
	states, published, cancels, events, eventsDropped, connections, siteFailures prometheus.Counter
	refused, calls, ends                                                         *prometheus.CounterVec
}

func newMetrics(g *gateway) *metrics {
	const namespace = "tessel_vda5050"
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help})
	}
	counters := func(name, help, label string, values ...string) *prometheus.CounterVec {
		vector := with.NewCounterVec(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}, []string{label})
		for _, value := range values {
			vector.WithLabelValues(value)
		}
		return vector
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Namespace: namespace, Name: "vehicles", Help: "Vehicles that were heard or called for."}, func() float64 {
		g.mu.RLock()
		defer g.mu.RUnlock()
		return float64(len(g.vehicles))
	})
	return &metrics{
		registry:      registry,
		states:        counter("states_total", "States that were read."),
		refused:       counters("messages_refused_total", "States and connection messages that were refused.", "cause", "malformed", "oversized", "unknown_vehicle"),
		calls:         counters("calls_total", "Calls, by the status of their answer.", "status", "202", "422", "429", "504"),
		published:     counter("orders_published_total", "Orders that were sent to the broker."),
		cancels:       counter("cancels_published_total", "Cancels of orders that were sent to the broker."),
		ends:          counters("ends_reported_total", "Ends of orders that were reported.", "end", "done", "ended_short", "rejected"),
		events:        counter("events_total", "Events that were saved in vehicles' journals."),
		eventsDropped: counter("events_dropped_total", "Events that the site refused, or did not take in time."),
		connections:   counter("broker_connections_total", "Connections to the broker."),
		siteFailures:  counter("site_failures_total", "Reports and readings of orders that the site did not answer."),
	}
}
