package metrics

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// timedOneIn keeps the histogram off the path of most requests.
const timedOneIn = 16

// Requests counts how the requests that a server took have ended.
type Requests struct {
	saved  atomic.Uint64
	others *prometheus.CounterVec
	waits  prometheus.Histogram
	strays prometheus.Counter
}

// NewRequests returns counters at zero.
func NewRequests() *Requests {
	r := &Requests{
		others: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tessel_requests_unsaved_total", Help: "Requests that were queued, refused or unknown.",
		}, []string{"status", "code"}),
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tessel_save_seconds", Help: "From a request's arrival until it is saved, for one request in 16.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}),
		strays: prometheus.NewCounter(prometheus.CounterOpts{Name: "tessel_stray_reports_total", Help: "Reports on long actions that matched no saved release."}),
	}
	// A series that began at its first count would hide that burst from rate.
	for _, code := range slices.Concat(refusal.RetryableCodes(), journaledCodes, finalCodes, []refusal.Code{byHandler}) {
		r.unsaved(refusal.Receipt(&tesselv1.Refusal{Code: string(code)}).Status, code)
	}
	r.unsaved(tesselv1.Status_QUEUED, "")
	return r
}

// byHandler stands for a handler's codes, which are the application's text, and could be without number.
const byHandler refusal.Code = "by_handler"

// finalCodes are the other final ones that a request can end with.
var finalCodes = []refusal.Code{
	refusal.Invalid, refusal.TooLarge, refusal.UnknownSite, refusal.UnknownCommand, refusal.IDConflict, refusal.Superseded,
	refusal.WrongState, refusal.Forbidden, refusal.Internal, refusal.NeedsDate, refusal.Retired,
}

// journaledCodes are the runtime's own refusals that a receipt with a position may have.
var journaledCodes = []refusal.Code{refusal.HandlerFailed, refusal.HandlerHung, refusal.Expired, refusal.Discarded}

// End counts requests that came together.
func (r *Requests) End(began time.Time, replies []reply.Reply) {
	var saved uint64
	for _, each := range replies {
		if each.Receipt.Status == tesselv1.Status_SAVED {
			saved++
		} else {
			r.endUnsaved(each.Receipt)
		}
	}
	r.saved.Add(saved)
	for range (saved + rand.Uint64N(timedOneIn)) / timedOneIn {
		r.waits.Observe(time.Since(began).Seconds())
	}
}

func (r *Requests) endUnsaved(receipt *tesselv1.Receipt) {
	code := refusal.Code(receipt.Refusal.GetCode())
	if receipt.Position != 0 && !slices.Contains(journaledCodes, code) {
		code = byHandler
	}
	r.unsaved(receipt.Status, code).Inc()
}

func (r *Requests) unsaved(status tesselv1.Status, code refusal.Code) prometheus.Counter {
	return r.others.WithLabelValues(strings.ToLower(status.String()), string(code))
}

// CountStrayReport counts a report on a long action that matched no saved release.
func (r *Requests) CountStrayReport() { r.strays.Inc() }

func (r *Requests) collectors() []prometheus.Collector {
	saved := prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tessel_requests_saved_total", Help: "Requests that were saved."},
		func() float64 { return float64(r.saved.Load()) })
	return []prometheus.Collector{saved, r.others, r.waits, r.strays}
}
