package load

import (
	"cmp"
	"errors"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// This file is the part of a load that runs the kind's code.

var errBadSnapshot = errors.New("the snapshot is of no use")

// rebuild brings the view's state up to the image. While the kind's code is slow, another load may have this one's place.
func (l *Load) rebuild() error {
	t := l.shard
	if l.Image.After == 0 {
		state := l.Kind.Lineage.Of(l.Image.Snapshot)
		l.View.Provenance = t.loader.auditor.settle(t.Ctx, audit{shard: t, id: l.Subject, kind: l.Kind}, state, l.Image.Snapshot)
		if !kind.IsStart(l.Image.Snapshot) && t.PassesOver(l.Kind, l.View.Provenance) {
			return errBadSnapshot
		}
	}
	var back func()
	slow := func() {
		if back != nil {
			return
		}
		if t.loader.slowLoads.Add(1) <= maxSlowLoads {
			back = t.pool.StepAside()
		} else {
			t.loader.slowLoads.Add(-1)
		}
	}
	if t.loader.costlyTurns != nil && l.costly() {
		slow()
		defer t.loader.awaitCostlyTurn()()
	}
	var failure error
	err := t.guard.RunTask(crashguard.Task{Subject: l.Subject, What: crashguard.Rebuilt}, slow, l.suspect.Load, func(calls *decide.Calls) { failure = l.restore(calls) })
	t.guard.Rebuilt()
	if back != nil {
		back()
		t.loader.slowLoads.Add(-1)
	}
	if err != nil {
		return l.stop("the state of %s cannot be rebuilt: %v", l.Subject, err)
	}
	return failure
}

// call runs the kind's code on a snapshot or an entry, unless that keeps killing the process.
func (l *Load) call(calls *decide.Calls, suspect uint64, code func()) (deadly *tesselv1.Refusal) {
	l.suspect.Store(suspect)
	if deadly = l.shard.guard.Rebuilding(l.Subject, suspect); deadly == nil {
		calls.Do(code)
		l.shard.guard.Rebuilt()
	}
	return deadly
}

func (l *Load) restore(calls *decide.Calls) error {
	if l.Image.After != 0 {
		return l.replay(calls, l.Image.After)
	}
	view, snapshot := l.View, l.Image.Snapshot
	var err error
	deadly := l.call(calls, crashguard.SnapshotSuspect(snapshot.GetPosition()), func() { err = view.Restore(l.Kind.Kind, snapshot) })
	switch {
	case deadly != nil:
		return l.stop("the state of %s at entry %d cannot be restored: %s", l.Subject, snapshot.GetPosition(), deadly.Reason)
	case err == nil:
		return l.replay(calls, snapshot.GetPosition())
	case snapshot == nil:
		return l.stop("the state of %s cannot be made: %v", l.Subject, err)
	case snapshot.Beginning && refusal.Is(err, refusal.Unavailable): // Its upgrade is in a child that is away.
		return err
	case snapshot.Beginning:
		return l.stop("the entries of %s through %d have expired, and this build cannot read their state: %v", l.Subject, snapshot.Position, err)
	}
	l.shard.Log.Warn("a snapshot does not restore", "subject", l.Subject, "position", snapshot.Position, "error", err)
	return errBadSnapshot
}

// replay applies the entries after a position, up to the image's.
func (l *Load) replay(calls *decide.Calls, at uint64) error {
	l.progress.position, l.progress.hash = at, nil
	for page := l.Image.Tail; at < l.Image.Position; at, page = at+1, page[1:] {
		if len(page) == 0 {
			ask := &tesselv1.ReadJournalRequest{Subject: l.Subject, After: at}
			answer, err := l.shard.Query(&pb.Query{Relaxed: !l.Strict, Query: &pb.Query_Journal{Journal: ask}})
			if err != nil {
				return cmp.Or(l.keepProgress(at), err)
			}
			page = answer.GetJournal().GetEntries()
		}
		if len(page) == 0 || page[0].Entry.GetPosition() != at+1 {
			return refusal.New(refusal.Unavailable, "the shard did not give entry %d of %s", at+1, l.Subject)
		}
		entry := page[0].Entry
		var err error
		if deadly := l.call(calls, crashguard.EntrySuspect(entry.Position), func() { err = l.View.Apply(entry.Position, entry.Events) }); deadly != nil {
			return l.stop("entry %d of %s cannot be applied: %s", entry.Position, l.Subject, deadly.Reason)
		}
		if refusal.Is(err, refusal.Unavailable) { // The kind's code is in a child that is away.
			return err
		} else if err != nil {
			// The image does not list the events that the first release recorded, and a tractor's lists none.
			var needs kind.Forms
			needs.AddEvents(entry.Events)
			if unreadable := l.checkReadable(needs); unreadable != nil {
				return unreadable
			}
			return l.stop("entry %d of %s cannot be applied: %v", entry.Position, l.Subject, err)
		}
		l.Tail.Add(entry, entry.SizeVT())
		if l.progress.hash = page[0].Hash; entry.Position == l.Image.Position {
			l.progress.hash = l.Image.Hash
		}
		if time.Now().After(l.progress.due) {
			if err := l.keepProgress(entry.Position); err != nil {
				return err
			}
		}
	}
	if !l.Tail.Changed || !l.suspectsEncoder() || l.defersEncoder(l.View) {
		l.Tail.Guess(&l.Kind.Size, l.View)
	} else if !l.shard.standbys.Measure(l.Kind, l.Subject, l.View, &l.Tail) {
		return l.encoderHangs()
	}
	return nil
}

// suspectsEncoder reports whether an earlier host may have died as it encoded this state. The next encoding
// must then be under a probe, so that its death counts. A failover to a standby is spared that, unless the host is young.
func (l *Load) suspectsEncoder() bool {
	return l.probe != nil || l.shard.Policy.Marks == nil && (l.shard.guard.Young() || l.Image.After == 0 && (l.Image.Fallen != nil || l.Image.AnotherFell))
}

// defersEncoder leaves a suspected encoding to a local probe, whenever it is next needed. It reports false if the
// subject may have no such probe, as when one has blamed it. The load then encodes the state, before any step clears the count.
func (l *Load) defersEncoder(view *decide.View) bool {
	probe := l.probe
	if probe == nil {
		if probe = l.shard.guard.Local(l.probeNote()); probe == nil {
			return false
		}
		probe.Unmark()
	}
	view.SuspectEncoder(probe.Local)
	return probe.Local
}

func (l *Load) encoderHangs() error {
	return refusal.New(refusal.Unavailable, "the state of %s is still with an encoder that hangs", l.Subject)
}

// A replay leaves a snapshot every progressEvery, or less often if that would take over one part in progressShare of its time.
const progressEvery, progressShare = 2 * time.Second, 10

// progress is how a long replay outlasts a failed read, its callers' patience and its host.
type progress struct {
	// position is that of the snapshot from which the next load would start, and due is when to leave another.
	position uint64
	due      time.Time
	// hash is that of the last entry applied. An image's tail may come without them.
	hash []byte
}

// keepProgress saves the state, which is as of a position, and waits for that. It fails only if the replay cannot go on.
func (l *Load) keepProgress(at uint64) error {
	t, began := l.shard, time.Now()
	if t.Ctx.Err() != nil || at == l.progress.position || len(l.progress.hash) == 0 || !t.HasRoomForSnapshot(&l.Tail) {
		return t.Ctx.Err()
	}
	snapshot, err := t.guard.Encode(l.Subject, l.View)
	if errors.Is(err, crashguard.ErrGivenUp) {
		return l.encoderHangs()
	}
	if l.Tail.Measured(&l.Kind.Size, snapshot, err); err == nil {
		snapshot.Position, snapshot.Hash = at, l.progress.hash
		base.Await(t.Ctx, t.SaveSnapshot(l.Subject, snapshot))
	}
	l.progress.position, l.progress.due = at, time.Now().Add(max(progressEvery, progressShare*time.Since(began)))
	return nil
}
