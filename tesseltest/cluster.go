package tesseltest

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// maxCommands is how many of the shard's commands one call may lead to. It
// ends a test whose subjects answer each other for ever.
const maxCommands = 10_000

// cluster is one shard, led without a log, and one host.
type cluster struct {
	kinds []kind.Hosted
	log   *slog.Logger
	clock *clock
	store *store.Store
	shard *store.Shard
	host  *host.Host
	link  *link
	boots uint64

	// mu orders the shard's writes.
	mu       sync.Mutex
	index    uint64
	commands int
	allowed  int
	failure  error
}

func startCluster(t testing.TB, kinds []kind.Hosted) (*cluster, error) {
	log := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	c := &cluster{kinds: kinds, log: log, clock: newClock(), allowed: maxCommands}
	var err error
	c.store, err = store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Site: SiteName, Log: log, Fatal: func(err error) { panic(err) }})
	if err != nil {
		return nil, err
	}
	if c.shard, err = c.store.Shard(0); err != nil {
		return nil, errors.Join(err, c.store.Close())
	}
	c.startHost()
	return c, nil
}

func (c *cluster) startHost() {
	c.boots++
	self := &tesselv1.Host{Name: "host", Class: tesselv1.HostClass_SERVER, Boot: c.boots, LeaseMs: uint32(time.Minute.Milliseconds())}
	c.link = &link{cluster: c, stirred: syncx.NewBell(), cut: make(chan struct{})}
	c.host = host.New(host.Config{Self: self, Shards: 1, Kinds: c.kinds, Cluster: c.link, Clock: c.clock, Log: c.log, WithoutBreakers: true})
	c.link.running.Go(c.link.run)
}

// cutOff makes the shard deaf to the host.
func (c *cluster) cutOff() {
	close(c.link.cut)
	c.link.running.Wait()
}

// replaceHost fences a host that is cut off, and starts another at a later time.
func (c *cluster) replaceHost(now time.Time) error {
	c.host.Close()
	fence := &pb.Fence{Run: c.host.Runs()[0], Reason: "the host crashed", Stopped: true}
	c.clock.set(now)
	c.startHost()
	return c.command(&pb.Command{Command: &pb.Command_Fence{Fence: fence}})
}

func (c *cluster) close() error {
	c.host.Close()
	return c.store.Close()
}

// command applies a command of the test's own.
func (c *cluster) command(command *pb.Command) error {
	if result := c.submit(command); result.Verdict != pb.Verdict_ACCEPTED {
		return fmt.Errorf("the shard answers %v", result)
	}
	return c.fault()
}

// tick fires what is due, and wakes every subject with work pending.
func (c *cluster) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commands = 0
	c.apply(nil)
	for after := ""; ; {
		subjects, err := c.shard.Pending(after, limits.PageItems)
		if !c.check(err) || len(subjects) == 0 {
			return
		}
		for _, after = range subjects {
			c.host.Wake(after)
		}
	}
}

// submit applies a command, and then delivers what it sends.
func (c *cluster) submit(command *pb.Command) *pb.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	result := c.apply(command)
	for moved := true; moved && c.failure == nil; {
		queues, err := c.shard.Outgoing(nil, limits.PageItems)
		moved = c.check(err) && c.deliver(queues)
	}
	return result
}

// deliver reports whether any queue moved. One stays if its receiver's inbox is full, or its key's holder is being cancelled.
func (c *cluster) deliver(queues []*pb.Parcels) (moved bool) {
	for _, parcels := range queues {
		delivered := shard.DeliverHere(parcels, c.apply, c.shard.Query)
		if first := parcels.Parcels[0]; delivered.GetPosition() > first.Position || delivered.GetPosition() == first.Position && delivered.GetIndex() >= first.Index {
			c.apply(&pb.Command{Command: &pb.Command_Delivered{Delivered: delivered}})
			moved = true
		}
	}
	return moved
}

// apply writes a batch with one command, or with none.
func (c *cluster) apply(command *pb.Command) *pb.Result {
	batch := &pb.Batch{Format: shard.BatchFormat, ClockMs: c.clock.shardMS(), WallUnixMs: c.clock.Now().UnixMilli()}
	if command != nil {
		batch.Commands = [][]byte{pb.Encode(command)}
	}
	if c.commands++; c.commands > c.allowed {
		c.check(fmt.Errorf("one call led to over %d writes; do subjects or timers set each other off for ever?", c.allowed))
	}
	c.index++
	applied, err := c.shard.Apply([]*pb.Batch{batch}, store.Mark{Index: c.index, Term: 1})
	c.check(err)
	for _, subject := range applied.Stirred {
		c.host.Wake(subject)
	}
	if len(applied.Results) == 0 || len(applied.Results[0]) == 0 {
		return pb.Accepted
	}
	return applied.Results[0][0]
}

func (c *cluster) query(q *pb.Query) (*pb.Answer, error) {
	answer := c.shard.Query(q)
	if refused := answer.GetRefusal(); refused != nil {
		return nil, refused
	}
	return answer, nil
}

// check keeps the first error for the test's goroutine, and reports whether there is none.
func (c *cluster) check(err error) bool {
	if c.failure == nil {
		c.failure = err
	}
	return c.failure == nil
}

func (c *cluster) fault() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}
