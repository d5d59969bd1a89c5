package host

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// encodeFor ends an errand that encodes many states. By then its goroutine and its marks have cost next to nothing for each.
const encodeFor = 500 * time.Microsecond

// encodables is a list of states, each of which is borrowed only while it is encoded.
type encodables interface {
	len() int
	// subject may be called from any goroutine.
	subject(i int) string
	// borrow returns nil for one that is to be left out.
	borrow(i int) *decide.View
	// giveBack ends the loan. With errGivenUp, the encoder keeps the view.
	giveBack(i int, snapshot *tesselv1.Snapshot, err error)
}

// encodeSome encodes states from an index on, in one errand, and returns the index of the next. It gets on by one at least.
func (t *table) encodeSome(list encodables, from int) (next int) {
	var at atomic.Int64
	at.Store(int64(from))
	current := func() errand { return errand{list.subject(int(at.Load())), encoded} }
	err := t.watchErrand(current, nil, func() uint64 { return EncoderSuspect }, func(calls *decide.Calls) {
		for i, began := from, time.Now(); i < list.len() && (i == from || time.Since(began) < encodeFor); i++ {
			at.Store(int64(i))
			if view := list.borrow(i); view != nil {
				snapshot, err := t.encode(calls, list.subject(i), view)
				list.giveBack(i, snapshot, err)
			}
		}
	})
	if err != nil {
		if p := t.host.provisional; p != nil {
			p.Encoded()
		}
		list.giveBack(int(at.Load()), nil, err)
	}
	return int(at.Load()) + 1
}

// encode is the one place where a kind's encoder is called. It does not call one that still hangs, or keeps killing the process.
func (t *table) encode(calls *decide.Calls, id string, view *decide.View) (snapshot *tesselv1.Snapshot, err error) {
	if t.host.stillHangs(errand{id, encoded}) {
		return nil, errStillHung
	}
	var deadly *tesselv1.Refusal
	p := t.host.provisional
	if p != nil {
		deadly = p.Encoding()
	} else {
		deadly = t.barLingering(id, EncoderSuspect)
	}
	if deadly != nil {
		return nil, deadly
	}
	if view.SuspectEncoder(false) {
		if trial := t.host.localTrial(&pb.Trial{Subject: id, Input: pb.TrialInput_JOURNAL_INPUT}); trial != nil {
			defer trial.unmark()
		}
	}
	if calls.Do(func() { snapshot, err = view.Snapshot() }); p != nil {
		p.Encoded()
	}
	t.host.stamp(snapshot, id, view)
	return snapshot, err
}

// encodeState leaves the view to the encoder if it returns errGivenUp.
func (t *table) encodeState(id string, view *decide.View) (*tesselv1.Snapshot, error) {
	one := &oneState{id: id, view: view}
	t.encodeSome(one, 0)
	return one.snapshot, one.err
}

type oneState struct {
	id       string
	view     *decide.View
	snapshot *tesselv1.Snapshot
	err      error
}

func (*oneState) len() int                  { return 1 }
func (o *oneState) subject(int) string      { return o.id }
func (o *oneState) borrow(int) *decide.View { return o.view }

func (o *oneState) giveBack(_ int, snapshot *tesselv1.Snapshot, err error) {
	o.snapshot, o.err = snapshot, err
}
