package standby

import (
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// Measure encodes a state to learn its size, and stashes it. It reports whether the view may still be used.
func (t *Shard) Measure(k *kinds.Kind, id string, view *decide.View, into *decide.Tail) (usable bool) {
	snapshot, err := t.guard.Encode(id, view)
	t.Stash(id, view, into, snapshot)
	into.Measured(&k.Size, snapshot, err)
	return !errors.Is(err, crashguard.ErrGivenUp)
}

// TryEncoder encodes a standby under the follower's mark. It leaves it without a view if the encoder hangs.
func (t *Shard) TryEncoder(s *Standby) {
	t.guard.Standbys.Count(t.Number, 1)
	defer t.guard.Standbys.Count(t.Number, -1)
	if !t.Measure(s.kind.Kind, s.subject, s.View, &s.Tail) {
		s.View = nil
	}
}

// Changed lends the states that have changed since they were measured, for a round of weighing.
func (t *Shard) Changed(round uint64) crashguard.States {
	return &changedStandbys{round: round, shard: t, all: t.takeUnweighed()}
}

// changedStandbys lends the states of standbys.
type changedStandbys struct {
	round uint64
	shard *Shard
	all   []*Standby
}

func (c *changedStandbys) Len() int { return len(c.all) }

func (c *changedStandbys) Subject(i int) string { return c.all[i].subject }

func (c *changedStandbys) Borrow(i int) *decide.View {
	standbys, s := c.shard, c.all[i]
	if i%fetchedAtOnce == 0 {
		standbys.prefetch(c.all[i:min(i+fetchedAtOnce, len(c.all))])
	}
	if !s.claim() {
		standbys.weighLater(s)
		return nil
	}
	if s.unweighed = s.Tail.Changed && s.Tail.SitsOut(s.subject, c.round); s.unweighed {
		standbys.weighLater(s)
	} else if standbys.guard.Blamed(s.subject) {
		s.View = nil
	} else if s.Tail.Changed {
		if standbys.guard.Standbys.Wary() {
			s.View.SuspectEncoder(true)
		}
		return s.View
	}
	standbys.Release(s)
	return nil
}

func (c *changedStandbys) GiveBack(i int, snapshot *tesselv1.Snapshot, err error) {
	s := c.all[i]
	c.shard.Stash(s.subject, s.View, &s.Tail, snapshot)
	if s.Tail.Measured(&s.kind.Size, snapshot, err); errors.Is(err, crashguard.ErrGivenUp) {
		s.View = nil
	}
	c.shard.Release(s)
}
