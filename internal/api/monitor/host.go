package monitor

import (
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/logqueue"
)

// OfHost gives the metrics that servers, workers and tractors share. Each counts only its own subjects, so they add up over a site.
func OfHost(h *host.Host) []Metric {
	stats, kinds := h.Stats(), h.KindStats()
	byKind := func(name, help string, of func(host.KindStats) uint64) Metric {
		m := Metric{Name: "tessel_kind_" + name, Help: help, IsCounter: true, Labels: []string{"kind"}}
		for _, k := range kinds {
			m.Samples = append(m.Samples, Sample{[]string{k.Name}, float64(of(k))})
		}
		return m
	}
	return []Metric{
		Counter("steps_total", "Steps that this host's subjects saved, or on a tractor recorded.", stats.StepsSaved),
		Counter("fenced_writes_total", "Steps refused because their epoch had ended.", stats.FencedWrites),
		Counter("loads_total", "Subjects restored from a snapshot and a tail.", stats.Loads),
		Counter("warm_loads_total", "The loads that started from a standby.", stats.WarmLoads),
		Counter("handler_failures_total", "Times that a handler on this host panicked, failed or hung.", stats.HandlerFailures),
		Counter("log_lines_dropped_total", "Lines of the log that were dropped, since its reader was stalled or gone.", logqueue.Dropped()),
		Gauge("subjects_standing_by", "Subjects that run elsewhere, and whose state this host keeps warm.", float64(stats.Standbys)),
		Gauge("subjects_awake", "Subjects in memory.", float64(stats.Awake)),
		Gauge("actions_under_way", "Outside actions that have started and not ended.", float64(stats.Actions)),
		byKind("steps_total", "The steps of each kind that this host has.", func(k host.KindStats) uint64 { return k.Steps }),
		byKind("handler_failures_total", "The failures of each kind's handlers.", func(k host.KindStats) uint64 { return k.HandlerFailures }),
		byKind("commitments_opened_total", "Commitments that those steps opened.", func(k host.KindStats) uint64 { return k.Opened }),
		byKind("commitments_fulfilled_total", "Commitments that those steps fulfilled.", func(k host.KindStats) uint64 { return k.Fulfilled }),
		byKind("commitments_cancelled_total", "Commitments that those steps cancelled.", func(k host.KindStats) uint64 { return k.Cancelled }),
		byKind("commitments_doubted_total", "Times that those steps put a commitment in doubt.", func(k host.KindStats) uint64 { return k.Doubted }),
	}
}
