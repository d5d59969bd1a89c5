package host

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// A bad release can fail thousands of times a second. The log gets a burst of those, and then a few each second.
const (
	failureLinesBurst     = 100
	failureLinesPerSecond = 5
)

// failureLog counts the failures of handlers, and logs as many as it may.
type failureLog struct {
	total, unlogged atomic.Uint64
	lines           *rate.Limiter
}

func (h *Host) handlerFailed(id string, f decide.Failure) {
	if f.Tampered {
		if h.failures.lines.Allow() {
			h.Log.Error("a handler changed its state, which only events may, so the subject is loaded again", "subject", id, "noticed_in", f.Handler)
		}
		return
	}
	h.failures.total.Add(1)
	if parsed, err := subject.Parse(id); err == nil && h.Kinds[parsed.Kind] != nil {
		h.Kinds[parsed.Kind].HandlerFailures.Add(1)
	}
	if refusal.Is(f.Why, refusal.Stopped) {
		h.Stopped.Note(id, f.Why.Reason, h.Clock.Uptime())
	}
	if !h.failures.lines.Allow() {
		h.failures.unlogged.Add(1)
		return
	}
	line := []any{"subject", id, "handler", f.Handler, "reason", f.Why}
	if f.Stack != "" {
		line = append(line, "stack", f.Stack)
	}
	if unlogged := h.failures.unlogged.Swap(0); unlogged > 0 {
		line = append(line, "earlier_failures_not_logged", unlogged)
	}
	h.Log.Error("a handler failed, so nothing that it decided is saved", line...)
}

// failingApp is for tesselv1.Stalled. A host has one app at most.
func (h *Host) failingApp() (count uint64, example string) {
	for _, k := range h.Kinds {
		if k.Trouble != nil && k.Trouble() != "" {
			return 1, h.Self.Name + ": " + k.Trouble()
		}
	}
	return 0, ""
}
