package load

import (
	"errors"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/standby"
)

// fetch reads an image and rebuilds the state from a standby, or else from the newest snapshot that restores.
func (l *Load) fetch() error {
	t := l.shard
	ask := &pb.Load{Subject: l.Subject, EventsOnly: !t.Policy.Provisional}
	l.progress.due = time.Now().Add(progressEvery)
	warm := t.standbys.Claim(l.Subject)
	defer t.standbys.Release(warm)
	if warm != nil && (t.guard.Blamed(l.Subject) || !l.isSound(warm)) {
		warm.View = nil
	} else if warm != nil && warm.Tail.Changed && t.guard.Young() && !l.defersEncoder(warm.View) {
		t.standbys.TryEncoder(warm)
	}
	if warm != nil && warm.View != nil {
		ask.After, ask.AfterHash = warm.View.End()
	}
	for {
		answer, readAt, err := t.TimedQuery(l.Subject, l.query(ask))
		if err != nil {
			return err
		}
		if err := l.take(answer, readAt, ask, warm); !errors.Is(err, errBadSnapshot) {
			return err
		}
		ask = &pb.Load{Subject: l.Subject, EventsOnly: ask.EventsOnly, SnapshotBefore: l.Image.Snapshot.Position}
	}
}

// query begins a try, for the present run.
func (l *Load) query(ask *pb.Load) *pb.Query {
	t := l.shard
	if l.Run, l.Image, l.View = t.Run.Load(), nil, nil; !t.Policy.Provisional {
		ask.Run = l.Run
	}
	return &pb.Query{Relaxed: !l.Strict, WantsValidity: !t.Policy.Provisional, Query: &pb.Query_Load{Load: ask}}
}

// take makes a view of the shard's answer. warm may be nil.
func (l *Load) take(answer *pb.Answer, readAt time.Duration, ask *pb.Load, warm *standby.Standby) error {
	t := l.shard
	if l.Image = answer.GetImage(); l.Image == nil {
		return refusal.New(refusal.Internal, "the shard gave no image of %s", l.Subject)
	}
	if after := l.Image.After; after != 0 && after != ask.After {
		l.Image = nil
		return refusal.New(refusal.Unavailable, "the shard's image of %s goes on from entry %d, which this host does not have", l.Subject, after)
	}
	l.Kind.Lineage.Hear(l.Subject, l.Image)
	l.ShardClock, l.ReadAt = ShardClock{int64(answer.Validity.GetFromMs()) - t.Clock.Uptime().Milliseconds(), answer.Validity.GetTerm()}, readAt
	if !l.usable() {
		return nil
	}
	if l.Image.Authority.GetHolder() == nil {
		t.guard.TakeLingering(l.Subject, l.Image)
	}
	if l.View = decide.NewView(l.Subject, l.Run, l.Image); l.Bare {
		return nil
	}
	if err := l.checkRunnable(); err != nil {
		return err
	}
	if l.Image.MustEnrol {
		if err := t.enrol(l.Run); err != nil {
			return err
		}
	}
	// Without a state to rebuild, none of the kind's code runs.
	whole := isWhole(l.Image)
	if !whole {
		if err := l.awaitProbe(); err != nil {
			return err
		}
	}
	forms := l.start(warm)
	l.Tail.PassedOver = l.Tail.PassedOver || ask.SnapshotBefore != 0 || t.Policy.ResumesReplay()
	if l.Kind.Code != nil {
		l.View.MarkNewForms(forms)
	}
	if whole {
		return nil
	}
	return l.rebuild()
}

// isWhole reports whether an image ends where its asker's standby does.
func isWhole(image *pb.Image) bool { return image.After != 0 && image.After == image.Position }

// checkRunnable stops a subject that is set aside, or has an event or an unsettled action that this code does not read.
func (l *Load) checkRunnable() error {
	// The image would show this load's own probe as one more death.
	if l.probe == nil {
		if setAside := l.shard.guard.Quarantine(l.Image); setAside != nil {
			return setAside
		}
	}
	needs := kind.Forms(l.Image.Forms)
	for _, c := range l.Image.Commitments {
		needs.Add(true, c.Promise.GetAction(), c.Promise.GetVersion())
	}
	return l.checkReadable(needs)
}

// start uses up the subject's standby, which may be nil. It returns the forms that the shard is known to list.
func (l *Load) start(warm *standby.Standby) kind.Forms {
	forms := kind.Forms(l.Image.Forms)
	l.Tail = decide.TailAfter(l.Image.Snapshot)
	if l.Image.After != 0 {
		l.shard.loader.WarmLoads.Add(1)
		l.Tail = warm.Tail
		if known := l.View.Continue(warm.View); len(forms) == 0 {
			forms = known
		}
	}
	if warm != nil {
		warm.View = nil
	}
	return forms
}

// usable reports whether the image shows the subject as this run's, or free for it.
func (l *Load) usable() bool {
	authority := l.Image.Authority
	if holder := authority.GetHolder(); holder != nil {
		return holder.Id == l.Run
	}
	return !authority.GetRetired() && (authority.GetPinnedTo() == "" || authority.PinnedTo == l.shard.Self.Name)
}

// isSound reports whether a load may go on from a standby, which it audits first if that rests on another build's snapshot.
func (l *Load) isSound(s *standby.Standby) bool {
	if s.View == nil {
		return false
	}
	s.View.Provenance = l.shard.loader.auditor.settle(l.shard.Ctx, audit{shard: l.shard, id: l.Subject, kind: l.Kind}, s.View.Provenance, nil)
	return !l.Kind.Lineage.Outdated(s.View.Provenance)
}
