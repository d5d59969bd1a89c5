package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/wal"
)

const (
	defaultLogBudget = 512 << 20
	defaultCopyRate  = 64 << 20
	// maxInboxBytes bounds the frames that wait for the loop. Past it they are dropped.
	maxInboxBytes = 64 << 20
)

// Engine runs a server's groups. One goroutine, the loop, steps all of them,
// so that they share each flush and each frame.
type Engine struct {
	config Config
	// ctx ends when the engine closes or fails.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	failure sync.Once
	close   func() error

	wakeup syncx.Bell
	pacer  pacer
	// These bound the slow work that machines do at once.
	flushTurn, replayTurn, importTurns, urgentTurns semaphore

	flushWait  atomic.Int64
	copyBudget *rate.Limiter
	// urgentAt is when an urgent copy last moved.
	urgentAt atomic.Pointer[time.Time]

	mu    sync.Mutex
	inbox inbox

	// The rest belongs to the loop.
	spare  inbox
	store  *store
	outbox outbox
	groups map[GroupID]*Group
	// catchingUp is as in groupsCatchingUp, at catchingUpAt.
	catchingUp   int64
	reading      readBudget
	catchingUpAt time.Duration
	// homeStretch is the constant, except in tests.
	homeStretch int64
	// ordered holds the groups that are running.
	ordered []*Group
	// active holds those that the next pass looks at, and flushing those that wait for the next flush to end.
	active, flushing []*Group
	// released is how far the log was flushed at the last pass, and flushes counts the times that it moved, from one.
	released wal.Position
	flushes  uint64
	// now counts polls, so it stands still while the process is frozen.
	now          time.Duration
	disk         diskWatch
	flushWaiters []flushWaiter
	thawing      bool
	// logStart is the position of the oldest record that is still needed. None before purgedTo is kept unless it is.
	logStart, purgedTo wal.Position
	// boot tells this run of a witness from the last.
	boot           uint64
	witnessReplies []witnessReply
	// refreshed has the groups whose leaders have brought this run of the witness up to date, and wasRefreshed those from before a Rejoin.
	refreshed, wasRefreshed map[GroupID]bool
	// boots has the run of each witness that was heard last.
	boots      map[NodeID]uint64
	tailBudget tailBudget
	// holdsForCopy says that the log may be long because a copy needs it.
	holdsForCopy bool
	// proposalRoom is where the loop has machines encode their proposals.
	proposalRoom []byte
	packer       packer
}

// inbox is the work that other goroutines have left for the loop.
type inbox struct {
	calls    []func()
	messages []message
	// stirred has groups whose machines have applied entries, or that a reader waits for.
	stirred []*Group
	bytes   int
}

