// Package errand checks the promises of retiring, through the public API alone. An errand is a subject
// that retires while requests, messages and questions are on their way to it. The black-box check and the seeded days both run some.
package errand

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel"
)

const kindName = "errand"

// A way is what retires an errand.
type way int

const (
	byRequest way = iota
	byMessage
	byTimer
	byOutcome
	byOperator
	ways
)

// note is the data of the kind's main command. Its text is recorded, and then its subject does what else it asks for.
type note struct {
	Text string
	// Then goes to the subject To, or else becomes a timer for Due.
	Then         *note
	To           string
	Due          time.Time
	Owes, Retire bool
	// Asks is a subject to put a question to.
	Asks      string
	Withdraws bool
}

var (
	kind  = tessel.Define[tessel.None](kindName)
	noted = tessel.Event(kind, "noted", func(*tessel.None, string) {})
	chore = tessel.Action(kind, "chore", func(d *tessel.Decision, _ tessel.None, _ tessel.Outcome[string]) { d.Retire() }).Harmless()
	take  = defineTake()
)

func defineTake() (take *tessel.CommandType[note, tessel.None]) {
	take = tessel.Command(kind, "take", func(d *tessel.Decision, _ tessel.None, n note) error {
		switch noted.Record(d, n.Text); {
		case n.To != "":
			take.Tell(d, n.To, *n.Then)
		case n.Then != nil:
			take.Schedule(d, "last", n.Due, *n.Then)
		case n.Asks != "":
			askOf(d, n)
		case n.Owes:
			chore.Owe(d, n.Text)
		}
		if n.Retire {
			d.Retire()
		}
		return nil
	})
	return take
}

// Kind is for every server to host.
func Kind() tessel.Hostable {
	bound, err := kind.Bind(chore.With(tessel.Performer[string]{KeyHome: tessel.EachSite, Do: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, nil }}))
	if err != nil {
		panic(err) // Only a mistake in the lines above fails.
	}
	return bound
}
