package transport

import (
	"cmp"
	"errors"
	"net"
	"time"
)

// longestLookupPause is also how late a name that has begun to resolve may be noticed.
const longestLookupPause = 2 * time.Second

// lookups paces the dials to an address that does not resolve. Those cost a resolver that others share, and not the peer.
type lookups struct {
	address string
	// pause doubles with each failure, and next is by Mesh.awake.
	pause, next time.Duration
}

// mayLookUp takes a turn to dial a route's address. The caller holds the lock.
func (m *Mesh) mayLookUp(r route) bool {
	l := &m.peers[cmp.Or(r.via, r.to)].lookups
	if l.address != r.address {
		return true
	}
	if m.awake < l.next {
		return false
	}
	l.next = m.awake + l.pause
	return true
}

// noteLookup takes the result of dialling a route's address.
func (m *Mesh) noteLookup(r route, err error) {
	name := cmp.Or(r.via, r.to)
	failure, failed := errors.AsType[*net.DNSError](err)
	m.mu.Lock()
	p := m.peers[name]
	current := p != nil && p.address == r.address && m.ctx.Err() == nil
	if current && failed {
		pause := min(2*max(p.lookups.pause, slowDialGap/2), longestLookupPause)
		p.lookups = lookups{address: r.address, pause: pause, next: max(p.lookups.next, m.awake+slowDialGap)}
	} else if current {
		p.lookups = lookups{}
	}
	m.mu.Unlock()
	if current && failed {
		m.warn("a peer's address does not resolve", "peer", name, "address", r.address, "reason", failure.Error())
	}
}
