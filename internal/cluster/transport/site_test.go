package transport_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const ms = time.Millisecond

const (
	numbers transport.Channel = iota // recorded
	gated                            // blocks until the gate opens
)

// site is a set of processes on fake time.
type site struct {
	*fault.MemNetwork
	t       *testing.T
	servers map[string]string
	boots   uint64
}

type node struct {
	*transport.Mesh
	gate chan struct{}

	mu      sync.Mutex
	log     bytes.Buffer
	got     []arrival
	changes []transport.Peer
}

type arrival struct {
	from               string
	number, generation uint64
}

func simulate(t *testing.T, seed uint64, servers []string, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{MemNetwork: fault.NewMemNetwork(seed, ms/10, ms), t: t, servers: map[string]string{}}
		for _, name := range servers {
			s.servers[name] = name + ":7"
		}
		test(s)
	})
}

// linked runs a test on servers that have had time to link.
func linked(t *testing.T, servers []string, test func(*site, []*node)) {
	simulate(t, 1, servers, func(s *site) {
		var nodes []*node
		for _, name := range servers {
			nodes = append(nodes, s.start(name))
		}
		sleep(100 * ms)
		test(s, nodes)
	})
}

func (s *site) start(name string) *node {
	return s.startOn(name, transport.Config{Cluster: "c", Name: name})
}

func (s *site) startOn(machine string, cfg transport.Config) *node {
	n := &node{gate: make(chan struct{})}
	s.boots++
	cfg.Boot, cfg.Log = s.boots, slog.New(slog.NewTextHandler(n, nil))
	if cfg.Env.Net == nil {
		cfg.Env.Net = s.Boot(machine)
	}
	if cfg.Env.Clock == nil {
		cfg.Env.Clock = fault.NewFakeClock()
	}
	if address, isServer := s.servers[machine]; isServer {
		cfg.Listener = listen(s.t, cfg.Env, address)
	}
	n.Mesh = transport.New(cfg)
	n.Handle(numbers, n.record)
	n.Handle(gated, func(string, []byte) { <-n.gate })
	n.HandleStreams(echo)
	n.Watch(n.noteChange)
	n.SetPeers(s.servers)
	n.Start()
	s.t.Cleanup(func() { n.Close() })
	return n
}

func listen(t testing.TB, e env.Env, address string) net.Listener {
	l, err := e.Net.Listen(address)
	require.NoError(t, err)
	return l
}

func echo(_ string, stream io.ReadWriteCloser) {
	defer stream.Close()
	_, _ = io.Copy(stream, stream)
}

func sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (n *node) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.Write(p)
}

func (n *node) logged() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.String()
}

func (n *node) peer(name string) transport.Peer {
	p, _ := n.Peer(name)
	return p
}

func (n *node) send(to string, number uint64) bool {
	return n.Send(to, numbers, binary.BigEndian.AppendUint64(nil, number))
}

func (n *node) record(from string, frame []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.got = append(n.got, arrival{from, binary.BigEndian.Uint64(frame), n.peer(from).Generation})
}

func (n *node) arrivals() []arrival {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.got)
}

func (n *node) noteChange(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.peer(name)
	p.Name, p.Silent = name, n.Silent(name)
	n.changes = append(n.changes, p)
}

// told reports whether a watcher was ever called with a matching state.
func (n *node) told(name string, match func(transport.Peer) bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.changes, func(p transport.Peer) bool { return p.Name == name && match(p) })
}

func silent(p transport.Peer) bool { return p.Silent }

func (s *site) requireDelivery(from *node, name string, to *node) {
	s.t.Helper()
	before := len(to.arrivals())
	require.True(s.t, from.send(name, 1))
	sleep(10 * ms)
	require.Len(s.t, to.arrivals(), before+1)
}
