package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// link is one connection to a peer, after the handshake.
type link struct {
	peer    string
	boot    uint64
	rank    Rank
	worker  bool
	version uint32
	slack   slack
	via     string // the server that relays it, if any
	conn    net.Conn
	ctx     context.Context // ends with the link
	end     context.CancelFunc
	out     outbox
	// sent and heard belong to its tally.
	sent, heard *atomic.Uint64
	// stamped says that its heartbeats carry uptimes. began is this process's at its hello.
	stamped bool
	began   time.Duration
	// echoed is the latest ping that has come back.
	echoed atomic.Uint64

	// What the reader tells the detector.
	received *atomic.Bool // bytes arrived since the last tick
	waiting  atomic.Bool  // the reader wants bytes, so it is not in a handler
	partway  atomic.Bool  // only part of a frame has come
	deafWord atomic.Int64 // how much longer the peer's word holds that it does not hear us

	// peerBrisk says that the peer has promised a frame at every tick.
	peerBrisk      atomic.Bool
	peerOverloaded atomic.Bool
	// peerBackedUp says that the peer waits for the rest of our frames.
	peerBackedUp atomic.Bool
	// backedUpBeyond is how much longer the last SayBackedUp holds.
	backedUpBeyond atomic.Int64
	// sentNow counts the calls of SendNow since the last tick.
	sentNow atomic.Int64

	// Guarded by Mesh.mu.
	pulse    pulse
	born     time.Duration // by Mesh.awake
	unheard  time.Duration
	idle     time.Duration
	stampAt  time.Duration // by the uptime
	lastBeat kind
	lastBits Channel
	// trickling is how long the reader has been found waiting for the rest of a frame, at every tick.
	trickling time.Duration
}

// Read reads the connection, and leaves a trace for the detector.
func (l *link) Read(p []byte) (int, error) {
	l.waiting.Store(true)
	n, err := l.conn.Read(p)
	l.waiting.Store(false)
	if n > 0 {
		l.received.Store(true)
	}
	return n, err
}

// tap goes under TLS, which gives up no byte until it has a whole record. On a slow link that would pass for silence.
func tap(conn net.Conn) net.Conn { return env.HeardConn{Conn: conn, Heard: new(atomic.Bool)} }

// lowestTap returns the flag that conn's bytes set first, or a new one if it has no tap. A relayed connection has two.
func lowestTap(conn net.Conn) *atomic.Bool {
	heard := new(atomic.Bool)
	for secured, ok := conn.(*pki.Conn); ok; {
		under := secured.NetConn().(env.HeardConn)
		heard = under.Heard
		secured, ok = under.Conn.(*pki.Conn)
	}
	return heard
}

// install makes conn the link to the peer that sent h. The caller holds the
// lock, and must then call run.
func (m *Mesh) install(conn net.Conn, h hello, serial uint64) (run func()) {
	p := m.peerNamed(h.Name)
	m.dropLink(p)
	l := &link{peer: h.Name, boot: h.Boot, via: h.Via, conn: conn, rank: h.rank, worker: h.Worker, version: h.agreed, slack: h.Slack, born: m.awake, lastBeat: kindHearing}
	l.ctx, l.end = context.WithCancel(m.ctx)
	l.received = lowestTap(conn)
	m.beginTally(l, h)
	l.out.ready = syncx.NewBell()
	l.out.setStatus(m.status) // it may have changed during the handshake
	if !p.met && p.address != "" {
		p.suspicion.inherit(h.Noise)
	}
	if !p.met || p.Boot != h.Boot {
		p.Boot, p.Status = h.Boot, h.Status
	}
	earlier, drained := p.drained, make(chan struct{})
	p.link, p.serial, p.drained, p.met = l, serial, drained, true
	p.Version, p.slack = h.agreed, h.Slack
	p.Rank, p.Silent, p.Refuses, p.OtherVersion, p.Silence = h.rank, false, false, false, 0
	m.raiseGeneration(p)
	m.news.Ring()
	return func() {
		defer close(drained)
		m.runLink(l, earlier)
	}
}

// dropLink ends a peer's link, if it has one. The caller holds the lock.
func (m *Mesh) dropLink(p *peer) {
	if p.link != nil {
		m.noteEnd(p)
		p.link.end()
		p.link = nil
		m.raiseGeneration(p)
		m.news.Ring()
	}
}

// runLink carries frames until the link ends. It delivers none before the
// earlier link's reader has finished, so a peer's frames never overlap.
func (m *Mesh) runLink(l *link, earlier <-chan struct{}) {
	m.log.Info("linked to a peer", "peer", l.peer, "via", l.via)
	context.AfterFunc(l.ctx, func() { l.conn.Close() })
	m.goroutines.Go(func() {
		l.out.drain(l.ctx, l.conn)
		m.linkBroke(l)
	})
	if earlier != nil {
		<-earlier
	}
	if err := m.receive(l); errors.Is(err, errProtocol) {
		m.warn("dropped the link to a peer", "peer", l.peer, "reason", err)
	}
	m.linkBroke(l)
}

// linkBroke redials at once, since a refusal proves that the peer is dead. A
// link that broke in its first tick waits, so that this cannot spin.
func (m *Mesh) linkBroke(l *link) {
	m.update(l, func(p *peer) {
		m.dropLink(p)
		if m.awake > l.born {
			m.redial(p)
		}
	})
}

// Arriving reports whether part of a frame has come from a peer, and not yet the rest.
func (m *Mesh) Arriving(from string) bool {
	l := m.linkTo(from)
	return l != nil && l.partway.Load()
}

func (m *Mesh) receive(l *link) error {
	frames := frameReader{from: bufio.NewReaderSize(l, bufferSize), limit: MaxFrame, partway: &l.partway}
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if err := l.ctx.Err(); err != nil {
			return err
		}
		if err := m.deliver(l, f); err != nil {
			return err
		}
	}
}

func (l *link) noteBeat(bits Channel) {
	l.peerBrisk.Store(bits&briskBeat != 0)
	l.peerOverloaded.Store(bits&overloadedBeat != 0)
	l.peerBackedUp.Store(bits&backedUpBeat != 0)
}

func (m *Mesh) deliver(l *link, f frame) error {
	switch f.kind {
	case kindData:
		l.heard.Add(1)
		if l.rank != Server && l.rank > m.cfg.OpenTo[f.channel] {
			m.warn("dropped a frame that the peer's credential may not send", "peer", l.peer, "channel", f.channel)
		} else if handle := m.handlers[f.channel]; handle != nil {
			handle(l.peer, f.body)
		} else {
			m.warn("dropped a frame for a channel with no handler", "peer", l.peer, "channel", f.channel)
		}
	case kindHearing:
		l.deafWord.Store(0)
		l.noteBeat(f.channel)
		m.noteStamp(l, f.body)
	case kindDeaf:
		l.deafWord.Store(int64(l.slack.beats(deafWordLasts)))
		l.noteBeat(f.channel)
		m.noteStamp(l, f.body)
	case kindStatus:
		m.update(l, func(p *peer) {
			if !bytes.Equal(p.Status, f.body) {
				p.Status = f.body
				m.noteChange(p)
			}
		})
		m.news.Ring()
	case kindPing:
		l.out.push(frame{kind: kindEcho, body: f.body})
	case kindEcho:
		l.noteEcho(f.body)
	case kindLoss:
		m.update(l, m.raiseGeneration)
		m.news.Ring()
	default:
		return fmt.Errorf("%w: unknown kind of frame %d", errProtocol, f.kind)
	}
	return nil
}
