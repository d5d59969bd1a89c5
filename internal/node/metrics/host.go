package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-freight/tessel/internal/api/monitor"
	"github.com/tessel-freight/tessel/internal/host"
)

// WorkerHandler serves a host's metrics, with those of the Go runtime and the process.
func WorkerHandler(h *host.Host) http.Handler { return handler(hostCollector{h}) }

func handler(own ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(own...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce})
}

// hostCollector is unchecked, since it describes nothing.
type hostCollector struct{ host *host.Host }

func (hostCollector) Describe(chan<- *prometheus.Desc) {}

func (c hostCollector) Collect(out chan<- prometheus.Metric) {
	for _, m := range monitor.OfHost(c.host) {
		desc, sort := prometheus.NewDesc(m.Name, m.Help, m.Labels, nil), prometheus.GaugeValue
		if m.IsCounter {
			sort = prometheus.CounterValue
		}
		for _, s := range m.Samples {
			out <- prometheus.MustNewConstMetric(desc, sort, s.Value, s.Labels...)
		}
	}
}
