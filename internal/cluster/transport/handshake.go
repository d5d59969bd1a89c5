package transport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
)

const (
	// handshakeForm is 1 in the first release, whose hello has no range of versions. Later ones differ only in that range.
	handshakeForm    = 2
	handshakeTimeout = 2 * time.Second
	maxHandshake     = 2 * MaxStatus
)

var (
	// errProtocol and errRefused are what an operator must hear about.
	errProtocol = errors.New("protocol error")
	errRefused  = errors.New("refused")
	// errDeclined is routine: the connection is not needed, or not yet.
	errDeclined = errors.New("declined")
	// errNoHello says that whatever took a connection did not answer as a peer of any version would.
	errNoHello = errors.New("no hello")
	errVersion = errors.New("the versions differ")
)

// purpose is what a connection is for.
type purpose string

const (
	forLink   purpose = "link"
	forStream purpose = "stream"
	forRelay  purpose = "relay"
)

// hello opens every connection: the dialler sends one, and gets one back.
type hello struct {
	Cluster  string        `json:"cluster"`
	Name     string        `json:"name"`
	Boot     uint64        `json:"boot"`
	Versions version.Range `json:"versions"`
	Purpose  purpose       `json:"purpose,omitempty"`
	Status   []byte        `json:"status,omitempty"`
	Target   string        `json:"target,omitempty"` // whom a relay is to reach
	Via      string        `json:"via,omitempty"`    // the relay that this came through
	Worker   bool          `json:"worker,omitempty"`
	Slack    slack         `json:"slack,omitempty"`
	counts
	// Noise is the longest recent gap on the sender's links.
	Noise time.Duration `json:"noise,omitempty"`
	// rank comes from the credential, never from the wire.
	rank Rank
	// agreed is the newest version that both ends speak.
	agreed uint32
	// came is this process's uptime when it read the hello.
	came time.Duration
}

// verdict follows the hellos. One that has neither a refusal nor a decline is a yes.
type verdict struct {
	Refusal string `json:"refusal,omitempty"`
	Decline string `json:"decline,omitempty"`
	Serial  uint64 `json:"serial,omitempty"`
}

func (v verdict) err() error {
	switch {
	case v.Refusal != "":
		return fmt.Errorf("%w: %s", errRefused, v.Refusal)
	case v.Decline != "":
		return fmt.Errorf("%w: %s", errDeclined, v.Decline)
	}
	return nil
}

// tell sends the verdict, and returns an error unless it was a yes that went out.
func (v verdict) tell(conn net.Conn) error {
	sendErr := writeMessage(conn, v)
	if err := v.err(); err != nil {
		return err
	}
	return sendErr
}

func awaitVerdict(conn net.Conn) (verdict, error) {
	var v verdict
	if err := readMessage(conn, &v); err != nil {
		return v, err
	}
	return v, v.err()
}

func writeMessage(conn net.Conn, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	f := frame{kind: kindHandshake, channel: handshakeForm, body: body}
	_, err = conn.Write(append(f.appendHeader(nil), body...))
	return err
}

func readMessage(conn net.Conn, message any) error {
	f, err := (&frameReader{from: conn, limit: maxHandshake}).next()
	switch {
	case err != nil:
		return err
	case f.kind != kindHandshake:
		return fmt.Errorf("%w: the other end is not a Tessel peer", errProtocol)
	case f.channel != handshakeForm:
		return otherVersion("the other end", version.Range{Oldest: uint32(f.channel), Newest: uint32(f.channel)})
	}
	if err := json.Unmarshal(f.body, message); err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	return nil
}

func otherVersion(who string, theirs version.Range) error {
	return fmt.Errorf("%w: %w: %s speaks %v, and this process %v; the changelog has the steps of an upgrade", errProtocol, errVersion, who, theirs, version.Peers)
}

// introduce adds this process's identity to h.
func (m *Mesh) introduce(h hello, to string) hello {
	h.Cluster, h.Name, h.Boot, h.Versions = m.cfg.Cluster, m.cfg.Name, m.cfg.Boot, version.Peers
	h.Worker = m.cfg.Worker
	if h.Purpose == forLink {
		now := m.cfg.Env.Clock.Uptime()
		m.mu.RLock()
		defer m.mu.RUnlock()
		h.Status, h.counts, h.Noise = m.status, m.countsFor(to, now), m.siteNoise()
	}
	return h
}

