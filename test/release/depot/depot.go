// Package depot is the application of the tests of upgrades. It is also built
// against the first release, so it may use only that release's API.
package depot

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tessel-freight/tessel"
)

// Name is the kind's.
const Name = "depot"

// State counts a subject's notes.
type State struct{ Notes int }

// Order is the one command that callers send. Every handler records a note.
type Order struct {
	// Note is recorded as it is, and names all else that the order asks for.
	Note string
	// To is sent "told NOTE", once and then Copies times more.
	To     string `json:",omitempty"`
	Copies int    `json:",omitempty"`
	// After sets a timer, which records "rang NOTE".
	After time.Duration `json:",omitempty"`
	// Lift opens a commitment, which ends in "lifted NOTE" or "dropped NOTE".
	Lift bool   `json:",omitempty"`
	Key  string `json:",omitempty"`
}

// Letter is a message or a timer, as the first build has it.
type Letter struct{ Text string }

// Note is the event, at version 1.
type Note struct{ Text string }

// Build is one variant of the application.
type Build struct {
	// Buggy handlers panic on a letter or an outcome whose text has "bug".
	Buggy bool
	// Noted defines the event and returns how to record it. It may be nil.
	Noted func(*tessel.Kind[State]) func(*tessel.Decision, string)
	// Hear defines the command for letters and returns how to send one. It may be nil.
	Hear  func(*tessel.Kind[State], func(*tessel.Decision, string)) Post
	Crane tessel.Performer[string]
}

// Post sends letters.
type Post struct {
	Tell     func(d *tessel.Decision, to, text string)
	Schedule func(d *tessel.Decision, timer string, due time.Time, text string)
}

// Noted defines the event with the type E.
func Noted[E any](wrap func(string) E, options ...tessel.Option) func(*tessel.Kind[State]) func(*tessel.Decision, string) {
	return func(k *tessel.Kind[State]) func(*tessel.Decision, string) {
		noted := tessel.Event(k, "noted", func(s *State, _ E) { s.Notes++ }, options...)
		return func(d *tessel.Decision, text string) { noted.Record(d, wrap(text)) }
	}
}

// Hear defines the command for letters with the type L.
func Hear[L any](wrap func(string) L, unwrap func(L) string, options ...tessel.Option) func(*tessel.Kind[State], func(*tessel.Decision, string)) Post {
	return func(k *tessel.Kind[State], handle func(*tessel.Decision, string)) Post {
		hear := tessel.Command(k, "hear", func(d *tessel.Decision, _ State, letter L) error {
			handle(d, unwrap(letter))
			return nil
		}, options...)
		return Post{
			Tell: func(d *tessel.Decision, to, text string) { hear.Tell(d, to, wrap(text)) },
			Schedule: func(d *tessel.Decision, timer string, due time.Time, text string) {
				hear.Schedule(d, timer, due, wrap(text))
			},
		}
	}
}

// Kind defines the kind as this build has it.
func (b Build) Kind() (tessel.Hostable, error) {
	if b.Noted == nil {
		b.Noted = Noted(func(text string) Note { return Note{text} })
	}
	if b.Hear == nil {
		b.Hear = Hear(func(text string) Letter { return Letter{text} }, func(l Letter) string { return l.Text })
	}
	k := tessel.Define[State](Name)
	note := b.Noted(k)
	handle := func(d *tessel.Decision, text string) {
		if b.Buggy && strings.Contains(text, "bug") {
			panic("a bug")
		}
		note(d, text)
	}
	post := b.Hear(k, handle)
	lift := tessel.Action(k, "lift", func(d *tessel.Decision, _ State, o tessel.Outcome[string]) {
		handle(d, map[bool]string{true: "lifted ", false: "dropped "}[o.Fulfilled]+o.Payload)
	})
	tessel.Command(k, "order", func(d *tessel.Decision, _ State, o Order) error {
		note(d, o.Note)
		for i := 0; o.To != "" && i <= o.Copies; i++ {
			post.Tell(d, o.To, "told "+o.Note)
		}
		if o.After > 0 {
			post.Schedule(d, o.Note, d.Now().Add(o.After), "rang "+o.Note)
		}
		if o.Key != "" {
			lift.Owe(d, o.Note, tessel.Key(o.Key))
		} else if o.Lift {
			lift.Owe(d, o.Note)
		}
		return nil
	})
	return k.Bind(lift.With(b.Crane))
}

// Crane makes a performer of a way to reach the crane, which answers "done", "busy", "closed" or anything else.
func Crane(ask func(ctx context.Context, verb, key, job string) string) tessel.Performer[string] {
	call := func(verb string) func(context.Context, tessel.Call[string]) ([]byte, error) {
		return func(ctx context.Context, c tessel.Call[string]) ([]byte, error) {
			answer := ask(ctx, verb, c.IdempotencyKey, c.Payload)
			err := fmt.Errorf("the crane says %q", answer)
			switch answer {
			case "done":
				return nil, nil
			case "busy":
				return nil, tessel.NotSent(err)
			case "closed":
				return nil, tessel.Failed(err)
			}
			return nil, err
		}
	}
	return declare(tessel.Performer[string]{Do: call("do"), Check: call("check")})
}
