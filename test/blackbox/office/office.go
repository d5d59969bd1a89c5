// Package office is the black-box check's application, built on the public Go API alone. Its kinds take the same
// "append" as the built-in one, and can also send messages and set timers. Every handler records that it ran.
package office

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/tessel-freight/tessel"
)

// The kinds. Servers and tractors host Desk, and only workers host Clerk.
const (
	Desk  = "desk"
	Clerk = "clerk"
)

// The types of event. A Noted event holds what the caller sent; the others hold a Hearing, a Ringing or an Ending.
const (
	Noted   = "noted"
	Heard   = "heard"
	Rang    = "rang"
	Settled = "settled"
	Overdue = "overdue"
)

// Insult is the text of a letter that its receiver refuses, and the code of that refusal.
const Insult = "insult"

// Append is the one command that callers send. Without letters and alarms it suits the built-in kind too.
type Append struct {
	Events      []Note   `json:"events"`
	Commitments []Order  `json:"commitments,omitempty"`
	Letters     []Letter `json:"letters,omitempty"`
	Alarms      []Alarm  `json:"alarms,omitempty"`
	// Expected is for the built-in kind alone.
	Expected *uint64 `json:"expected_position,omitempty"`
}

// Note is an event to record.
type Note struct {
	Type string          `json:"type"`
	Data json.RawMessage `json:"data"`
}

// Order is a commitment to call the crane.
type Order struct {
	Target   string          `json:"target"`
	Key      string          `json:"key"`
	Data     json.RawMessage `json:"data"`
	Deadline time.Time       `json:"deadline,omitzero"`
}

// Letter is a message to send.
type Letter struct{ To, Text string }

// Alarm is a timer to set, or with no Due to cancel.
type Alarm struct {
	Name, Text string
	Due        time.Time
}

// Hearing records that a message was applied.
type Hearing struct{ From, Text string }

// Ringing records that a timer fired.
type Ringing struct {
	Name, Text string
	At         time.Time
}

// Ending records that a commitment's outcome or overdue handler ran.
type Ending struct {
	ID        string
	Fulfilled bool
}

// tally is the state, and the reply: how many events the subject has, of every type.
type tally struct {
	Events int `json:"events"`
}

func counted[E any](k *tessel.Kind[tally], name string) *tessel.EventType[E] {
	return tessel.Event(k, name, func(t *tally, _ E) { t.Events++ })
}

// mailboxes has each kind's command for messages.
type mailboxes map[string]*tessel.CommandType[string, tessel.None]

// Kind gives Desk or Clerk, whose actions call the crane at that address.
func Kind(name, crane string) (tessel.Hostable, error) {
	hear := mailboxes{}
	kinds := map[string]*tessel.Kind[tally]{Desk: tessel.Define[tally](Desk), Clerk: tessel.Define[tally](Clerk)}
	lifts := map[string]*tessel.ActionType[tally, json.RawMessage]{Desk: define(kinds[Desk], hear), Clerk: define(kinds[Clerk], hear)}
	return kinds[name].Bind(lifts[name].With(performer(crane)))
}

// define gives a kind its behaviour, and returns its one action.
func define(k *tessel.Kind[tally], hear mailboxes) *tessel.ActionType[tally, json.RawMessage] {
	noted, heard, rang := counted[json.RawMessage](k, Noted), counted[Hearing](k, Heard), counted[Ringing](k, Rang)
	settled, overdue := counted[Ending](k, Settled), counted[Ending](k, Overdue)

	hear[k.Name()] = tessel.Command(k, "hear", func(d *tessel.Decision, _ tally, text string) error {
		if text == Insult {
			return tessel.Refuse(Insult, "this letter is not welcome")
		}
		heard.Record(d, Hearing{d.From(), text})
		return nil
	})
	ring := tessel.Command(k, "ring", func(d *tessel.Decision, _ tally, text string) error {
		rang.Record(d, Ringing{d.Timer(), text, d.Now()})
		return nil
	})
	lift := tessel.Action(k, "crane", func(d *tessel.Decision, _ tally, o tessel.Outcome[json.RawMessage]) {
		settled.Record(d, Ending{o.ID, o.Fulfilled})
	}).OnOverdue(func(d *tessel.Decision, _ tally, o tessel.Owed[json.RawMessage]) {
		overdue.Record(d, Ending{ID: o.ID})
	})
	tessel.CommandWithReply(k, "append", func(d *tessel.Decision, t tally, a Append) (tally, error) {
		for _, n := range a.Events {
			noted.Record(d, n.Data)
		}
		for _, o := range a.Commitments {
			lift.Owe(d, o.Data, o.terms()...)
		}
		for _, l := range a.Letters {
			hear[strings.Split(l.To, "/")[1]].Tell(d, l.To, l.Text)
		}
		for _, alarm := range a.Alarms {
			if alarm.Due.IsZero() {
				d.CancelTimer(alarm.Name)
			} else {
				ring.Schedule(d, alarm.Name, alarm.Due, alarm.Text)
			}
		}
		return tally{t.Events + len(a.Events)}, nil
	})
	return lift
}

func (o Order) terms() []tessel.OweOption {
	terms := []tessel.OweOption{tessel.Deadline(o.Deadline)}
	if o.Key != "" {
		terms = append(terms, tessel.Key(o.Key))
	}
	return terms
}
