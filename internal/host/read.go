package host

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A shard's states are built for stateReadsAtOnce readers at a time, and maxStateReads may be under way or waiting.
const stateReadsAtOnce, maxStateReads = 4, 1024

// stateReads bounds a table's readers of states.
type stateReads struct {
	open  atomic.Int32
	turns chan struct{}
	// slow is the set of subjects whose code is keeping a reader. Such a read gives its turn back, and no other joins it.
	slow sync.Map
}

// ReadState builds a copy of a subject's state from what its cluster has accepted. It leaves the subject's incarnation
// alone, since that runs ahead of what is saved. So any host that has the kind can answer; see journal/reading-state.md.
func (h *Host) ReadState(ctx context.Context, id string) (*tesselv1.SubjectState, error) {
	parsed, _ := subject.Parse(id)
	r := &stateRead{table: h.table(id), id: id, kind: h.kinds[parsed.Kind]}
	if r.kind == nil {
		return nil, refusal.New(refusal.NoHost, "%s does not have the kind %q", h.self.Name, parsed.Kind)
	}
	reads := &r.table.stateReads
	defer reads.open.Add(-1)
	if reads.open.Add(1) > maxStateReads {
		return nil, refusal.New(refusal.Overloaded, "%s has too many readers of states", h.self.Name)
	}
	select {
	case reads.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.endTurn = sync.OnceFunc(func() { <-reads.turns })
	defer r.endTurn()
	if _, slow := reads.slow.Load(id); slow {
		return nil, refusal.New(refusal.Unavailable, "the code of %s is still at work for an earlier reader", id)
	}
	return r.build(ctx)
}

type stateRead struct {
	table   *table
	id      string
	kind    *hostedKind
	endTurn func()

	image *pb.Image
	view  *decide.View
	// suspect is as in load.
	suspect atomic.Uint64
}

func (r *stateRead) build(ctx context.Context) (*tesselv1.SubjectState, error) {
	if err := r.restore(ctx); err != nil {
		return nil, err
	}
	if err := r.replay(ctx); err != nil {
		return nil, err
	}
	state := &tesselv1.SubjectState{Subject: r.id, Position: r.image.Position, Hash: r.image.Hash}
	if err := r.errand(func(calls *decide.Calls) error {
		return r.call(calls, EncoderSuspect, func() error {
			snapshot, err := r.view.Snapshot()
			if state.Version, state.Data = snapshot.GetVersion(), snapshot.GetData(); err == nil && r.kind.show != nil {
				state.Data = r.kind.show(state.Data)
			}
			return err
		})
	}); err != nil {
		if _, large := errors.AsType[decide.StateTooLargeError](err); large {
			return nil, refusal.New(refusal.TooLarge, "%v", err)
		}
		return nil, r.stopped(err)
	}
	return state, nil
}

// restore starts from the newest snapshot that the code can use.
func (r *stateRead) restore(ctx context.Context) error {
	for before := uint64(0); ; before = r.image.Snapshot.Position {
		ask := &pb.Load{Subject: r.id, EventsOnly: r.table.host.provisional == nil, SnapshotBefore: before}
		answer, err := r.query(ctx, &pb.Query{Query: &pb.Query_Load{Load: ask}})
		if err != nil {
			return err
		}
		if r.image = answer.GetImage(); r.image.GetPosition() == 0 {
			return refusal.New(refusal.NotFound, "%s has no journal", r.id)
		}
		if err := r.checkRunnable(); err != nil {
			return err
		}
		view, snapshot := new(decide.View), r.image.Snapshot
		var unusable error
		if err := r.errand(func(calls *decide.Calls) error {
			return r.call(calls, snapshotSuspect(snapshot.GetPosition()), func() error {
				unusable = view.Restore(r.kind.Kind, snapshot)
				return nil
			})
		}); err != nil {
			return r.stopped(err)
		}
		if r.view = view; unusable == nil {
			return nil
		} else if snapshot == nil {
			return r.stopped(unusable)
		}
	}
}

// checkRunnable keeps a reader from carrying code that kills processes from one host to the next.
func (r *stateRead) checkRunnable() error {
	for _, trial := range r.image.Trials {
		if trial.Input == pb.TrialInput_JOURNAL_INPUT && trial.Deaths() >= limits.Trials {
			return shard.SetAside(trial)
		}
	}
	if r.table.host.blamed(r.id) {
		return refusal.New(refusal.Unavailable, "a server has just died as it built the state of %s", r.id)
	}
	if why := kind.CannotRead(r.kind.code, r.image.Forms); why != "" {
		return r.stopped(errors.New(why))
	}
	return nil
}

func (r *stateRead) replay(ctx context.Context) error {
	at, hash := r.image.Snapshot.GetPosition(), r.image.Snapshot.GetHash()
	for page := r.image.Tail; at < r.image.Position; page = nil {
		if len(page) == 0 {
			ask := &tesselv1.ReadJournalRequest{Subject: r.id, After: at, AfterHash: hash}
			answer, err := r.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
			if err != nil {
				return err
			}
			page = answer.GetJournal().GetEntries()
		}
		if len(page) == 0 || page[0].Entry.GetPosition() != at+1 {
			return refusal.New(refusal.Unavailable, "the shard did not give entry %d of %s", at+1, r.id)
		}
		entries := page[:min(uint64(len(page)), r.image.Position-at)]
		if err := r.errand(func(calls *decide.Calls) error { return r.apply(ctx, calls, entries) }); err != nil {
			return cmp.Or(ctx.Err(), r.stopped(err))
		}
		at, hash = at+uint64(len(entries)), entries[len(entries)-1].Hash
	}
	if len(hash) > 0 && string(hash) != string(r.image.Hash) {
		return refusal.New(refusal.Unavailable, "the journal of %s was replaced as it was read", r.id)
	}
	return nil
}

func (r *stateRead) apply(ctx context.Context, calls *decide.Calls, entries []*tesselv1.JournalEntry) error {
	for _, linked := range entries {
		entry := linked.Entry
		err := r.call(calls, entrySuspect(entry.Position), func() error { return r.view.Apply(entry.Position, entry.Events) })
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// query is never relaxed, so that it sees all that was saved before it.
func (r *stateRead) query(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	q.Reader = true
	return r.table.host.cluster.Query(ctx, r.table.shard, q)
}

// errand runs the kind's code, and gives it up if it hangs.
func (r *stateRead) errand(work func(*decide.Calls) error) error {
	slow, marked := &r.table.stateReads.slow, false
	var failure error
	err := r.table.runErrand(errand{r.id, shown}, func() {
		slow.Store(r.id, nil)
		marked = true
		r.endTurn()
	}, r.suspect.Load, func(calls *decide.Calls) { failure = work(calls) })
	if marked {
		slow.Delete(r.id)
	}
	if err != nil {
		return err
	}
	return failure
}

func (r *stateRead) call(calls *decide.Calls, suspect uint64, code func() error) (err error) {
	r.suspect.Store(suspect)
	if deadly := r.table.barLingering(r.id, suspect); deadly != nil {
		return deadly
	}
	calls.Do(func() { err = code() })
	return err
}

func (r *stateRead) stopped(why error) error {
	if refusal.Is(why, refusal.Unavailable) {
		return why
	}
	return refusal.New(refusal.Stopped, "%s cannot build the state of %s: %v", r.table.host.self.Name, r.id, why)
}
