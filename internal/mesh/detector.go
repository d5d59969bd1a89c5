package mesh

import "time"

const (
	tick         = 10 * time.Millisecond
	heartbeatGap = 50 * time.Millisecond
	// troubleAfter is the silence at which a link is doubted and another is sought.
	troubleAfter = 100 * time.Millisecond
	// deafWordLasts is how long a peer's word that it is deaf holds. The word that it hears again may wait behind a large frame.
	deafWordLasts = 2 * heartbeatGap
	// longestTick is the most silence that one tick may count. A tick later than
	// this means that the process was frozen or starved, and could not have heard.
	longestTick = 2 * tick
)

// detect counts silence, and drives heartbeats and redials, until Close.
func (m *Mesh) detect() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	last := m.cfg.Env.Clock.Uptime()
	for {
		now := m.cfg.Env.Clock.Uptime()
		m.advance(now - last)
		last = now
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (m *Mesh) advance(elapsed time.Duration) {
	counted := min(elapsed, longestTick)
	for _, p := range m.advancePeers(elapsed, counted) {
		if p.met {
			m.log.Warn("a peer fell silent", "peer", p.Name)
		} else {
			m.log.Warn("a peer has not been heard yet", "peer", p.Name, "address", p.address)
		}
	}
}

// advancePeers returns copies of the peers that it has marked as silent.
func (m *Mesh) advancePeers(elapsed, counted time.Duration) (fallen []peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.awake += counted
	for _, p := range m.peers {
		p.listen(counted)
		if !p.Silent && p.Silence >= SilenceLimit {
			m.markSilent(p)
			fallen = append(fallen, *p)
		}
		if p.link != nil {
			p.link.keepAlive(elapsed)
		}
		if p.forgettable() {
			delete(m.peers, p.Name)
			m.noteChange(p)
		} else if m.dialDue(p) {
			m.redial(p)
		}
	}
	if len(m.changed) > 0 {
		m.news.Ring()
	}
	return fallen
}

// forgettable keeps a peer while one of its frames is in a handler, so that the
// frames of its next link cannot overlap that one.
func (p *peer) forgettable() bool {
	if !p.Silent || p.address != "" {
		return false
	}
	select {
	case <-p.drained:
		return true
	default:
		return !p.met
	}
}

// markSilent also drops the link, which may be a black hole. The caller holds the lock.
func (m *Mesh) markSilent(p *peer) {
	p.Silent = true
	m.dropLink(p)
	m.noteChange(p)
	m.news.Ring()
}

// listen accounts for one tick. Bytes from a peer that does not hear us do not
// end its silence, and time that our reader spends in a handler does not add to it.
func (p *peer) listen(span time.Duration) {
	l := p.link
	if l == nil {
		p.Silence += span
		return
	}
	if !l.waiting.Load() {
		span = 0
	}
	l.unheard += span
	p.Silence += span
	l.deafWord.Add(-int64(span))
	if l.received.Swap(false) {
		l.unheard = 0
		if !l.peerDeaf() {
			p.Silence = 0
		}
	}
}

// peerDeaf reports whether the peer has lately said that it does not hear us.
func (l *link) peerDeaf() bool { return l.deafWord.Load() > 0 }

// keepAlive sends a heartbeat if the link is idle, or has news of our hearing. It repeats that we are deaf even on a busy link.
func (l *link) keepAlive(elapsed time.Duration) {
	beat := kindHearing
	if l.unheard >= troubleAfter {
		beat = kindDeaf
	}
	l.idle += elapsed
	if l.out.wrote.Swap(false) && beat == kindHearing {
		l.idle = elapsed
	}
	// Half a tick of slack keeps a slightly early tick from skipping its turn.
	if beat != l.lastBeat || l.idle >= heartbeatGap-tick/2 {
		l.lastBeat, l.idle = beat, 0
		l.out.heartbeat(beat)
	}
}
