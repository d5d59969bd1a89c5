// Package transport keeps the links between the processes of one site, and tells
// which of them have fallen silent.
//
// Each pair of processes shares one connection. Frames on it arrive in order
// and without gaps until Peer.Generation rises; the mesh never resends. A pair
// that is cut apart tunnels its connection through a server that hears both.
package transport

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// MaxFrame is the largest frame that Send takes, in bytes. It has room for the image of a subject at all its limits.
	MaxFrame = 48 << 20
	// MaxQueued is how many bytes may wait to be written to one peer.
	MaxQueued = 128 << 20
	// MaxStatus is the largest status that SetStatus takes, in bytes.
	MaxStatus = 1 << 20
	// SilenceLimit is how long a peer may go unheard before it is silent.
	SilenceLimit = 350 * time.Millisecond
)

// Channel tells which handler a frame is for.
type Channel uint8

// Config describes this process to its peers.
type Config struct {
	// Cluster must be the same on both ends of a link.
	Cluster string
	// OtherCluster, if set, is told the cluster and status of each server that is refused for its cluster. It must not block.
	OtherCluster func(cluster string, status []byte)
	// CheckOlder, if set, may refuse a server of an earlier version for its status.
	CheckOlder func(status []byte) error
	// WentBack, if set, is given ErrWentBack once. It must not block.
	WentBack func(error)
	// Unvouched, if set, comes before a link for which nothing rules out that this process has gone back. The link waits for it.
	Unvouched func()
	// Backlogged, if set, says that many callers wait for this process. It must not block.
	Backlogged func() bool
	// Survivor, if set, says that this server alone holds some shard, so that a clock is too little reason to restart it. It must not block.
	Survivor func() bool
	// Name is unique among the live processes of the site.
	Name string
	// Boot is the random id of this lifetime of the process.
	Boot uint64
	// Worker keeps this process from linking under the name of a server.
	Worker bool
	// Listener is nil on a worker. The mesh closes it.
	Listener net.Listener
	// MaxInbound lowers the limit of accepted connections, unless it is zero.
	MaxInbound int
	Env        env.Env
	// With Keys, every connection is TLS, and each peer proves its name in Site.
	Keys *pki.Keys
	Site string
	// OpenTo gives the lowest rank that may send on a channel. The rest, and streams, are for a Server alone.
	OpenTo map[Channel]Rank
	// Log may be nil.
	Log *slog.Logger
}

// Mesh is one process's end of all its links. It is safe for concurrent use.
type Mesh struct {
	cfg      Config
	log      *slog.Logger
	door     *pki.Door
	handlers [256]func(from string, frame []byte)
	onStream func(from string, stream io.ReadWriteCloser)
	watchers []func(peer string)

	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	news       syncx.Bell // wakes the goroutine that calls the watchers
	warnings   warnings
	wentBack   atomic.Bool
	pings      atomic.Uint64
	dueBeats   []dueBeat // only for the goroutine that detects

	mu           sync.RWMutex
	peers        map[string]*peer
	tallies      map[string]*tally
	status       []byte
	changed      []string      // peers that the watchers have yet to hear about
	awake        time.Duration // time since Start, less what was spent frozen
	load         streak        // of a worker
	smoothness   smoothness    // by awake
	overload     overload
	generation   uint64 // the last one given to any peer
	serial       uint64 // the last one given to any link
	oldestServer uint32 // as in RefuseServersBefore
}

