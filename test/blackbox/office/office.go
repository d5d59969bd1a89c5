// Package office is the black-box check's application, built on the public Go API alone. Its kinds take the same
// "append" as the built-in one, and can also send messages and set timers. Every handler records that it ran.
package office

import (
	"bytes"
	"encoding/json"
	"errors"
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

// The targets. Crane is always there, and the others have outages. Ledger drops repeats of a key, and a repeat does Sensor no harm.
const (
	Crane  = "crane"
	Hoist  = "hoist"
	Ledger = "ledger"
	Sensor = "sensor"
)

// Targets lists them all.
var Targets = []string{Crane, Hoist, Ledger, Sensor}

// Addresses says where Crane listens, and where the other targets do.
type Addresses struct{ Steady, Shaky string }

// URL is where a target takes calls, with "offer", or checks, with "check".
func (a Addresses) URL(target, verb string) string {
	if target == Crane {
		return "http://" + a.Steady + "/" + target + "/" + verb
	}
	return "http://" + a.Shaky + "/" + target + "/" + verb
}

// Fussy in an order's data makes its outcome handler fail until the order's deadline.
const Fussy = `"fussy":true`

// Bug makes a handler fail for a while, as code does that is later mended.
type Bug struct {
	Until  time.Time
	Panics bool
}

func (b *Bug) strike(d *tessel.Decision) error {
	if b == nil || !d.Now().Before(b.Until) {
		return nil
	}
	if b.Panics {
		panic("a bug that is not mended yet")
	}
	return errors.New("a bug that is not mended yet")
}

// Insult is the text of a letter that its receiver refuses, and the code of that refusal.
const Insult = "insult"

// Append is the one command that callers send. Without letters, alarms and a bug it suits the built-in kind too.
type Append struct {
	Events      []Note   `json:"events"`
	Commitments []Order  `json:"commitments,omitempty"`
	Letters     []Letter `json:"letters,omitempty"`
	Alarms      []Alarm  `json:"alarms,omitempty"`
	Bug         *Bug     `json:"bug,omitempty"`
	// Expected is for the built-in kind alone.
	Expected *uint64 `json:"expected_position,omitempty"`
}

// Note is an event to record.
type Note struct {
	Type string          `json:"type"`
	Data json.RawMessage `json:"data"`
}

// Order is a commitment to call a target.
type Order struct {
	Target   string          `json:"target"`
	Key      string          `json:"key"`
	Data     json.RawMessage `json:"data"`
	Deadline time.Time       `json:"deadline,omitzero"`
}

// Letter is a message to send.
type Letter struct {
	To, Text string
	Bug      *Bug
}

// Alarm is a timer to set, or with no Due to cancel.
type Alarm struct {
	Name, Text string
	Due        time.Time
	Bug        *Bug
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
type mailboxes map[string]*tessel.CommandType[Letter, tessel.None]

type action = tessel.ActionType[tally, json.RawMessage]

// Kind gives Desk or Clerk, whose actions call the targets at those addresses.
func Kind(name string, at Addresses) (tessel.Hostable, error) {
	hear := mailboxes{}
	kinds := map[string]*tessel.Kind[tally]{Desk: tessel.Define[tally](Desk), Clerk: tessel.Define[tally](Clerk)}
	actions := map[string]map[string]*action{Desk: define(kinds[Desk], hear), Clerk: define(kinds[Clerk], hear)}
	var bindings []tessel.Binding[tally]
	for _, target := range Targets {
		bindings = append(bindings, actions[name][target].With(performer(at, target)))
	}
	return kinds[name].Bind(bindings...)
}

// define gives a kind its behaviour, and returns its action for each target.
func define(k *tessel.Kind[tally], hear mailboxes) map[string]*action {
	noted, heard, rang := counted[json.RawMessage](k, Noted), counted[Hearing](k, Heard), counted[Ringing](k, Rang)
	settled, overdue := counted[Ending](k, Settled), counted[Ending](k, Overdue)

	hear[k.Name()] = tessel.Command(k, "hear", func(d *tessel.Decision, _ tally, l Letter) error {
		if err := l.Bug.strike(d); err != nil {
			return err
		}
		if l.Text == Insult {
			return tessel.Refuse(Insult, "this letter is not welcome")
		}
		heard.Record(d, Hearing{d.From(), l.Text})
		return nil
	})
	ring := tessel.Command(k, "ring", func(d *tessel.Decision, _ tally, a Alarm) error {
		rang.Record(d, Ringing{d.Timer(), a.Text, d.Now()})
		return a.Bug.strike(d) // A failure must drop what was recorded.
	})
	actions := map[string]*action{}
	for _, target := range Targets {
		actions[target] = tessel.Action(k, target, func(d *tessel.Decision, _ tally, o tessel.Outcome[json.RawMessage]) {
			settled.Record(d, Ending{o.ID, o.Fulfilled})
			if bytes.Contains(o.Payload, []byte(Fussy)) {
				_ = (&Bug{Until: o.Deadline, Panics: true}).strike(d)
			}
		}).OnOverdue(func(d *tessel.Decision, _ tally, o tessel.Owed[json.RawMessage]) {
			overdue.Record(d, Ending{ID: o.ID})
		})
	}
	actions[Ledger].Deduplicated(24 * time.Hour)
	actions[Sensor].Harmless()
	tessel.CommandWithReply(k, "append", func(d *tessel.Decision, t tally, a Append) (tally, error) {
		for _, n := range a.Events {
			noted.Record(d, n.Data)
		}
		for _, o := range a.Commitments {
			actions[o.Target].Owe(d, o.Data, o.terms()...)
		}
		for _, l := range a.Letters {
			hear[strings.Split(l.To, "/")[1]].Tell(d, l.To, l)
		}
		for _, alarm := range a.Alarms {
			if alarm.Due.IsZero() {
				d.CancelTimer(alarm.Name)
			} else {
				ring.Schedule(d, alarm.Name, alarm.Due, alarm)
			}
		}
		return tally{t.Events + len(a.Events)}, a.Bug.strike(d)
	})
	return actions
}

func (o Order) terms() []tessel.OweOption {
	terms := []tessel.OweOption{tessel.Deadline(o.Deadline)}
	if o.Key != "" {
		terms = append(terms, tessel.Key(o.Key))
	}
	return terms
}
