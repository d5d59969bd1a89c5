package load

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A beginning is the only truth about the entries that it stands for. So it comes from no snapshot and no incarnation,
// but from a replay of those entries, built as a reader's is. That wakes no subject, and moves none.

// SaveBeginning adds the state to an Expire that has one beginning, and saves that. A slow one goes on without its caller.
func (h *Loader) SaveBeginning(ctx context.Context, expire *pb.Expire) error {
	if len(expire.GetBeginnings()) != 1 {
		return refusal.New(refusal.Invalid, "a host makes one beginning at a time")
	}
	b := expire.Beginnings[0]
	_, err := h.read(ctx, asked{subject: b.Subject, beginsAt: b.Through}, expire)
	return err
}

func (r *stateRead) saveBeginning(ctx context.Context) error {
	defer func() { r.built = built{} }()
	b := r.expire.Beginnings[0]
	if err := r.auditDoomed(ctx, b); err != nil {
		return err
	}
	if change := r.kind.Lineage.RecentChange(r.shard.Clock.Now()); change != "" {
		return refusal.New(refusal.WrongState, "the kind's builds have just been found to differ, so neither may have the last word; %s", change)
	}
	first, err := r.replayTo(ctx, b)
	if first == nil {
		return err
	}
	first.Position, first.Hash, first.Provenance, first.Beginning = b.Through, b.Hash, nil, true
	if err := r.checkBeginning(ctx, b, first); err != nil {
		return err
	}
	whole := r.expire.CloneVT()
	whole.Beginnings[0].Snapshot = first
	if result := r.shard.Command(ctx, &pb.Command{Command: &pb.Command_Expire{Expire: whole}}); result == nil {
		return refusal.New(refusal.Unavailable, "the shard has not saved the beginning of %s", r.id)
	} else if result.Refusal != nil {
		return result.Refusal
	}
	return nil
}

// auditDoomed compares another build's snapshot that the beginning would replace. A sleeping subject has no other check.
func (r *stateRead) auditDoomed(ctx context.Context, b *pb.Beginning) error {
	l, doomed := r.kind.Lineage, r.image.Snapshot
	if l == nil || kind.IsStart(doomed) || doomed.Position > b.Through || doomed.Provenance.GetBuild() == l.Build || kind.Outdated(l.Known.Load(), doomed.Provenance, l.Build) {
		return nil
	}
	a := r.audit()
	from := a.newRead()
	from.asked.beginsAt = doomed.Position
	if err := a.fetchStart(ctx, from, doomed); err != nil {
		return err
	}
	_, err := a.compare(ctx, from, doomed)
	return err
}

// replayTo returns nothing if the subject has this beginning already.
func (r *stateRead) replayTo(ctx context.Context, b *pb.Beginning) (*tesselv1.Snapshot, error) {
	if err := r.fetch(ctx, pb.BeforeAll); err != nil || r.image.Snapshot.GetPosition() >= b.Through {
		return nil, err
	}
	r.built, r.image.Position, r.image.Hash = built{}, b.Through, b.Hash
	return r.fold(ctx)
}

// checkBeginning demands that a second replay leads to the same state, and that the snapshot gives that back.
func (r *stateRead) checkBeginning(ctx context.Context, b *pb.Beginning, first *tesselv1.Snapshot) error {
	r.built = built{}
	again, err := r.fold(ctx)
	if err != nil {
		return err
	}
	r.built, r.image = built{}, &pb.Image{Snapshot: first, Position: b.Through, Hash: b.Hash}
	restored, err := r.fold(ctx)
	if err != nil {
		return err
	}
	for _, other := range []struct {
		state *tesselv1.Snapshot
		why   string
	}{{again, "two replays of its entries lead to different states"}, {restored, "its snapshot does not give its state back"}} {
		if same, err := r.same(first, other.state); err != nil {
			return err
		} else if !same {
			return refusal.New(refusal.Stopped, "%s cannot have a beginning: %s", r.id, other.why)
		}
	}
	return nil
}
