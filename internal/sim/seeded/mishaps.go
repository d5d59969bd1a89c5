package seeded

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

const (
	// menderKind has subjects whose work goes wrong in the ways that only an operator can mend.
	menderKind = "mender"
	menders    = 3
	// mistyped is in a site that does not exist.
	mistyped = "nroth/" + menderKind + "/0"
)

// chore is a hoist, or a note for another subject.
type chore struct {
	Name string
	// To is "" for a hoist.
	To string
	// Poisoned makes the receiver's handler fail.
	Poisoned bool
	// A hoist loses so many calls on their way, and then perhaps the reply. Try counts its commitments.
	LostCalls, Try      int
	LosesReply, HasAKey bool
}

// mishaps is that kind with its crane, which cannot be checked.
type mishaps struct {
	hosted kind.Hosted
	do     *tessel.CommandType[chore, tessel.None]

	mu sync.Mutex
	// ran is false for a key that the operator has closed at the crane.
	ran map[string]bool
	// hoisted counts by chore.
	hoisted map[string]int
}

// The events of a mender, whose data is a chore's name.
const sentEvent, notedEvent, hoistedEvent = "sent", "noted", "hoisted"

func newMishaps() *mishaps {
	m, mender := &mishaps{ran: map[string]bool{}, hoisted: map[string]int{}}, tessel.Define[tessel.None](menderKind)
	nothing := func(*tessel.None, string) {}
	sent, noted, hoisted := tessel.Event(mender, sentEvent, nothing), tessel.Event(mender, notedEvent, nothing), tessel.Event(mender, hoistedEvent, nothing)
	var hoist *tessel.ActionType[tessel.None, chore]
	owe := func(d *tessel.Decision, c chore) {
		if c.Try++; c.HasAKey {
			hoist.Owe(d, c, tessel.Key(fmt.Sprint(c.Name, " ", c.Try)))
		} else {
			hoist.Owe(d, c)
		}
	}
	hoist = tessel.Action(mender, "hoist", func(d *tessel.Decision, _ tessel.None, o tessel.Outcome[chore]) {
		// A call that the operator's closing turns away may report that before the ruling comes.
		if o.NotStarted || !o.Fulfilled && o.Basis == tessel.ByReport {
			owe(d, o.Payload)
		} else if o.Fulfilled {
			hoisted.Record(d, o.Payload.Name)
		}
	})
	note := tessel.Command(mender, "note", func(d *tessel.Decision, _ tessel.None, c chore) error {
		if noted.Record(d, c.Name); c.Poisoned {
			return errors.New("it is poisoned")
		}
		return nil
	})
	m.do = tessel.Command(mender, "do", func(d *tessel.Decision, _ tessel.None, c chore) error {
		if sent.Record(d, c.Name); c.To == "" {
			owe(d, c)
		} else {
			note.Tell(d, c.To, c)
		}
		return nil
	})
	bound, err := mender.Bind(hoist.With(tessel.Performer[chore]{KeyHome: tessel.EachSite, Do: m.hoist}))
	if err != nil {
		panic(err) // Only a mistake in the lines above fails.
	}
	m.hosted = bound.Hosted()
	return m
}

func (m *mishaps) hoist(_ context.Context, call tessel.Call[chore]) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := call.Payload
	if ran, known := m.ran[call.IdempotencyKey]; known && !ran {
		return nil, tessel.Failed(errors.New("the key is closed"))
	}
	if c.Try <= c.LostCalls {
		return nil, errors.New("the call was lost")
	}
	if m.ran[call.IdempotencyKey], m.hoisted[c.Name] = true, m.hoisted[c.Name]+1; c.LosesReply {
		return nil, errors.New("the reply was lost")
	}
	return nil, nil
}

// lookInto says whether a key has run. If it has not, it never will.
func (m *mishaps) lookInto(key string) (ran bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	ran = m.ran[key]
	m.ran[key] = ran
	return ran
}

func (m *mishaps) hoists(name string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.hoisted[name]
}
