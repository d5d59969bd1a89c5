package transport

import "time"

// A worker or guest may be behind a slow line. While that is full, its links stall for longer than SilenceLimit, and the
// redials and repeated frames keep it full. So each link that stalls soon after the last is replaced by one with more slack.
const (
	mostSlack slack = 5
	// youngFor, when stretched, is the age under which a link's stall counts against its line.
	youngFor = 2 * time.Second
	// calmFor is how long a line must hold nothing up before its links are prompt again.
	calmFor = 20 * time.Second
)

// slack is how many times a link's patience is doubled. Its dialler asks for it, and it holds if the other end agrees.
type slack uint8

func (s slack) stretch(d time.Duration) time.Duration { return d << s }

// beats stretches the times of heartbeats. They grow by less, so that most of the patience is for the line.
func (s slack) beats(d time.Duration) time.Duration { return max(d, s.stretch(d)/2) }

// line remembers how a worker's links to one server have fared.
type line struct {
	stalls slack
	// calm is how long the present link has held nothing up.
	calm time.Duration
}

// wanted gives no slack for one stall, which any fault can cause.
func (n line) wanted() slack { return max(n.stalls, 1) - 1 }

// noteEnd comes before a peer's link is dropped. The caller holds the lock.
func (m *Mesh) noteEnd(p *peer) {
	young := m.awake-p.link.born < p.slack.stretch(youngFor)
	if m.cfg.Listener == nil && p.troubled() && (young || p.link.backedUp()) {
		p.line = line{stalls: min(p.line.stalls, mostSlack) + 1}
	}
}

// watchLine ends a link whose slack is no longer needed, so that a failure is again noticed at once. The caller holds the lock.
func (m *Mesh) watchLine(p *peer, span time.Duration) {
	if p.line.stalls == 0 || p.link == nil {
		return
	}
	if p.line.calm += span; p.link.backedUp() || p.link.unheard >= p.slack.beats(heartbeatGap)+troubleAfter {
		p.line.calm = 0
	}
	if p.line.calm >= calmFor {
		if p.line = (line{}); p.slack > 0 {
			m.dropLink(p)
		}
	}
}
