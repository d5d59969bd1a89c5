package load

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/shard"
)

// stateRead builds one copy of a subject's state.
type stateRead struct {
	shard *Shard
	id    string
	kind  *kinds.Kind
	asked asked
	// expire lacks only the state of its beginning. finding says what a replay of the whole journal showed.
	expire  *pb.Expire
	finding tesselv1.ReplayFinding

	// The lock of stateReaders guards these, and suspected is as in Suspect.
	audience  *audience
	readers   int
	suspected bool
	cancel    context.CancelFunc
	slow      atomic.Bool

	image *pb.Image
	// earlier is what a slow read has left.
	earlier, built built
	// suspect is as in load.
	suspect atomic.Uint64

	done    chan struct{}
	version uint32
	data    []byte
	err     error
}

// built is a state as of an entry. Its view is nil if there is none.
type built struct {
	view     *decide.View
	position uint64
	hash     []byte
	// bytes is about its encoded size.
	bytes int
}

func (b built) weight() int {
	if b.view == nil {
		return 0
	}
	return min(max(b.bytes, leastBuiltBytes), limits.SnapshotBytes)
}

func (r *stateRead) run(ctx context.Context) error {
	r.built = r.earlier
	leave, err := takePlace(ctx, r.shard.stateReads)
	if err != nil {
		return err
	}
	defer leave()
	if err := r.fetch(ctx, 0); err != nil {
		return err
	}
	end, err := r.beginProbe(ctx)
	if err != nil {
		return err
	}
	err = r.shard.loader.readers.inPlace(ctx, r, leave)
	end(err == nil || refusal.Is(err, refusal.Stopped) || refusal.Is(err, refusal.TooLarge))
	return err
}

func (r *stateRead) fetch(ctx context.Context, snapshotBefore uint64) error {
	ask := &pb.Load{Subject: r.id, EventsOnly: !r.shard.Policy.Provisional, SnapshotBefore: snapshotBefore, Through: r.asked.beginsAt}
	answer, err := r.query(ctx, &pb.Query{Query: &pb.Query_Load{Load: ask}})
	if err != nil {
		return err
	}
	if r.image = answer.GetImage(); r.image.GetPosition() == 0 {
		return refusal.New(refusal.NotFound, "%s has no journal", r.id)
	}
	r.kind.Lineage.Hear(r.id, r.image)
	return r.checkRunnable()
}

func (r *stateRead) audit() audit {
	return audit{shard: r.shard, id: r.id, kind: r.kind, probed: true}
}

func (r *stateRead) build(ctx context.Context) (err error) {
	if r.expire != nil {
		return r.saveBeginning(ctx)
	}
	if r.asked.replay {
		r.finding, err = r.audit().replayAll(ctx, r)
	} else {
		err = r.rebuild(ctx)
	}
	if err != nil {
		return err
	}
	snapshot, err := r.encode(r.kind.Shown)
	if _, large := errors.AsType[decide.StateTooLargeError](err); large {
		return refusal.New(refusal.TooLarge, "%v", err)
	} else if err != nil {
		return r.stopped(err)
	}
	r.version, r.data, r.built.bytes = snapshot.Version, snapshot.Data, len(snapshot.Data)
	return nil
}

func (r *stateRead) rebuild(ctx context.Context) error {
	if err := r.restore(ctx); err != nil {
		return err
	}
	return r.replay(ctx)
}

