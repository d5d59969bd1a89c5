package host

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// fetch reads an image and rebuilds the state from a standby, or else from the newest snapshot that restores.
func (l *load) fetch() error {
	a, id := l.a, hashmap.OfString(l.a.id)
	ask := &pb.Load{Subject: a.id, EventsOnly: a.table.host.provisional == nil}
	warm, _ := a.table.standbys.claim(id)
	defer a.table.standbys.release(id, warm)
	if warm != nil {
		ask.After, ask.AfterHash = warm.view.End()
	}
	for {
		l.run, l.image, l.view = a.table.run.Load(), nil, nil
		answer, readAt, err := a.timedQuery(&pb.Query{
			Relaxed: !l.strict, WantsValidity: a.table.host.provisional == nil, Query: &pb.Query_Load{Load: ask},
		})
		if err != nil {
			return err
		}
		if l.image = answer.GetImage(); l.image == nil {
			return refusal.New(refusal.Internal, "the shard gave no image of %s", a.id)
		}
		if after := l.image.After; after != 0 && after != ask.After {
			l.image = nil
			return refusal.New(refusal.Unavailable, "the shard's image of %s goes on from entry %d, which this host does not have", a.id, after)
		}
		l.clock, l.readAt = a.readShardClock(answer.Validity), readAt
		if !l.usable() {
			return nil
		}
		if l.view = decide.NewView(a.id, l.run, l.image); l.bare {
			return nil
		}
		if setAside := a.table.checkTrials(l.image); setAside != nil {
			return setAside
		}
		if err := a.checkReadable(l.image.Forms); err != nil {
			return err
		}
		forms := l.start(warm)
		if a.kind.code != nil {
			l.view.MarkNewForms(forms)
		}
		if l.image.After != 0 && l.image.After == l.image.Position {
			return nil // None of the kind's code runs, so it needs no trial.
		}
		if ask.SnapshotBefore == 0 {
			endTrial := l.restoreOnTrial()
			if endTrial == nil {
				return a.table.host.ctx.Err()
			}
			defer endTrial()
			defer a.table.host.watchRestore(a.id)()
		}
		if l.image.After != 0 {
			return l.replay(l.image.After)
		}
		snapshot := l.image.Snapshot
		if err = l.view.Restore(a.kind.Kind, snapshot); err == nil {
			return l.replay(snapshot.GetPosition())
		}
		if snapshot == nil {
			return a.stop("the state of %s cannot be made: %v", a.id, err)
		}
		a.table.host.log.Warn("a snapshot does not restore", "subject", a.id, "position", snapshot.Position, "error", err)
		ask = &pb.Load{Subject: a.id, EventsOnly: ask.EventsOnly, SnapshotBefore: snapshot.Position}
	}
}

// start uses up the subject's standby, which may be nil. It returns the forms that the shard is known to list.
func (l *load) start(warm *standby) kind.Forms {
	forms := kind.Forms(l.image.Forms)
	l.tail = tailAfter(l.image.Snapshot)
	if l.image.After != 0 {
		l.a.table.host.warmLoads.Add(1)
		l.tail = warm.tail
		if known := l.view.Continue(warm.view); len(forms) == 0 {
			forms = known
		}
	}
	if warm != nil {
		warm.view = nil
	}
	return forms
}

// usable reports whether the image shows the subject as this run's, or free for it.
func (l *load) usable() bool {
	authority := l.image.Authority
	if holder := authority.GetHolder(); holder != nil {
		return holder.Id == l.run
	}
	return authority.GetPinnedTo() == "" || authority.PinnedTo == l.a.Self().Name
}

// replay applies the entries after a position, up to the image's.
func (l *load) replay(at uint64) error {
	for page := l.image.Tail; at < l.image.Position; at, page = at+1, page[1:] {
		if len(page) == 0 {
			ask := &tesselv1.ReadJournalRequest{Subject: l.a.id, After: at}
			answer, err := l.a.table.query(&pb.Query{Relaxed: !l.strict, Query: &pb.Query_Journal{Journal: ask}})
			if err != nil {
				return err
			}
			page = answer.GetJournal().GetEntries()
		}
		if len(page) == 0 || page[0].Entry.GetPosition() != at+1 {
			return refusal.New(refusal.Unavailable, "the shard did not give entry %d of %s", at+1, l.a.id)
		}
		entry := page[0].Entry
		if err := l.view.Apply(entry.Position, entry.Events); err != nil {
			// The image does not list the events that the first release recorded, and a tractor's lists none.
			var needs kind.Forms
			needs.AddEvents(entry.Events)
			if unreadable := l.a.checkReadable(needs); unreadable != nil {
				return unreadable
			}
			return l.a.stop("entry %d of %s cannot be applied: %v", entry.Position, l.a.id, err)
		}
		l.tail.add(entry, entry.SizeVT())
	}
	if l.tail.worthMeasuring() {
		l.tail.measure(l.view)
	}
	return nil
}
