package monitor

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// Metric is one name's figures. Its help is one line.
type Metric struct {
	Name, Help string
	IsCounter  bool
	Labels     []string
	Samples    []Sample
}

// Sample has a value for each of its metric's labels.
type Sample struct {
	Labels []string
	Value  float64
}

// Counter makes a metric with no labels.
func Counter(name, help string, value uint64) Metric {
	return Metric{Name: "tessel_" + name, Help: help, IsCounter: true, Samples: []Sample{{Value: float64(value)}}}
}

// Gauge makes a metric with no labels.
func Gauge(name, help string, value float64) Metric {
	return Metric{Name: "tessel_" + name, Help: help, Samples: []Sample{{Value: value}}}
}

// Flag is a Gauge of 1 or 0.
func Flag(name, help string, set bool) Metric {
	if set {
		return Gauge(name, help, 1)
	}
	return Gauge(name, help, 0)
}

// Text serves some metrics in Prometheus's text format.
type Text func() []Metric

var escapeLabel = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func (collect Text) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	var page []byte
	for _, m := range collect() {
		sort := "gauge"
		if m.IsCounter {
			sort = "counter"
		}
		page = fmt.Appendf(page, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", m.Name, m.Help, sort)
		for _, s := range m.Samples {
			var pairs []string
			for i, label := range m.Labels {
				pairs = append(pairs, label+`="`+escapeLabel.Replace(s.Labels[i])+`"`)
			}
			if page = append(page, m.Name...); pairs != nil {
				page = fmt.Appendf(page, "{%s}", strings.Join(pairs, ","))
			}
			page = append(strconv.AppendFloat(append(page, ' '), s.Value, 'g', -1, 64), '\n')
		}
	}
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_, _ = w.Write(page)
}