// New returns a mesh that does nothing until Start.
func New(cfg Config) *Mesh {
	m := &Mesh{cfg: cfg, log: cfg.Log, door: cfg.Keys.NewDoor(), news: syncx.NewBell(), peers: map[string]*peer{}, tallies: map[string]*tally{}}
	if m.log == nil {
		m.log = slog.New(slog.DiscardHandler)
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m
}

// Handle sets the receiver of a channel's frames, before Start. It is called
// for one frame of a peer at a time, in order, and owns the frame. While it
// blocks, all of that peer's channels wait.
func (m *Mesh) Handle(ch Channel, f func(from string, frame []byte)) { m.handlers[ch] = f }

// HandleStreams sets the receiver of the streams that peers Dial, before
// Start. Each call has its own goroutine, and must close the stream.
func (m *Mesh) HandleStreams(f func(from string, stream io.ReadWriteCloser)) { m.onStream = f }

// Watch adds a function, before Start, to be called after a peer's Boot,
// Status, Suspect, Silent or Generation changed, or it was forgotten. Calls come from
// one goroutine that holds no lock; changes close together may share a call.
func (m *Mesh) Watch(f func(peer string)) { m.watchers = append(m.watchers, f) }

// Start begins to accept, dial and watch peers.
func (m *Mesh) Start() {
	m.goroutines.Go(m.detect)
	m.goroutines.Go(m.tellWatchers)
	if m.cfg.Listener != nil {
		m.goroutines.Go(m.accept)
	}
}

// Close ends all links and streams, and drops queued frames. It waits for
// handlers and watchers to return, so they must not call it.
func (m *Mesh) Close() error {
	m.mu.Lock()
	first := m.ctx.Err() == nil
	m.stop()
	m.mu.Unlock()
	var err error
	if first && m.cfg.Listener != nil {
		err = m.cfg.Listener.Close()
	}
	m.goroutines.Wait()
	return err
}

// Send queues a frame and takes ownership of it; the frame is only read. It
// never blocks. It reports false if the frame was dropped, because there is no
// link to the peer, the queue is full or the frame is over MaxFrame.
func (m *Mesh) Send(to string, ch Channel, frame []byte) bool {
	return m.send(m.linkForFrame(to), dataFrame(ch, frame), false)
}

// Offer is Send for a caller that will try again. It declines the frame before
// the queue is full. That is no loss, so Peer.Generation stays as it is.
func (m *Mesh) Offer(to string, ch Channel, frame []byte) bool {
	return m.send(m.linkForFrame(to), dataFrame(ch, frame), true)
}

// linkForFrame counts a frame, before the peer can have it.
func (m *Mesh) linkForFrame(to string) *link {
	l := m.linkTo(to)
	if l != nil {
		l.sent.Add(1)
	}
	return l
}

func (m *Mesh) send(l *link, f frame, offered bool) bool {
	if l == nil {
		return false
	}
	if len(f.body) > MaxFrame {
		m.warn("dropped a frame over the size limit", "peer", l.peer, "limit", MaxFrame)
		return false
	}
	if offered {
		return l.out.offer(f.channel, f.body)
	}
	if l.out.push(f) {
		return true
	}
	// Watchers learn of this at the next tick, so one that resends cannot spin.
	m.update(l, m.raiseGeneration)
	m.warn("dropped frames because the queue to a peer is full", "peer", l.peer, "limit", MaxQueued)
	return false
}

// SendNow is Send for a caller that gathers its own batches, and uses the frame again afterwards. On an idle link it
// writes a small frame itself, which spares a goroutine's waking. A steady run of these makes the link brisk.
func (m *Mesh) SendNow(to string, ch Channel, frame []byte) bool {
	l := m.linkForFrame(to)
	if l != nil {
		l.sentNow.Add(1)
	}
	return l != nil && l.out.writeNow(dataFrame(ch, frame)) || m.send(l, copiedFrame(ch, frame), false)
}

// SetStatus sets what peers see in Peer.Status. It overtakes queued frames.
// A status over MaxStatus is logged and ignored.
func (m *Mesh) SetStatus(status []byte) {
	if len(status) > MaxStatus {
		m.warn("ignored a status over the size limit", "limit", MaxStatus)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status = bytes.Clone(status)
	for _, p := range m.peers {
		if p.link != nil {
			p.link.out.setStatus(m.status)
		}
	}
}
