package tesseltest

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// maxCommands is how many of the shard's commands one call may lead to. It
// ends a test whose subjects answer each other for ever.
const maxCommands = 10_000

// cluster is one shard, led without a log, and one host.
type cluster struct {
	kinds []kind.Hosted
	log   *slog.Logger
	clock *clock
	fleet *fleet
	shard *replica
	host  *host.Host
	link  *link
	boots uint64
	// dropping is set during dropView.
	dropping atomic.Pointer[string]

	// mu orders the shard's writes.
	mu         sync.Mutex
	boards     map[string]*board
	startTimes []startTime
	commands   int
	allowed    int
	failure    error
}

func startCluster(t testing.TB, kinds []kind.Hosted, fleet *fleet, clock *clock) (*cluster, error) {
	log := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	c := &cluster{kinds: kinds, log: log, clock: clock, fleet: fleet, boards: map[string]*board{}, allowed: maxCommands}
	var err error
	if c.shard, err = openReplica(log, nil); err != nil {
		return nil, err
	}
	c.declareLateMessageRules()
	c.startHost()
	return c, nil
}

func (c *cluster) startHost() {
	c.boots++
	// It has no class, since it stands for servers and tractors alike.
	self := &tesselv1.Host{Name: "host", Boot: c.boots, LeaseMs: uint32(time.Minute.Milliseconds())}
	c.link = &link{cluster: c, stirred: syncx.NewBell(), cut: make(chan struct{})}
	c.host = host.New(host.Config{
		Self: self, Shards: 1, Kinds: c.kinds, Cluster: c.link, Clock: c.clock, Log: c.log, WithoutBreakers: true,
		MayStart: c.mayStart, OnBoard: func(subject string) bool { return c.fleet.of(subject).onItsOwn() },
	})
	c.link.running.Go(c.link.run)
}

func (c *cluster) mayStart(owed *tesselv1.Commitment) bool {
	return c.fleet.of(owed.Subject).mayStart(owed, c.clock.Now())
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
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apply(&pb.Command{Command: &pb.Command_Fence{Fence: fence}})
	c.restartBoards()
	return c.failure
}

func (c *cluster) close() error {
	c.host.Close()
	err := c.shard.store.Close()
	for _, b := range c.boards {
		err = errors.Join(err, b.store.Close())
	}
	return err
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
	c.tickOwnClocks()
	c.deliverAll()
	for after := ""; ; {
		subjects, err := c.shard.Pending(after, limits.PageItems)
		if !c.check(err) || len(subjects) == 0 {
			return
		}
		for _, after = range subjects {
			c.wake(after)
		}
	}
}

// submit applies a command, and then delivers what it sends.
func (c *cluster) submit(command *pb.Command) *pb.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteStartTimes(command.GetStep())
	if result := c.record(command); result != nil {
		return result
	}
	defer c.deliverAll()
	return c.apply(command)
}

func (c *cluster) wake(subject string) {
	if !c.fleet.of(subject).offline() {
		c.host.Wake(subject)
	}
}

func (c *cluster) deliverAll() {
	for moved := true; moved && c.failure == nil; {
		queues, err := c.shard.Outgoing(nil, limits.PageItems)
		moved = c.check(err) && c.deliver(queues)
	}
}

// deliver reports whether any queue moved. One stays if its receiver's inbox is full, or its key's holder is being cancelled.
func (c *cluster) deliver(queues []*pb.OutboxItems) (moved bool) {
	for _, outboxItems := range queues {
		delivered := shard.DeliverHere(outboxItems, c.apply, c.shard.Query)
		if first := outboxItems.OutboxItems[0]; delivered.GetPosition() > first.Position || delivered.GetPosition() == first.Position && delivered.GetIndex() >= first.Index {
			c.apply(&pb.Command{Command: &pb.Command_Delivered{Delivered: delivered}})
			moved = true
		}
	}
	return moved
}

// apply writes a batch with one command, or with none.
func (c *cluster) apply(command *pb.Command) *pb.Result {
	result, stirred := c.applyTo(c.shard, command)
	for _, subject := range stirred {
		c.wake(subject)
	}
	return result
}

func (c *cluster) batchOf(command *pb.Command) *pb.Batch {
	batch := &pb.Batch{Format: shard.BatchFormat, ClockMs: c.clock.shardMS(), WallUnixMs: c.clock.Now().UnixMilli()}
	if command != nil {
		batch.Commands = [][]byte{pb.Encode(command)}
	}
	return batch
}

func (c *cluster) applyTo(r *replica, command *pb.Command) (_ *pb.Result, stirred []string) {
	if c.commands++; c.commands > c.allowed {
		c.check(fmt.Errorf("one call led to over %d writes; do subjects or timers set each other off for ever?", c.allowed))
	}
	applied, err := r.applySupplying(c.batchOf(command))
	if c.check(err); len(applied.Results) == 0 || len(applied.Results[0]) == 0 {
		return pb.Accepted, applied.Stirred
	}
	return applied.Results[0][0], applied.Stirred
}

// query answers for an offline subject as its tractor would.
func (c *cluster) query(q *pb.Query) (*pb.Answer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if dropped := c.dropping.Load(); dropped != nil && q.GetInbox().GetSubject() == *dropped {
		return &pb.Answer{Answer: &pb.Answer_Inbox{Inbox: &pb.Inbox{EndedEpoch: math.MaxUint64}}}, nil
	}
	ask := c.shard.Query
	if b := c.boards[q.Subject()]; b != nil {
		ask = b.query
	}
	answer := ask(q)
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
