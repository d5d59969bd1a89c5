package multiraft

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const detectionTime = 350 * time.Millisecond

// image is what a server keeps through a power cut.
type image struct {
	fs       *vfs.MemFS
	machines map[GroupID]state
	unused   bool
}

func emptyImage() image { return image{fs: vfs.NewCrashableMem()} }

// node is one run of a server, and its Transport.
type node struct {
	cluster *cluster
	id      NodeID
	fs      *vfs.MemFS
	// dead is closed when the power goes.
	dead  chan struct{}
	fatal chan error

	mu       sync.Mutex
	engine   *Engine
	groups   map[GroupID]*Group
	machines map[GroupID]*listMachine
	hooks    map[string]func() error
	unused   bool
}

func (n *node) markUsed() {
	if n.engine.Flush() == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.unused = false
	}
}

// on runs a hook whenever the node's disk or a machine reaches a point.
func (n *node) on(point string, hook func() error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hooks[point] = hook
}

func (n *node) reach(point string) error {
	n.mu.Lock()
	hook := n.hooks[point]
	n.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook()
}

// stall blocks a point until resume is called or the node crashes.
func (n *node) stall(point string) (resume func()) {
	resumed := make(chan struct{})
	n.on(point, func() error {
		select {
		case <-resumed:
			return nil
		case <-n.dead:
			return errors.New("the power is off")
		}
	})
	return sync.OnceFunc(func() { close(resumed) })
}

func (n *node) slow(point string, by time.Duration) {
	n.on(point, func() error {
		time.Sleep(by)
		return nil
	})
}

func (n *node) hookedFS() vfs.FS {
	return errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return n.reach("sync")
		}
		if op.Kind == errorfs.OpFileReadAt {
			return n.reach("read")
		}
		return nil
	}))
}

// image returns what a power cut would leave now, if that share of unflushed blocks survived.
func (n *node) image(percent int, random *rand.Rand) image {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := image{n.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), map[GroupID]state{}, n.unused}
	for id, m := range n.machines {
		i.machines[id] = m.durableState()
	}
	return i
}

func (n *node) group(id GroupID) *Group {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.groups[id]
}

func (n *node) machine(id GroupID) *listMachine {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machines[id]
}

func (n *node) propose(id GroupID, data string) *request {
	r, m := &request{data: data, done: make(chan struct{})}, n.machine(id)
	m.mu.Lock()
	m.queue = append(m.queue, r)
	m.mu.Unlock()
	n.group(id).Notify()
	return r
}

func (n *node) Send(to NodeID, frame []byte) {
	frame = slices.Clone(frame)
	for _, delay := range n.cluster.route(n, to, frame) {
		time.AfterFunc(delay, func() {
			if peer := n.cluster.node(to); peer != nil {
				peer.engine.Receive(n.id, frame)
			}
		})
	}
}

func (n *node) Dial(_ context.Context, to NodeID) (io.ReadWriteCloser, error) {
	peer := n.cluster.node(to)
	if peer == nil || n.Silent(to) {
		return nil, errors.New("no route")
	}
	ours, theirs := net.Pipe()
	go peer.engine.ServeStream(n.id, theirs)
	return ours, nil
}

func (n *node) Suspect(peer NodeID) (suspected bool) {
	n.cluster.set(func() { suspected = slices.Contains(n.cluster.suspected, peer) })
	return suspected || n.Silent(peer)
}

func (*node) Reassure(NodeID) {}

func (n *node) Silent(peer NodeID) bool {
	c := n.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	since, cut := c.cuts[link{peer, n.id}]
	return !c.blind && (c.nodes[peer] == nil || cut && time.Since(since) >= detectionTime)
}
