package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// breakers has a series for each action that this server holds back, or a worker, which has no metrics of its own.
func (s Server) breakers(out sink, status *tesselv1.SiteStatus) {
	desc := prometheus.NewDesc("tessel_breaker_open", "1 for each action that a host holds back because its calls fail.", []string{"host", "kind", "action"}, nil)
	// One series is always there, so that a graph or an alert can tell none from no data.
	out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, 0, s.Name, "", "")
	for _, h := range status.Hosts {
		if h.Name == s.Name || h.Class == tesselv1.HostClass_WORKER {
			for _, b := range h.Breakers {
				out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, 1, h.Name, b.Kind, b.Action)
			}
		}
	}
}
