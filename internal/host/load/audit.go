package load

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// audit compares one of a subject's snapshots with a replay. It builds its states as a reader does, and changes none that a subject runs on.
type audit struct {
	shard *Shard
	id    string
	kind  *kinds.Kind
	// probed says that a read's probe covers it already.
	probed bool
}

func (a audit) newRead() *stateRead { return &stateRead{shard: a.shard, id: a.id, kind: a.kind} }

// check gives the provenance of a state that goes on from a snapshot, or from the newest if that is nil. An error says that it could not tell.
func (a audit) check(ctx context.Context, snapshot *tesselv1.Snapshot) (*tesselv1.Provenance, error) {
	l, r := a.kind.Lineage, a.newRead()
	if snapshot == nil {
		if err := r.fetch(ctx, 0); err != nil {
			return nil, err
		} else if snapshot = r.image.Snapshot; snapshot == nil {
			return outdatedLike(nil), nil
		}
	}
	if a.shard.Policy.Provisional { // Its images are its own.
		if err := a.shard.loader.askForChanges(ctx, l, a.id); err != nil {
			return nil, err
		}
	}
	state := l.Of(snapshot)
	if !l.Unchecked(state) || l.Outdated(state) {
		return state, nil
	} else if found := a.shard.loader.auditor.recall(a.id, snapshot); found != nil {
		return found, nil
	}
	if err := a.fetchStart(ctx, r, snapshot); err != nil {
		return nil, err
	}
	found, err := a.compare(ctx, r, snapshot)
	if err == nil {
		a.shard.loader.auditor.remember(a.id, snapshot, found)
	}
	return found, err
}

// fetchStart gives a read the image of the snapshot before a long journal's, if that should lead to it, or else of the beginning.
func (a audit) fetchStart(ctx context.Context, r *stateRead, snapshot *tesselv1.Snapshot) error {
	if snapshot.Position > kind.ShortJournal {
		if err := r.fetch(ctx, snapshot.Position); err != nil {
			return err
		} else if from := r.image.Snapshot; kind.IsStart(from) || from.Version != snapshot.Version || a.kind.Lineage.Precedes(from, snapshot) {
			return nil
		}
	}
	return r.fetch(ctx, pb.BeforeAll)
}

// compare replays from the snapshot of a read's image, or from the beginning.
func (a audit) compare(ctx context.Context, r *stateRead, snapshot *tesselv1.Snapshot) (_ *tesselv1.Provenance, err error) {
	l, from := a.kind.Lineage, r.image.Snapshot
	if !kind.IsStart(from) && from.Version != snapshot.Version { // An upgrade is the application's word.
		return l.Vouched(snapshot.Provenance, false), nil
	}
	if !a.probed {
		var end func(cleared bool)
		if end, err = r.beginProbe(ctx); err != nil {
			return nil, err
		}
		defer func() { end(err == nil) }()
	}
	found, err := a.judge(ctx, r, snapshot)
	if refusal.Is(err, refusal.Stopped) { // The subject's own replay will show what fails.
		return outdatedLike(snapshot), nil
	}
	return found, err
}

func (a audit) judge(ctx context.Context, r *stateRead, snapshot *tesselv1.Snapshot) (*tesselv1.Provenance, error) {
	l, whole, restored := a.kind.Lineage, kind.IsStart(r.image.Snapshot), a.newRead()
	restored.image = &pb.Image{Snapshot: snapshot, Position: snapshot.Position, Hash: snapshot.Hash}
	theirs, err := restored.fold(ctx)
	if err != nil {
		return nil, err
	}
	upgraded := theirs.Version != snapshot.Version
	unusable, err := r.start()
	if err != nil {
		return nil, err
	} else if fits := unusable == nil && !upgraded; !whole && !fits { // An upgrade is the application's word.
		return l.Vouched(snapshot.Provenance, false), nil
	}
	r.image.Position, r.image.Hash = snapshot.Position, snapshot.Hash
	ours, err := r.fold(ctx)
	if err != nil {
		return nil, err
	}
	if same, err := r.same(ours, theirs); err != nil {
		return nil, err
	} else if same {
		return l.Vouched(snapshot.Provenance, whole), nil
	} else if !upgraded {
		a.noteDifference(snapshot)
	}
	return outdatedLike(snapshot), nil
}

func outdatedLike(snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	return &tesselv1.Provenance{Generation: snapshot.GetProvenance().GetGeneration(), Outdated: true}
}

func (a audit) noteDifference(snapshot *tesselv1.Snapshot) {
	a.shard.Log.Warn("a replay differs from a snapshot, so the kind's older snapshots are passed over", "subject", a.id, "position", snapshot.Position)
	a.kind.Lineage.NoteDifference(a.id, snapshot.Provenance, a.shard.Clock.Now())
	a.shard.loader.spreadChanges(a.kind.Lineage)
}

// replayAll builds a read's state from the journal's beginning, and says whether the snapshot of its image leads to the same.
func (a audit) replayAll(ctx context.Context, r *stateRead) (tesselv1.ReplayFinding, error) {
	l, newest := a.kind.Lineage, a.newRead()
	newest.image = r.image
	snapshot := newest.image.Snapshot
	if err := r.fetch(ctx, pb.BeforeAll); err != nil {
		return 0, err
	}
	r.image.Position, r.image.Hash = newest.image.Position, newest.image.Hash
	if err := r.rebuild(ctx); err != nil || kind.IsStart(snapshot) || l == nil {
		return tesselv1.ReplayFinding_SNAPSHOT_AGREES, err
	} else if l.Outdated(l.Of(snapshot)) {
		return tesselv1.ReplayFinding_SNAPSHOT_OUTDATED, nil
	}
	ours, err := r.encode((*decide.View).Snapshot)
	if err != nil {
		return 0, r.stopped(err)
	}
	if unusable, err := newest.start(); unusable != nil || err != nil {
		return tesselv1.ReplayFinding_SNAPSHOT_OUTDATED, err
	}
	theirs, err := newest.fold(ctx)
	if err != nil {
		return 0, err
	}
	if same, err := r.same(ours, theirs); same || err != nil {
		return tesselv1.ReplayFinding_SNAPSHOT_AGREES, err
	}
	a.noteDifference(snapshot)
	return tesselv1.ReplayFinding_SNAPSHOT_OUTDATED, nil
}

// fold encodes what the image's snapshot and entries add up to, whoever made that snapshot.
func (r *stateRead) fold(ctx context.Context) (*tesselv1.Snapshot, error) {
	if r.built.view == nil {
		if unusable, err := r.start(); err != nil {
			return nil, err
		} else if unusable != nil {
			return nil, r.stopped(unusable)
		}
	}
	if err := r.replay(ctx); err != nil {
		return nil, err
	}
	snapshot, err := r.encode((*decide.View).Snapshot)
	if err != nil {
		return nil, r.stopped(err)
	}
	return snapshot, nil
}

// same may run the kind's decoder.
func (r *stateRead) same(a, b *tesselv1.Snapshot) (bool, error) {
	var same bool
	if err := r.task(func(calls *decide.Calls) error {
		return r.call(calls, crashguard.SnapshotSuspect(r.image.Position), func() error {
			same = r.kind.Lineage.Same(a, b)
			return nil
		})
	}); err != nil {
		return false, r.stopped(err)
	}
	return same, nil
}