func (r *stateRead) encode(encoder func(*decide.View) (*tesselv1.Snapshot, error)) (*tesselv1.Snapshot, error) {
	view := r.built.view
	var snapshot *tesselv1.Snapshot
	if err := r.task(func(calls *decide.Calls) error {
		return r.call(calls, crashguard.EncoderSuspect, func() (err error) {
			snapshot, err = encoder(view)
			return err
		})
	}); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// restore starts from the newest snapshot that the code can use, or from an earlier read's state if that is newer.
func (r *stateRead) restore(ctx context.Context) error {
	for {
		if resumes, err := r.resumes(ctx); resumes || err != nil {
			r.built = r.earlier
			return err
		}
		snapshot := r.image.Snapshot
		state := r.shard.loader.auditor.settle(ctx, r.audit(), r.kind.Lineage.Of(snapshot), snapshot)
		if kind.IsStart(snapshot) || !r.shard.PassesOver(r.kind, state) {
			switch unusable, err := r.start(); {
			case err != nil:
				return err
			case unusable == nil:
				r.built.view.Provenance = state
				return nil
			case kind.IsStart(snapshot):
				return r.stopped(unusable)
			}
		}
		if err := r.fetch(ctx, snapshot.Position); err != nil {
			return err
		}
	}
}

// start restores the image's snapshot, or says why that is of no use.
func (r *stateRead) start() (unusable, _ error) {
	view, snapshot := new(decide.View), r.image.Snapshot
	var failure error
	if err := r.task(func(calls *decide.Calls) error {
		return r.call(calls, crashguard.SnapshotSuspect(snapshot.GetPosition()), func() error {
			failure = view.Restore(r.kind.ForReaders, snapshot)
			return nil
		})
	}); err != nil {
		return nil, r.stopped(err)
	}
	if failure == nil {
		r.built = built{view, snapshot.GetPosition(), snapshot.GetHash(), len(snapshot.GetData())}
	}
	return failure, nil
}

// resumes reports whether the earlier state is past the image's snapshot, and of the same history.
func (r *stateRead) resumes(ctx context.Context) (bool, error) {
	from := r.earlier
	if len(from.hash) == 0 || r.kind.Lineage.Outdated(from.view.Provenance) || from.position < r.image.Snapshot.GetPosition() || from.position > r.image.Position {
		return false, nil
	} else if from.position == r.image.Position {
		return bytes.Equal(from.hash, r.image.Hash), nil
	}
	ask := &tesselv1.ReadJournalRequest{Subject: r.id, After: from.position - 1, AnyHistory: true, Limit: 1}
	answer, err := r.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
	if err != nil && refusal.From(err).Retryable() {
		return false, err
	}
	entries := answer.GetJournal().GetEntries()
	return len(entries) > 0 && bytes.Equal(entries[0].Hash, from.hash), nil
}

// checkRunnable keeps a reader from carrying code that kills processes from one host to the next.
func (r *stateRead) checkRunnable() error {
	for _, probe := range r.image.Trials {
		if probe.Input == pb.TrialInput_JOURNAL_INPUT && probe.Deaths() >= limits.Trials {
			return shard.SetAside(probe)
		}
	}
	if r.shard.guard.Blamed(r.id) {
		return refusal.New(refusal.Unavailable, "a server has just died as it built the state of %s", r.id)
	}
	if why := kind.CannotRead(r.kind.Code, r.image.Forms); why != "" {
		return r.stopped(errors.New(why))
	}
	return nil
}

func (r *stateRead) replay(ctx context.Context) error {
	b, page := &r.built, r.image.Tail
	for page = page[min(b.position-r.image.Snapshot.GetPosition(), uint64(len(page))):]; b.position < r.image.Position; page = nil {
		if len(page) == 0 {
			ask := &tesselv1.ReadJournalRequest{Subject: r.id, After: b.position, AfterHash: b.hash}
			if r.expire != nil {
				ask.Limit = uint32(min(r.image.Position-b.position, limits.PageItems))
			}
			answer, err := r.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
			if err != nil {
				return err
			}
			page = answer.GetJournal().GetEntries()
		}
		if len(page) == 0 || page[0].Entry.GetPosition() != b.position+1 {
			return refusal.New(refusal.Unavailable, "the shard did not give entry %d of %s", b.position+1, r.id)
		}
		next, entries := *b, page[:min(uint64(len(page)), r.image.Position-b.position)]
		if err := r.task(func(calls *decide.Calls) error { return r.apply(ctx, calls, &next, entries) }); err != nil {
			return r.stopped(err)
		}
		if *b = next; ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if len(b.hash) > 0 && !bytes.Equal(b.hash, r.image.Hash) {
		*b = built{}
		return refusal.New(refusal.Unavailable, "the journal of %s was replaced as it was read", r.id)
	}
	return nil
}

// apply stops between two entries if ctx ends.
func (r *stateRead) apply(ctx context.Context, calls *decide.Calls, to *built, entries []*tesselv1.JournalEntry) error {
	for ; len(entries) > 0 && ctx.Err() == nil; entries = entries[1:] {
		entry := entries[0].Entry
		if err := r.call(calls, crashguard.EntrySuspect(entry.Position), func() error { return to.view.Apply(entry.Position, entry.Events) }); err != nil {
			return err
		}
		to.position, to.hash, to.bytes = entry.Position, entries[0].Hash, to.bytes+entry.SizeVT()
	}
	return nil
}

// query is never relaxed, so that it sees all that was saved before it.
func (r *stateRead) query(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	q.Reader = true
	return r.shard.Cluster.Query(ctx, r.shard.Number, q)
}

// task runs the kind's code, and gives it up if it hangs. After a failure, the state is of no more use.
func (r *stateRead) task(work func(*decide.Calls) error) error {
	var failure error
	err := r.shard.guard.RunTask(crashguard.Task{Subject: r.id, What: crashguard.Read}, nil, r.suspect.Load, func(calls *decide.Calls) { failure = work(calls) })
	if err == nil {
		err = failure
	}
	if err != nil {
		r.built = built{}
	}
	return err
}

func (r *stateRead) call(calls *decide.Calls, suspect uint64, code func() error) (err error) {
	r.suspect.Store(suspect)
	if deadly := r.shard.guard.Bar(r.id, suspect); deadly != nil {
		return deadly
	}
	calls.Do(func() { err = code() })
	return err
}

func (r *stateRead) stopped(why error) error {
	if refusal.Is(why, refusal.Unavailable) {
		return why
	}
	return refusal.New(refusal.Stopped, "%s cannot build the state of %s: %v", r.shard.Self.Name, r.id, why)
}

// beginProbe refuses a read that rests. Otherwise end must follow, and say whether the code has run to its end.
func (r *stateRead) beginProbe(ctx context.Context) (end func(cleared bool), _ error) {
	if r.kind.Apart {
		return func(bool) {}, nil
	}
	return r.shard.guard.BeginRead(ctx, r.id, r.image, r.suspected)
}
