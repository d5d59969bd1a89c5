package multiraft

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	a, b, c, d NodeID = 1, 2, 3, 4

	hop      = 200 * time.Microsecond
	patience = 30 * time.Second
)

type link struct{ from, to NodeID }

type options struct {
	// joint has each promotion name a voter that it replaces.
	joint     bool
	groups    int
	budget    int64
	copyRate  int
	founders  []NodeID
	witnesses []NodeID
	// site lists the servers that a replica may ask besides its group's.
	site []NodeID
	// usesSpares is as on a site that has finished its upgrade. It has some if it has over five servers.
	usesSpares bool
	// oldMaps lists the servers that have yet to hear of the site's spares.
	oldMaps []NodeID
	// copied is Config.Copied for the servers that start.
	copied bool
	// crowded is Config.Crowded, and packs is Config.MayPack.
	crowded, packs bool
	// heirs has each server's Config.Heir, for every group.
	heirs map[NodeID]NodeID
	// founding, if set, runs before the servers that it leaves stopped are started.
	founding func(*cluster)
	seed     uint64
}

// cluster is several engines on fake time, in-memory links and crashable disks.
type cluster struct {
	t *testing.T
	options
	histories []*history
	images    map[NodeID]image
	sequence  int

	mu     sync.Mutex
	random *rand.Rand
	nodes  map[NodeID]*node
	cuts   map[link]time.Time
	// blind turns the failure detector off.
	blind bool
	// suspected are so to every node, though they are heard.
	suspected []NodeID
	// rough loses, repeats and reorders frames.
	rough bool
	// filter sees every message, and drops the frame of one that it refuses.
	filter func(to NodeID, m message) bool
}

// simulate runs a test on a cluster whose groups have their preferred leaders: a for group 0, b for 1, and so on.
func simulate(t *testing.T, o options, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		o.groups = max(o.groups, 1)
		if o.founders == nil {
			o.founders = []NodeID{a, b, c}
		}
		cl := &cluster{
			t: t, options: o, images: map[NodeID]image{},
			random: rand.New(rand.NewPCG(o.seed, 1)), nodes: map[NodeID]*node{}, cuts: map[link]time.Time{},
		}
		for range o.groups {
			cl.histories = append(cl.histories, &history{t: t, entries: map[uint64]string{}, leaders: map[uint64]NodeID{}})
		}
		defer func() {
			for _, n := range cl.running() {
				cl.crash(n.id)
			}
			time.Sleep(patience) // lets frames land and slow hooks end
		}()
		if o.founding != nil {
			o.founding(cl)
		}
		cl.start(except(slices.Concat(o.founders, o.witnesses), cl.runningIDs()...)...)
		for id := range GroupID(o.groups) {
			if o.witnesses != nil {
				cl.setWitnesses(id, o.witnesses...)
			}
		}
		cl.converge()
		test(cl)
	})
}

func (cl *cluster) spares(of NodeID) Spares {
	switch {
	case !cl.usesSpares:
		return SparesUnknown
	case len(cl.site) > 5 && !slices.Contains(cl.oldMaps, of):
		return WithSpares
	}
	return NoSpares
}

func (cl *cluster) set(f func()) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	f()
}

func (cl *cluster) only(filter func(to NodeID, m message) bool) {
	cl.set(func() { cl.filter = filter })
}

func (cl *cluster) node(id NodeID) *node {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	return cl.nodes[id]
}

func (cl *cluster) running() []*node {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	return slices.SortedFunc(maps.Values(cl.nodes), func(x, y *node) int { return int(x.id) - int(y.id) })
}

// route returns when each copy of a frame arrives.
func (cl *cluster) route(from *node, to NodeID, frame []byte) []time.Duration {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if _, cut := cl.cuts[link{from.id, to}]; cut || cl.nodes[from.id] != from {
		return nil
	}
	if cl.filter != nil {
		messages, err := parseFrame(from.id, to, frame)
		if err != nil {
			cl.t.Error(err)
		}
		if slices.ContainsFunc(messages, func(m message) bool { return !cl.filter(to, m) }) {
			return nil
		}
	}
	if cl.rough {
		switch late := time.Duration(cl.random.Int64N(int64(2 * time.Second))); cl.random.IntN(20) {
		case 0:
			return nil
		case 1:
			return []time.Duration{hop, late}
		case 2:
			return []time.Duration{late / 50}
		}
	}
	return []time.Duration{hop}
}

func (cl *cluster) cut(from, to NodeID) {
	cl.set(func() {
		if _, cut := cl.cuts[link{from, to}]; !cut {
			cl.cuts[link{from, to}] = time.Now()
		}
	})
}

func (cl *cluster) isolate(id NodeID) {
	for other := a; other <= 2*d; other++ {
		cl.cut(id, other)
		cl.cut(other, id)
	}
}

func (cl *cluster) heal() {
	cl.set(func() {
		clear(cl.cuts)
		cl.filter, cl.rough = nil, false
	})
}

// open starts an engine on a server's image, with no groups.
func (cl *cluster) open(id NodeID) *node {
	if _, ok := cl.images[id]; !ok {
		cl.images[id] = image{fs: vfs.NewCrashableMem(), unused: true}
	}
	n := &node{
		cluster: cl, id: id, unused: cl.images[id].unused, fs: cl.images[id].fs.CrashClone(vfs.CrashCloneCfg{}),
		dead: make(chan struct{}), fatal: make(chan error, 2),
		groups: map[GroupID]*Group{}, machines: map[GroupID]*listMachine{}, hooks: map[string]func() error{},
	}
	var err error
	n.engine, err = Open(Config{
		ID: id, FS: n.hookedFS(), Dir: "/data/raft", Transport: n, LogBudget: cl.budget, CopyRate: cl.copyRate, Unused: n.unused,
		Copied:  cl.copied,
		Servers: func() []NodeID { return cl.site },
		Crowded: func() bool { return cl.crowded },
		Heir:    func(GroupID) NodeID { return cl.heirs[id] },
		MayPack: func() bool { return cl.packs },
		Spares:  func() Spares { return cl.spares(id) },
		Log:     slog.New(slog.NewTextHandler(cl.t.Output(), nil)).With("node", id),
		Fatal:   func(err error) { n.fatal <- err },
	})
	require.NoError(cl.t, err)
	cl.set(func() { cl.nodes[id] = n })
	return n
}

