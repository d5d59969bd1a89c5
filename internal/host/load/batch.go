package load

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/standby"
)

// A failover brings hundreds of a shard's subjects at once, and nearly all have standbys that lack nothing.
// Those need no disk and none of the kind's code, so they are loaded together, on one goroutine.

// Batch is the loads of one such round. Its zero value is empty.
type Batch struct {
	loads []*Load
	warm  []*standby.Standby
	asks  []*pb.Load
	// marks says that the host has given one of them a local probe.
	marks bool
}

// Join adds a load to a batch, and returns its query. If the load may have to wait, it is started by itself, and has none.
func (t *Shard) Join(b *Batch, l *Load) *pb.Query {
	warm := t.standbys.ClaimAtOnce(l.Subject)
	if l.shard == nil {
		l.shard = t
	}
	if warm == nil || !b.suits(l, warm) || l.started.Swap(true) {
		t.standbys.Release(warm)
		t.pool.Submit(l)
		return nil
	}
	t.loader.Loads.Add(1)
	if warm.Tail.Changed && t.guard.Young() {
		warm.View.SuspectEncoder(true)
	}
	ask := &pb.Load{Subject: l.Subject, EventsOnly: true}
	ask.After, ask.AfterHash = warm.View.End()
	b.loads, b.warm, b.asks = append(b.loads, l), append(b.warm, warm), append(b.asks, ask)
	return l.query(ask)
}

// suits reports whether fetch would go on from a standby with no audit, and leave its encoder for later.
func (b *Batch) suits(l *Load, warm *standby.Standby) bool {
	guard, lineage := l.shard.guard, l.Kind.Lineage
	if l.Strict || warm.View == nil || lineage.Unchecked(warm.View.Provenance) || lineage.Outdated(warm.View.Provenance) || guard.Blamed(l.Subject) {
		return false
	}
	if b.marks || !warm.Tail.Changed || !guard.Young() {
		return true
	}
	// Only a blame tells one subject's mark from another's.
	if probe := guard.Local(l.probeNote()); probe != nil {
		probe.Unmark()
		b.marks = true
	}
	return b.marks
}

// Finish takes an answer or nil for each of a batch's queries. It returns the loads that have ended, whose owners it has not told.
// The rest go on by themselves.
func (t *Shard) Finish(b *Batch, answers []*pb.Answer) (ended []*Load) {
	readAt := t.Clock.Uptime()
	for i, l := range b.loads {
		if image := answers[i].GetImage(); image != nil && isWhole(image) && !image.MustEnrol {
			l.Err, ended = l.take(answers[i], readAt, b.asks[i], b.warm[i]), append(ended, l)
			t.standbys.Release(b.warm[i])
		} else {
			t.standbys.Release(b.warm[i])
			t.pool.Submit(base.JobFunc(l.try))
		}
	}
	return ended
}