// Open recovers the log and starts the engine. A damaged log is moved to a
// folder named damaged-N under Config.Dir, and never deleted.
func Open(config Config) (*Engine, error) {
	if config.ID == 0 || config.FS == nil || config.Transport == nil || config.Fatal == nil || config.LogBudget < 0 {
		return nil, errors.New("consensus: Config needs an ID, FS, Transport and Fatal, and a LogBudget that is not negative")
	}
	config.LogBudget = cmp.Or(config.LogBudget, defaultLogBudget)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	e := &Engine{
		homeStretch: homeStretch, config: config,
		stopped:      make(chan struct{}),
		wakeup:       syncx.NewBell(),
		flushTurn:    make(semaphore, 1),
		replayTurn:   make(semaphore, 1),
		copyBudget:   rate.NewLimiter(rate.Limit(cmp.Or(config.CopyRate, defaultCopyRate)), maxChunk),
		importTurns:  make(semaphore, maxImports),
		urgentTurns:  make(semaphore, maxImports),
		outbox:       outbox{transport: config.Transport, frames: map[NodeID]*outFrame{}},
		groups:       map[GroupID]*Group{},
		refreshed:    map[GroupID]bool{},
		wasRefreshed: map[GroupID]bool{},
		boots:        map[NodeID]uint64{},
		packer:       packer{from: packFrom},
		flushes:      1,
		boot:         rand.Uint64(),
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	var err error
	if e.store, err = openStore(config, e.wake, e.fail); err != nil {
		e.cancel()
		return nil, err
	}
	e.pacer.timer = time.NewTimer(0)
	e.close = sync.OnceValue(e.shutDown)
	go e.run()
	return e, nil
}

// Add starts this server's replica of a group. The founders are its first
// voters, the preferred leader first, and count only if nothing is stored.
// With no founders the replica joins empty, once a leader calls AddLearner.
func (e *Engine) Add(id GroupID, founders []NodeID, m Machine) (*Group, error) {
	groups, err := e.AddAll([]Addition{{id, founders, m}})
	if err != nil {
		return nil, err
	}
	return groups[0], nil
}

// Addition is what Add takes.
type Addition struct {
	ID       GroupID
	Founders []NodeID
	Machine  Machine
}

// AddAll is Add for many groups, whose asks under the restart rule then leave together, ahead of any replay.
// With an error it returns those that it has started.
func (e *Engine) AddAll(additions []Addition) ([]*Group, error) {
	marks := make([]Mark, len(additions))
	for i, a := range additions {
		marks[i] = a.Machine.Applied()
	}
	var groups []*Group
	err := e.call(func() error {
		for i, a := range additions {
			if e.groups[a.ID] != nil {
				return fmt.Errorf("add group %d: it is already running", a.ID)
			}
			g, err := newGroup(e, a.ID, slices.Clone(a.Founders), a.Machine, marks[i])
			if err != nil {
				return fmt.Errorf("add group %d: %w", a.ID, err)
			}
			e.groups[a.ID], e.ordered, groups = g, append(e.ordered, g), append(groups, g)
		}
		return nil
	})
	return groups, err
}

// Holds reports whether a group has a log here, running or not.
func (e *Engine) Holds(id GroupID) (holds bool, err error) {
	err = e.call(func() error { holds = e.store.logs[id] != nil; return nil })
	return err == nil && holds, err
}

// Drop stops a replica that has left its group, and forgets its log. The
// machine is not used once Drop returns, and the group may be added again.
func (e *Engine) Drop(id GroupID) error {
	var g *Group
	err := e.call(func() error {
		if g = e.groups[id]; g != nil {
			g.stop()
			e.ordered = slices.DeleteFunc(e.ordered, func(other *Group) bool { return other == g })
		}
		return nil
	})
	if err != nil {
		return err
	}
	if g != nil {
		g.workers.Wait()
	}
	e.post(func() {
		if e.groups[id] == g {
			delete(e.groups, id)
			e.store.drop(id)
		}
	})
	return e.Flush()
}

// Flush waits until all that has been written to the log is durable.
func (e *Engine) Flush() error {
	flushed := make(chan error, 1)
	e.post(func() { e.flushWaiters = append(e.flushWaiters, flushWaiter{e.store.wal.End(), flushed}) })
	return e.await(flushed)
}

// Receive takes a frame that a peer's Transport sent, and keeps it.
func (e *Engine) Receive(from NodeID, frame []byte) { e.receive(from, frame, false) }

// ReceiveAsks is Receive for a restarted peer that this server's disk has yet to record. It only answers the asks of groups without
// witnesses, which cannot do without this server. Should it restart and forget the peer, it must in turn hear every voter that the peer went on with.
func (e *Engine) ReceiveAsks(from NodeID, frame []byte) { e.receive(from, frame, true) }

func (e *Engine) receive(from NodeID, frame []byte, unrecorded bool) {
	messages, err := parseFrame(from, e.config.ID, frame)
	if err != nil {
		e.config.Log.Warn("dropping a bad frame", "from", from, "error", err)
		return
	}
	for i := range messages {
		messages[i].unrecorded = unrecorded
	}
	e.mu.Lock()
	if e.inbox.bytes < maxInboxBytes && e.ctx.Err() == nil {
		e.inbox.messages = append(e.inbox.messages, messages...)
		e.inbox.bytes += len(frame)
	}
	e.mu.Unlock()
	e.wake()
}

// Close stops every group and abandons their waiters. No machine is used once it returns.
func (e *Engine) Close() error { return e.close() }

func (e *Engine) shutDown() error {
	e.cancel()
	<-e.stopped
	for _, g := range e.groups {
		g.workers.Wait()
	}
	return e.store.wal.Close()
}

// fail stops the engine. Fatal gets its own goroutine, so that it may call Close.
func (e *Engine) fail(err error) {
	e.failure.Do(func() {
		e.cancel()
		go e.config.Fatal(err)
	})
}

func (e *Engine) wake() { e.wakeup.Ring() }

// post has the loop run f, unless it stops first.
func (e *Engine) post(f func()) {
	e.mu.Lock()
	if e.ctx.Err() == nil {
		e.inbox.calls = append(e.inbox.calls, f)
	}
	e.mu.Unlock()
	e.wake()
}

// stir has the next pass look at a group.
func (e *Engine) stir(g *Group) {
	e.mu.Lock()
	if e.ctx.Err() == nil {
		e.inbox.stirred = append(e.inbox.stirred, g)
	}
	e.mu.Unlock()
	e.wake()
}

// call runs f on the loop and waits for it.
func (e *Engine) call(f func() error) error {
	result := make(chan error, 1)
	e.post(func() { result <- f() })
	return e.await(result)
}

func (e *Engine) await(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-e.stopped:
	}
	// The loop may have done the work just before it stopped.
	select {
	case err := <-result:
		return err
	default:
		return ErrClosed
	}
}

// semaphore is a lock, with a count, that a context can interrupt.
type semaphore chan struct{}

func (s semaphore) with(ctx context.Context, f func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return f()
	case <-ctx.Done():
		return ErrClosed
	}
}

// FlushWait is how long the flush under way has taken, leaving out time when
// the process was frozen. It never waits.
func (e *Engine) FlushWait() time.Duration { return time.Duration(e.flushWait.Load()) }

// Flushes counts the log's flushes, and adds up their times. It never waits.
func (e *Engine) Flushes() (uint64, time.Duration) { return e.store.wal.Flushes() }
