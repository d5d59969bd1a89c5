package transport

import (
	"encoding/binary"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A server that has restarted remembers nothing of this process, so it cannot show it a rollback. But no link outlasts one,
// and each was checked as it began. So such a server is met without doubt only while a link to another is alive.

const (
	// linkProof is long enough for a link that is dead to be dropped.
	linkProof = 2 * SilenceLimit
	// echoPoll is how often a handshake looks for an echo.
	echoPoll = time.Millisecond
)

// checkVouched calls Config.Unvouched if a server that does not know this process is all that it has to go by. It may wait.
func (m *Mesh) checkVouched(h *hello) {
	stranger := h.Purpose == forLink && h.rank == Server && !h.Worker && h.HeardOf != m.cfg.Boot
	if stranger && m.cfg.Unvouched != nil && !m.keepsLink(func(p *peer) bool { return p.Name != h.Name && !p.troubled() }) {
		m.cfg.Unvouched()
	}
}

// keepsLink reports whether one of the links to some servers is alive: it gives an echo, or lasts. One of version 6 is taken on trust.
func (m *Mesh) keepsLink(counts func(*peer) bool) bool {
	ping, asked := m.pings.Add(1), map[*link]time.Duration{}
	for {
		links, now := m.serverLinks(counts)
		for _, l := range links {
			at, wasAsked := asked[l]
			if !l.stamped || wasAsked && (l.echoed.Load() >= ping || now-at >= linkProof) {
				return true
			}
			if !wasAsked {
				asked[l] = now
				l.out.push(frame{kind: kindPing, body: binary.AppendUvarint(nil, ping)})
			}
		}
		if len(links) == 0 || !syncx.Sleep(m.ctx, echoPoll) {
			return len(links) > 0
		}
	}
}

func (m *Mesh) serverLinks(counts func(*peer) bool) (links []*link, awake time.Duration) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for name := range m.tallies {
		if p := m.peers[name]; p != nil && p.link != nil && counts(p) {
			links = append(links, p.link)
		}
	}
	return links, m.awake
}

func (l *link) noteEcho(body []byte) {
	if ping, n := binary.Uvarint(body); n > 0 && ping > l.echoed.Load() {
		l.echoed.Store(ping)
	}
}
