package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
)

// Peer is what this process knows of another at one moment.
type Peer struct {
	Name string
	// Boot is zero for a server that has never been heard.
	Boot uint64
	// Status is shared, and must not be changed.
	Status []byte
	Rank   Rank
	Silent bool
	// Version is the one that its latest link speaks.
	Version uint32
	// Refuses says that its address has refused a connection since its last link, so its process has ended.
	Refuses bool
	// OtherVersion says that it has answered since its last link, but with a version that this process cannot speak.
	OtherVersion bool
	// Suspect says that a peer which is not yet silent has gone unheard for far longer than is usual on its busy link.
	Suspect bool
	// Silence is how long the peer has gone unheard. It can be under
	// SilenceLimit for a silent peer whose process is known to be dead.
	Silence time.Duration
	// Generation rises, on both ends, whenever frames either way may have been
	// lost. The two ends' numbers are unrelated.
	Generation uint64
}

// peer is guarded by Mesh.mu.
type peer struct {
	Peer
	address string // empty unless SetPeers names it
	met     bool   // it has had a link
	link    *link
	serial  uint64          // of the latest link to this Boot
	drained <-chan struct{} // closed once no earlier link is in a handler

	lastDial time.Duration // by Mesh.awake
	dials    int
	pace     pace
	lookups  lookups
	flapping flapping
	line     line
	slack    slack // of its latest link

	suspicion suspicion
	wasSilent bool // at the last tick
	wasBrisk  bool // its latest link was, at the last tick
}

// troubled reports whether a new link would be better than what there is.
func (p *peer) troubled() bool { return p.link == nil || p.Silence >= p.slack.stretch(troubleAfter) }

// SetPeers names the servers to keep links to, with their addresses. This
// process's own name is ignored. Any other process is a peer while it is heard.
func (m *Mesh) SetPeers(addresses map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range addresses {
		if name != m.cfg.Name {
			m.peerNamed(name)
		}
	}
	for name, p := range m.peers {
		if p.address = addresses[name]; p.address != "" && p.link != nil && p.link.worker {
			m.dropLink(p)
		}
	}
}

// Peer describes a server named in SetPeers, or another process that is heard.
func (m *Mesh) Peer(name string) (Peer, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[name]; p != nil {
		return p.Peer, true
	}
	return Peer{}, false
}

// Version returns the one that the link to a peer speaks, or 0 if there is no link.
func (m *Mesh) Version(name string) uint32 {
	if l := m.linkTo(name); l != nil {
		return l.version
	}
	return 0
}

// RefuseServersBefore ends the links to servers that lack a version, and makes no more.
func (m *Mesh) RefuseServersBefore(oldest uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.oldestServer = max(m.oldestServer, min(oldest, version.Peers.Newest)) // No link speaks more than this end does.
	for _, p := range m.peers {
		if p.link != nil && !p.link.worker && p.link.version < m.oldestServer {
			m.dropLink(p)
		}
	}
}

// Peers describes every peer, in order of name.
func (m *Mesh) Peers() []Peer {
	m.mu.RLock()
	defer m.mu.RUnlock()
	peers := make([]Peer, 0, len(m.peers))
	for _, p := range m.peers {
		peers = append(peers, p.Peer)
	}
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) })
	return peers
}

// Silent reports whether a process is silent. One that was never heard is
// silent once this mesh has run for SilenceLimit. This process never is.
func (m *Mesh) Silent(name string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[name]; p != nil {
		return p.Silent
	}
	return name != m.cfg.Name && m.awake >= SilenceLimit
}

// Suspect reports whether a process is a suspect, or silent.
func (m *Mesh) Suspect(name string) bool {
	p, _ := m.Peer(name)
	return p.Suspect || m.Silent(name)
}

// BackedUp reports whether frames to or from a peer are on their way, and wait for a slow link. That is not silence.
func (m *Mesh) BackedUp(name string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	p := m.peers[name]
	return p != nil && p.link != nil && p.link.backedUp()
}

// SayBackedUp has a peer, if there is one of that name, take its link for backed up for a moment. What it waits for is on a slow link further on.
func (m *Mesh) SayBackedUp(name string) {
	if l := m.linkTo(name); l != nil {
		l.backedUpBeyond.Store(int64(backedUpAfter))
	}
}

// linkTo returns the current link to a peer, or nil.
func (m *Mesh) linkTo(name string) *link {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[name]; p != nil {
		return p.link
	}
	return nil
}

// update changes a link's peer under the lock, unless the link was replaced.
func (m *Mesh) update(l *link, change func(*peer)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[l.peer]; p != nil && p.link == l {
		change(p)
	}
}

// peerNamed finds or adds a peer. The caller holds the lock.
func (m *Mesh) peerNamed(name string) *peer {
	p := m.peers[name]
	if p == nil {
		p = &peer{Peer: Peer{Name: name, Silence: m.awake, Silent: m.awake >= SilenceLimit}, lastDial: -slowDialGap, pace: newPace(), suspicion: newSuspicion()}
		m.peers[name] = p
	}
	return p
}

// raiseGeneration counts across all peers, so that a peer's number still rises
// after it was forgotten. The caller holds the lock.
func (m *Mesh) raiseGeneration(p *peer) {
	m.generation++
	p.Generation = m.generation
	m.noteChange(p)
}
