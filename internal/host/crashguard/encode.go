package crashguard

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/shard"
)

// encodeFor ends a task that encodes many states. By then its goroutine and its marks have cost next to nothing for each.
const encodeFor = 500 * time.Microsecond

// States is a list of states, each of which is borrowed only while it is encoded.
type States interface {
	Len() int
	// Subject may be called from any goroutine.
	Subject(i int) string
	// Borrow returns nil for one that is to be left out.
	Borrow(i int) *decide.View
	// GiveBack ends the loan. With errGivenUp, the encoder keeps the view.
	GiveBack(i int, snapshot *tesselv1.Snapshot, err error)
}

// EncodeSome encodes states from an index on, in one task, and returns the index of the next. It gets on by one at least.
func (s *Shard) EncodeSome(list States, from int) (next int) {
	var at atomic.Int64
	at.Store(int64(from))
	current := func() Task { return Task{list.Subject(int(at.Load())), Encoded} }
	err := s.watchTask(current, nil, func() uint64 { return EncoderSuspect }, func(calls *decide.Calls) {
		for i, began := from, time.Now(); i < list.Len() && (i == from || time.Since(began) < encodeFor); i++ {
			at.Store(int64(i))
			if view := list.Borrow(i); view != nil {
				snapshot, err := s.encode(calls, list.Subject(i), view)
				list.GiveBack(i, snapshot, err)
			}
		}
	})
	if err != nil {
		if marks := s.Policy.Marks; marks != nil {
			marks.Encoded()
		}
		list.GiveBack(int(at.Load()), nil, err)
	}
	return int(at.Load()) + 1
}

// encode is the one place where a kind's encoder is called. It does not call one that still hangs, or keeps killing the process.
func (s *Shard) encode(calls *decide.Calls, id string, view *decide.View) (snapshot *tesselv1.Snapshot, err error) {
	if s.stillHangs(Task{id, Encoded}) {
		return nil, errStillHung
	}
	var deadly *tesselv1.Refusal
	marks := s.Policy.Marks
	if marks != nil {
		deadly = marks.Encoding()
	} else {
		deadly = s.Bar(id, EncoderSuspect)
	}
	if deadly != nil {
		return nil, deadly
	}
	if view.SuspectEncoder(false) {
		if probe := s.Local(&pb.Trial{Subject: id, Input: pb.TrialInput_JOURNAL_INPUT}); probe != nil {
			defer probe.Unmark()
		}
	}
	if calls.Do(func() { snapshot, err = view.Snapshot() }); marks != nil {
		marks.Encoded()
	}
	s.stamp(snapshot, id, view)
	return snapshot, err
}

// Encode leaves the view to the encoder if it returns errGivenUp.
func (s *Shard) Encode(id string, view *decide.View) (*tesselv1.Snapshot, error) {
	one := &oneState{subject: id, view: view}
	s.EncodeSome(one, 0)
	return one.snapshot, one.err
}

type oneState struct {
	subject  string
	view     *decide.View
	snapshot *tesselv1.Snapshot
	err      error
}

func (*oneState) Len() int                  { return 1 }
func (o *oneState) Subject(int) string      { return o.subject }
func (o *oneState) Borrow(int) *decide.View { return o.view }

func (o *oneState) GiveBack(_ int, snapshot *tesselv1.Snapshot, err error) {
	o.snapshot, o.err = snapshot, err
}

// stamp gives a snapshot its view's provenance, if the site can read that.
func (s *Shard) stamp(snapshot *tesselv1.Snapshot, id string, view *decide.View) {
	if snapshot != nil && view.Provenance != nil && s.Format() >= shard.NamesMakers {
		snapshot.Provenance = s.KindOf(id).Lineage.Renewed(view.Provenance)
	}
}
