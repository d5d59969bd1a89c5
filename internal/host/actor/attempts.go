package actor

import (
	"iter"

	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// attempt is a release, from the step that writes it until its outcome is saved.
type attempt struct {
	calls.Call
	// next is for the list of its stage, and the others are for openAttempts.
	next, older, newer *attempt
	// setback is what its last call said, if that was not carried out.
	setback
	// granted is for an early release, and grant is what let that start, until a step is given it to record.
	saved, granted bool
	grant          *Grant
	// wakes is as in a request, for its outcome.
	wakes  uint32
	report calls.Report
	// step records its outcome.
	step InFlight
}

// underWay is a subject's attempts. It is all that a commitment needs whose call goes well, and is zero while there are none.
type underWay struct {
	attempts openAttempts
	// Those in ready wait only to be launched. Those in ended are of this epoch, and their outcomes need a step.
	ready, ended attemptList
	permits      executor.Permits
	// backlogged has, in order, the numbers of the young commitments that the host does not count as settling.
	backlogged []uint64
}

// waitForView reports whether any can go on only with a view.
func (c *underWay) waitForView() bool { return !c.ready.empty() || !c.ended.empty() }

// openAttempts are those that have not ended, in whatever stage. They end in any order.
type openAttempts struct{ oldest, newest *attempt }

func (o *openAttempts) empty() bool { return o.oldest == nil }

func (o *openAttempts) add(at *attempt) {
	if at.older, o.newest = o.newest, at; at.older == nil {
		o.oldest = at
	} else {
		at.older.newer = at
	}
}

func (o *openAttempts) remove(at *attempt) {
	if at.older == nil {
		o.oldest = at.newer
	} else {
		at.older.newer = at.newer
	}
	if at.newer == nil {
		o.newest = at.older
	} else {
		at.newer.older = at.older
	}
	at.older, at.newer = nil, nil
}

// all goes from the oldest. The one that it has reached may be removed.
func (o *openAttempts) all() iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		for at := o.oldest; at != nil; {
			newer := at.newer
			if !yield(at) {
				return
			}
			at = newer
		}
	}
}

func (o *openAttempts) has(commitment string) bool {
	for at := range o.all() {
		if at.Commitment.Id == commitment {
			return true
		}
	}
	return false
}
