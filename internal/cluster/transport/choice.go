package transport

import (
	"fmt"
	"net"
)

// agreeOnLink settles whether conn becomes the link to the peer that sent h.
// Both may be dialling at once, so the lower name chooses, and numbers its
// choices so that the other keeps the latest. It chooses only after the other
// consents, which a connection left over in a frozen process's backlog cannot.
//
// If run is not nil the link is installed, and run must be called whatever the error.
func (m *Mesh) agreeOnLink(conn net.Conn, h hello) (run func(), err error) {
	if m.cfg.Name < h.Name {
		if _, err := awaitVerdict(conn); err != nil {
			return nil, err
		}
		choice, run := m.choose(conn, h)
		return run, choice.tell(conn)
	}
	m.mu.RLock()
	consent := m.admit(h)
	m.mu.RUnlock()
	if err := consent.tell(conn); err != nil {
		return nil, err
	}
	choice, err := awaitVerdict(conn)
	if err != nil {
		return nil, err
	}
	return m.follow(conn, h, choice.Serial)
}

// admit refuses a second process under the name of one that is heard, and a worker
// under a server's, which would pass for that server's return. The caller holds the lock.
func (m *Mesh) admit(h hello) verdict {
	if p := m.peers[h.Name]; p != nil && p.met && !p.Silent && p.Boot != h.Boot {
		reason := fmt.Sprintf("%q still hears another process named %q", m.cfg.Name, h.Name)
		if p.troubled() { // most likely a quick restart, which is no cause for alarm
			return verdict{Decline: reason}
		}
		return verdict{Refusal: reason}
	}
	if p := m.peers[h.Name]; p != nil && p.address != "" && h.Worker {
		return verdict{Refusal: fmt.Sprintf("%q is the name of a server of the site; give this worker another, or remove that server first", h.Name)}
	}
	return verdict{}
}

func (m *Mesh) choose(conn net.Conn, h hello) (verdict, func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if v := m.admit(h); v.err() != nil {
		return v, nil
	}
	if p := m.peers[h.Name]; p != nil && p.link != nil {
		recovering := p.link.received.Load() && !p.link.peerDeaf()
		shorter := p.link.via != "" && h.Via == ""
		if !shorter && (!p.troubled() || recovering) || h.Via == "" && m.shunsDirect(p) {
			return verdict{Decline: "the present link works"}, nil
		}
	}
	m.serial++
	m.noteLink(h)
	return verdict{Serial: m.serial}, m.install(conn, h, m.serial)
}

func (m *Mesh) follow(conn net.Conn, h hello, serial uint64) (func(), error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.admit(h).err(); err != nil {
		return nil, err
	}
	if p := m.peers[h.Name]; p != nil && p.Boot == h.Boot && p.serial > serial {
		return nil, fmt.Errorf("%w: a later link was chosen", errDeclined)
	}
	m.noteLink(h)
	return m.install(conn, h, serial), nil
}
