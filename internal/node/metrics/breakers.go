package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// breakers has series for this server's actions, and for those of workers and tractors, which need not be scraped.
// None is labelled by destination, since applications make those up.
func (s Server) breakers(out sink, status *tesselv1.SiteStatus) {
	type series struct{ host, kind, action, trouble string }
	// One series of each is always there, so that a graph or an alert can tell none from no data.
	open, troubled := map[series]uint32{{host: s.Name}: 0}, map[series]uint32{{host: s.Name}: 0}
	count := func(host string, b *tesselv1.Breaker) {
		if b.Trouble == tesselv1.Breaker_HELD_BACK && host != "" {
			open[series{host, b.Kind, b.Action, ""}] = 1
		} else {
			troubled[series{host, b.Kind, b.Action, strings.ToLower(b.Trouble.String())}] += max(b.Commitments, 1+b.Unlisted)
		}
	}
	for _, h := range status.Hosts {
		if h.Name == s.Name || h.Class == tesselv1.HostClass_WORKER {
			for _, b := range h.Breakers {
				count(h.Name, b)
			}
		}
	}
	for _, b := range s.OnBoard() {
		count("", b)
	}
	desc := prometheus.NewDesc("tessel_breaker_open", "1 for each action of which a host holds a destination back, because its calls fail.", []string{"host", "kind", "action"}, nil)
	for of, value := range open {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), of.host, of.kind, of.action)
	}
	const help = "Commitments whose calls_fail or checks_fail again and again, or in a recent run of cancels; destinations that are slow or held_back. Tractors have no host."
	desc = prometheus.NewDesc("tessel_action_trouble", help, []string{"host", "kind", "action", "trouble"}, nil)
	for of, value := range troubled {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), of.host, of.kind, of.action, of.trouble)
	}
}