func (m *Mesh) checkHello(conn net.Conn, h *hello) error {
	agreed, ok := version.Peers.Agree(h.Versions)
	switch h.agreed = agreed; {
	case !ok:
		return otherVersion(strconv.Quote(h.Name), h.Versions)
	case h.Cluster != m.cfg.Cluster:
		if unproved := m.checkProof(conn, h); unproved == nil && h.rank == Server && m.cfg.OtherCluster != nil {
			m.cfg.OtherCluster(h.Cluster, h.Status)
		}
		return fmt.Errorf("%w: %q belongs to cluster %q, and this process to cluster %q", errRefused, h.Name, h.Cluster, m.cfg.Cluster)
	case !h.Worker && agreed < m.oldestServerVersion():
		return fmt.Errorf("%w: %w: the server %q speaks %v, and its site has finished the upgrade to version %d", errProtocol, errVersion, h.Name, h.Versions, m.oldestServerVersion())
	case h.Name == m.cfg.Name:
		return fmt.Errorf("%w: the other end is also named %q", errRefused, h.Name)
	case h.Name == "":
		return fmt.Errorf("%w: the other end has no name", errRefused)
	}
	if err := m.checkProof(conn, h); err != nil {
		return err
	}
	if !h.Worker && agreed < version.Current && m.cfg.CheckOlder != nil {
		if err := m.cfg.CheckOlder(h.Status); err != nil {
			return fmt.Errorf("%w: %w: the server %q: %w", errProtocol, errVersion, h.Name, err)
		}
	}
	return m.checkTally(h)
}

func (m *Mesh) oldestServerVersion() uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.oldestServer
}

// greet is the dialler's half of the exchange of hellos.
func (m *Mesh) greet(conn net.Conn, want string, request hello) (h hello, err error) {
	defer func() {
		if errors.Is(err, errVersion) {
			m.noteOtherVersion(want)
		}
	}()
	if err := writeMessage(conn, m.introduce(request, want)); err != nil {
		return h, err
	}
	if err := readMessage(conn, &h); errors.Is(err, errVersion) {
		return h, err
	} else if err != nil {
		return h, fmt.Errorf("%w: %w", errNoHello, err)
	}
	if err := m.checkHello(conn, &h); err != nil {
		return h, err
	}
	if h.Slack = min(h.Slack, request.Slack); h.Name != want {
		return h, fmt.Errorf("%w: the address of %q is answered by %q", errRefused, want, h.Name)
	}
	return h, nil
}

func (m *Mesh) noteOtherVersion(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[name]; p != nil && p.link == nil {
		p.OtherVersion = true
	}
}

// welcome is the listener's half. It answers even a hello that it refuses, so
// that both ends can log why.
func (m *Mesh) welcome(conn net.Conn) (hello, error) {
	var h hello
	readErr := readMessage(conn, &h)
	if readErr != nil && !errors.Is(readErr, errProtocol) {
		return h, readErr
	}
	h.Slack = min(h.Slack, mostSlack)
	writeErr := writeMessage(conn, m.introduce(hello{Purpose: h.Purpose, Via: h.Via, Slack: h.Slack}, h.Name))
	if readErr != nil {
		return h, readErr
	}
	if err := m.checkHello(conn, &h); err != nil {
		return h, err
	}
	return h, writeErr
}

// negotiate runs a handshake, and closes conn if it fails or outlasts ctx.
func negotiate(ctx context.Context, conn net.Conn, handshake func() error) error {
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	err := handshake()
	if !keep() {
		return errors.Join(ctx.Err(), err)
	}
	if err != nil {
		conn.Close()
	}
	return err
}

// report logs a failed handshake if an operator can do something about it.
func (m *Mesh) report(err error) {
	if errors.Is(err, errRefused) || errors.Is(err, errProtocol) {
		m.warn("cannot link to a peer", "reason", err)
	}
}
