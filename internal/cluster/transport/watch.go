package transport

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	warningGap  = 10 * time.Second
	maxWarnings = 64 // in one warningGap
)

// noteChange lists a peer for the watchers. The caller holds the lock.
func (m *Mesh) noteChange(p *peer) {
	if !slices.Contains(m.changed, p.Name) {
		m.changed = append(m.changed, p.Name)
	}
}

func (m *Mesh) tellWatchers() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-m.news:
		}
		m.mu.Lock()
		names := m.changed
		m.changed = nil
		m.mu.Unlock()
		for _, name := range names {
			for _, watch := range m.watchers {
				watch(name)
			}
		}
	}
}

// warnings remembers what was logged lately, since a refused peer keeps dialling.
type warnings struct {
	mu    sync.Mutex
	since time.Duration
	seen  []string
}

// warn logs a warning, unless it repeats a recent one.
func (m *Mesh) warn(message string, args ...any) {
	if m.warnings.fresh(fmt.Sprint(message, args), m.cfg.Env.Clock.Uptime()) {
		m.log.Warn(message, args...)
	}
}

func (w *warnings) fresh(text string, now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now-w.since >= warningGap {
		w.since, w.seen = now, nil
	}
	if len(w.seen) == maxWarnings || slices.Contains(w.seen, text) {
		return false
	}
	w.seen = append(w.seen, text)
	return true
}
