package tessel

import (
	"fmt"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fingerprint"
)

// Kind is the behaviour of the subjects whose state is an S.
type Kind[S any] struct {
	name      string
	snapshots *schema[S]
	events    map[string]func(state, twin *S, event *tesselv1.Event) error
	commands  map[string]func(*Decision, *S) error
	// internal has the names of the commands that callers may not send.
	internal  []string
	actions   map[string]actionHandlers[S]
	answers   map[kind.AnswerHandler]func(*Decision, *S) error
	dropsLate bool
	// reads and writes list the events and actions.
	reads, writes kind.Forms
	// printer is nil if a handler cannot change the state, or if that is unprintable and so always has a twin.
	printer     *fingerprint.Printer[S]
	unprintable bool
	// tampers says that a handler has changed some state. All take prints from then on, since a twin notices late.
	tampers atomic.Bool
	// inUse is set once other goroutines may be reading the maps.
	inUse atomic.Bool
}

// Define starts a kind. The zero S is the state of a subject with no events.
//
// Snapshots must keep all of S, so Define panics if JSON would lose part of it,
// such as an unexported field or an interface value. [Version] and [Upgrade]
// apply to the snapshots. One that no upgrade covers is passed over, and the
// state is rebuilt from the journal.
func Define[S any](name string, options ...Option) *Kind[S] {
	k := &Kind[S]{
		name:     name,
		events:   map[string]func(state, twin *S, event *tesselv1.Event) error{},
		commands: map[string]func(*Decision, *S) error{},
		actions:  map[string]actionHandlers[S]{},
		answers:  map[kind.AnswerHandler]func(*Decision, *S) error{},
	}
	k.must(subject.CheckLabel("the name", name))
	k.snapshots = defineSchema[S](k, snapshotRole, name, options)
	printer, safe := fingerprint.For[S]()
	k.printer, k.unprintable = printer, !safe
	return k
}

// Name is the middle part of the ids of the kind's subjects.
func (k *Kind[S]) Name() string { return k.name }

// Subject returns the id of the subject of this kind with that name.
func (k *Kind[S]) Subject(site, name string) string {
	return subject.ID{Site: site, Kind: k.name, Name: name}.String()
}

// must reports a mistake in a definition.
func (k *Kind[S]) must(err error) {
	if err != nil {
		panic(fmt.Errorf("tessel: kind %q: %w", k.name, err))
	}
}

// register files a handler under a schema's name and its aliases.
func register[S, T, H any](k *Kind[S], table map[string]H, s *schema[T], handler H) {
	if k.inUse.Load() {
		k.must(fmt.Errorf("%s is defined after the kind was first used", s))
	}
	for _, name := range s.names {
		k.must(subject.CheckName(s.role.noun+" name", name))
		if _, taken := table[name]; taken {
			k.must(fmt.Errorf("%s name %q is used twice", s.role.noun, name))
		}
		table[name] = handler
	}
	if s.role.permanent {
		declare(k, s)
	}
}

// checkSubject checks that id names a subject of the given kind.
func checkSubject(id, kindName string) error {
	parsed, err := subject.Parse(id)
	if err == nil && parsed.Kind != kindName {
		return fmt.Errorf("subject %q is not of kind %q", id, kindName)
	}
	return err
}
