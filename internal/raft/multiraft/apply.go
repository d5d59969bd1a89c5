package multiraft

import (
	"fmt"
	"io"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A follower lets this much gather, for this long. Unless it is hurried nobody waits for its
// machine, and one large call costs far less than many small ones. It often finds a commitment's settlement with its opening.
const (
	lazyApplyBytes = 256 << 10
	lazyApplyPolls = 4
)

type applyJob struct {
	request *raftpb.Message
	waiters []proposal
}

// applier feeds one group's machine, on a goroutine of its own.
type applier struct {
	group  *Group
	wakeup syncx.Bell

	mu    sync.Mutex
	queue []applyJob
	// done and changes are what has been applied since the last report.
	done    []applyJob
	changes []members
	// unannounced is the size of the jobs queued since the last wake-up. It belongs to the loop.
	unannounced int
	// wanted, which does too, is the last index that somebody waits for.
	wanted uint64
	replay replay

	// turn keeps Apply and Import apart, and guards mark.
	turn semaphore
	// mark is where the machine stands. After a copy it may be ahead of Raft.
	mark Mark
}

func newApplier(g *Group, mark Mark) *applier {
	return &applier{group: g, wakeup: syncx.NewBell(), turn: make(semaphore, 1), mark: mark, replay: replay{needed: syncx.NewBell()}}
}

func (a *applier) enqueue(request *raftpb.Message, waiters []proposal) {
	a.mu.Lock()
	a.queue = append(a.queue, applyJob{request, waiters})
	a.mu.Unlock()
	awaited := a.group.leads() || len(waiters) > 0 || request.GetEntries()[0].GetIndex() <= a.wanted
	for _, e := range request.GetEntries() {
		a.unannounced += 1 + weightOf(e)
		awaited = awaited || e.GetType() != raftpb.EntryNormal
	}
	if awaited || a.unannounced >= lazyApplyBytes {
		a.announce()
	}
}

// poll has the groups take turns, so that their work comes in small bursts.
func (a *applier) poll() {
	a.group.reviewReplay()
	if g := a.group; (int(g.engine.now/pollInterval)+int(g.log.id))%lazyApplyPolls == 0 || g.leadership.Leader == 0 {
		a.announce()
	}
}

func (a *applier) announce() {
	a.group.reviewReplay()
	if a.unannounced > 0 {
		a.unannounced = 0
		a.wakeup.Ring()
	}
}

func (a *applier) take() []applyJob {
	a.mu.Lock()
	defer a.mu.Unlock()
	jobs := a.queue
	a.queue = nil
	return jobs
}

// stop follows the last enqueue.
func (a *applier) stop() {
	close(a.wakeup)
	for _, job := range a.take() {
		abandon(job.waiters)
	}
}

func (a *applier) run() {
	g := a.group
	for range a.wakeup {
		done := a.awaitReplayTurn()
		err := a.turn.with(g.ctx, a.applyQueued)
		if done(); err != nil {
			return
		}
	}
}

// report tells the group, on the loop, what has been applied.
func (a *applier) report() {
	a.mu.Lock()
	done, changes := a.done, a.changes
	a.done, a.changes = nil, nil
	a.mu.Unlock()
	if !a.group.stopped {
		a.group.onApplied(done, changes)
	}
}

// applyQueued gives the machine everything that has gathered, in as few calls as it may.
func (a *applier) applyQueued() error {
	g, jobs := a.group, a.take()
	if len(jobs) == 0 {
		return nil
	}
	batch := applyBatch{through: a.mark}
	for _, job := range jobs {
		batch.add(job)
	}
	if err := a.apply(&batch); err != nil {
		return err
	}
	a.mu.Lock()
	a.done, a.changes = append(a.done, jobs...), append(a.changes, batch.changes...)
	a.mu.Unlock()
	g.engine.stir(g)
	return nil
}

// apply needs the turn. An error stops the engine.
func (a *applier) apply(batch *applyBatch) error {
	g := a.group
	if batch.through.Index <= a.mark.Index {
		return nil
	}
	for rest := batch.entries; a.mark.Index < batch.through.Index; {
		count, through := fitting(rest), batch.through
		if count < len(rest) {
			through = rest[count-1].Through
		}
		if err := a.feed(rest[:count], through); err != nil {
			if g.ctx.Err() == nil {
				g.engine.fail(fmt.Errorf("apply to group %d: %w", g.log.id, err))
			}
			return err
		}
		clear(rest[:count])
		rest, a.mark = rest[count:], through
		g.published.applied.Store(a.mark.Index)
	}
	return nil
}

// fitting counts the first entries that one call of a machine may take. Raft's own bound counts them packed.
func fitting(entries []Entry) int {
	bytes := 0
	for i := range entries {
		if bytes += unpackedSize(entries[i].Data); bytes > maxApplyingBytes && i > 0 {
			return i
		}
	}
	return len(entries)
}

func (a *applier) feed(entries []Entry, through Mark) error {
	if err := unpackAll(entries); err != nil {
		return err
	}
	return a.group.machine.Apply(entries, through)
}

// applyEarly applies committed entries that Raft has not handed out.
func (a *applier) applyEarly(entries []*raftpb.Entry) error {
	return a.turn.with(a.group.ctx, func() error {
		batch := applyBatch{through: a.mark}
		batch.add(applyJob{request: &raftpb.Message{Entries: entries}})
		return a.apply(&batch)
	})
}

type applyBatch struct {
	entries []Entry
	through Mark
	changes []members
}

func (b *applyBatch) add(job applyJob) {
	waiters := job.waiters
	for _, e := range job.request.GetEntries() {
		var waiter Waiter
		if len(waiters) > 0 && waiters[0].index == e.GetIndex() {
			waiter, waiters = waiters[0].waiter, waiters[1:]
		}
		fresh := e.GetIndex() > b.through.Index
		if fresh {
			b.through.Index, b.through.Term = e.GetIndex(), e.GetTerm()
		}
		switch {
		case e.GetType() == raftpb.EntryConfChangeV2:
			m, _ := membersIn(e.GetData()) // checked when it entered the log
			b.changes = append(b.changes, m)
			if fresh {
				b.through.Members = m.appendTo(nil)
			}
		case fresh && len(e.GetData()) > 0:
			b.entries = append(b.entries, Entry{Index: e.GetIndex(), Data: e.GetData(), Waiter: waiter, Through: b.through})
		case waiter != nil:
			waiter.Abandon()
		}
	}
}

// install replaces the machine's state with a copy, unless it is already that far.
func (a *applier) install(mark Mark, state io.Reader) error {
	g := a.group
	return a.turn.with(g.ctx, func() error {
		if mark.Index <= a.mark.Index {
			// Raft is about to drop the log up to the mark, so the state must stand on its own.
			if _, err := io.Copy(io.Discard, state); err != nil {
				return err
			}
			return g.machine.Flush()
		}
		if err := g.machine.Import(mark, state); err != nil {
			return err
		}
		a.mark = mark
		g.published.applied.Store(mark.Index)
		return nil
	})
}

// leap applies entries whether or not they are committed, and makes a far later mark durable with them.
func (a *applier) leap(entries []*raftpb.Entry, commit uint64, to Mark) error {
	g := a.group
	return a.turn.with(g.ctx, func() error {
		batch := applyBatch{through: a.mark}
		batch.add(applyJob{request: &raftpb.Message{Entries: entries}})
		for i := range batch.entries {
			batch.entries[i].Unproven = batch.entries[i].Index > commit
		}
		if err := a.feed(batch.entries, to); err != nil {
			return err
		}
		a.mark = to
		g.published.applied.Store(to.Index)
		return g.machine.Flush()
	})
}
