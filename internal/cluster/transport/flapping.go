package transport

import "time"

// Each change of link loses the frames in flight, and their senders repeat all that is unanswered. Between two servers
// whose direct way keeps stalling, the repeats of one change would not be through before the next. So that way is
// shunned once it has failed twice: a relayed link stays, and with no relay a stall is waited out for longer.
const (
	// A direct link that is replaced within flapWindow of the last one, or of the end of a shunning, has flapped.
	flapWindow = 10 * time.Second
	// The direct way is then shunned for firstShun, which doubles with each relapse.
	firstShun = 4 * time.Second
	lastShun  = time.Minute
	// shunnedPatience is the silence at which a direct link is better than none. It leaves time to avert SilenceLimit.
	shunnedPatience = 250 * time.Millisecond
)

// flapping remembers how the direct links to one peer have fared. Its times are by Mesh.awake.
type flapping struct {
	// direct says that the latest link was not relayed.
	direct                  bool
	shunUntil, watchedUntil time.Duration
	shun                    time.Duration
}

// linked notes a new link. One that ends a silence or reaches a new process says nothing against the last.
func (f *flapping) linked(now time.Duration, direct, replaces bool) {
	failed := f.direct && replaces
	if f.direct = direct; !failed || f.shuns(now) {
		return
	}
	if now < f.watchedUntil {
		f.shun = min(max(2*f.shun, firstShun), lastShun)
	} else {
		f.shun = 0
	}
	f.shunUntil = now + f.shun
	f.watchedUntil = f.shunUntil + flapWindow
}

func (f *flapping) shuns(now time.Duration) bool { return now < f.shunUntil }

// noteLink comes before a link is installed. The caller holds the lock.
func (m *Mesh) noteLink(h hello) {
	p := m.peerNamed(h.Name)
	p.flapping.linked(m.awake, h.Via == "", p.met && !p.Silent && p.Boot == h.Boot)
}

// shunsDirect reports whether a peer's link is better than a new direct one. The caller holds the lock.
func (m *Mesh) shunsDirect(p *peer) bool {
	switch {
	case p.link == nil || !p.flapping.shuns(m.awake):
		return false
	case p.link.via != "":
		return !p.troubled()
	}
	return p.Silence < shunnedPatience
}