func (cl *cluster) add(n *node, id GroupID, founders []NodeID, stored state) error {
	m := &listMachine{node: n, history: cl.histories[id], current: stored, durable: stored}
	g, err := n.engine.Add(id, founders, m)
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.groups[id], n.machines[id] = g, m
	}
	return err
}

func (cl *cluster) start(ids ...NodeID) {
	for _, id := range ids {
		n := cl.open(id)
		for group := range GroupID(cl.groups) {
			var founders []NodeID
			if slices.Contains(cl.founders, id) {
				turn := int(group) % len(cl.founders)
				founders = slices.Concat(cl.founders[turn:], cl.founders[:turn])
			}
			require.NoError(cl.t, cl.add(n, group, founders, cl.images[id].machines[group]))
		}
		go n.markUsed()
	}
}

// crash cuts the power of servers at the same instant. Every unflushed write is lost.
func (cl *cluster) crash(ids ...NodeID) { cl.tear(0, ids...) }

func (cl *cluster) tear(percent int, ids ...NodeID) {
	synctest.Wait()
	var victims []*node
	cl.set(func() {
		for _, id := range ids {
			victims = append(victims, cl.nodes[id])
			cl.images[id] = cl.nodes[id].image(percent, cl.random)
			delete(cl.nodes, id)
		}
	})
	for _, n := range victims {
		require.Empty(cl.t, n.fatal, "node %d failed", n.id)
		n.engine.cancel()
		close(n.dead)
	}
	for _, n := range victims {
		require.NoError(cl.t, n.engine.Close())
		for _, m := range n.machines {
			require.False(cl.t, slices.ContainsFunc(m.pulled, func(r *request) bool { return !r.finished() }), "a waiter got no outcome")
		}
	}
}

// restartFrom replaces a server's disk.
func (cl *cluster) restartFrom(id NodeID, i image) {
	cl.crash(id)
	cl.images[id] = i
	cl.start(id)
}

func (cl *cluster) backup(id NodeID) image {
	synctest.Wait()
	return cl.node(id).image(0, nil)
}

func (cl *cluster) status(id NodeID) Status { return cl.node(id).group(0).Status() }

func (cl *cluster) values(id NodeID) []string { return cl.node(id).machine(0).snapshot().Values }

// await lets fake time pass until a condition holds.
func (cl *cluster) await(what string, condition func() bool) {
	cl.t.Helper()
	start := time.Now()
	for synctest.Wait(); !condition(); synctest.Wait() {
		if time.Since(start) > patience {
			var states strings.Builder
			for _, n := range cl.running() {
				for id, g := range n.groups {
					fmt.Fprintf(&states, "\nnode %d group %d: %+v", n.id, id, g.Status())
				}
				require.Empty(cl.t, n.fatal)
			}
			cl.t.Fatalf("waited in vain for %s%s", what, states.String())
		}
		time.Sleep(max(hop, min(time.Since(start)/20, pollInterval)))
	}
}

// leader returns the node that claims a group in the highest term, or nil.
func (cl *cluster) leader(id GroupID) *node {
	var leader *node
	var term uint64
	for _, n := range cl.running() {
		if g := n.group(id); g != nil {
			if s := g.Status(); s.Leader == n.id && s.Term > term {
				leader, term = n, s.Term
			}
		}
	}
	return leader
}

func (cl *cluster) nextValue(size int) string {
	cl.sequence++
	return fmt.Sprintf("%-*d", size, cl.sequence)
}

// write saves values through whoever leads.
func (cl *cluster) write(id GroupID, count, size int) {
	cl.t.Helper()
	for range count {
		var r *request
		var via *node
		cl.await("a write", func() bool {
			if r != nil && r.finished() && r.saved {
				return true
			}
			if leader := cl.leader(id); leader != nil && (leader != via || r.finished()) {
				via, r = leader, leader.propose(id, cl.nextValue(size))
			}
			return false
		})
	}
}

// converge waits until every running member holds the same values, and checks
// that those include all that were acknowledged.
func (cl *cluster) converge() {
	cl.t.Helper()
	for id := range GroupID(cl.groups) {
		cl.write(id, 1, 0)
		var values []string
		cl.await("the replicas to agree", func() bool {
			leader := cl.leader(id)
			if leader == nil {
				return false
			}
			values = leader.machine(id).snapshot().Values
			return !slices.ContainsFunc(leader.group(id).Status().Followers, func(f Follower) bool {
				n := cl.node(f.ID)
				return n != nil && (!f.CaughtUp || !slices.Equal(values, n.machine(id).snapshot().Values))
			})
		})
		requireAll(cl.t, values, cl.histories[id].acknowledged())
	}
}

func requireAll(t *testing.T, values, wanted []string) {
	t.Helper()
	present := map[string]bool{}
	for _, v := range values {
		present[v] = true
	}
	for _, v := range wanted {
		if !present[v] {
			t.Errorf("the acknowledged value %.20q is missing", v)
			return
		}
	}
}
