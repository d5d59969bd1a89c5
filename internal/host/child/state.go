package child

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A state's events go to the child once they outweigh both the state and heldEventBytes. Each weighs its data and eventBytes.
const heldEventBytes, eventBytes = 4 << 10, 64

// They go sooner if the child, which copies the state at each, would copy heldCopyBytes. A standby's first step waits for that.
const heldCopyBytes = 64 << 20

// childKind implements kind.Kind.
type childKind struct {
	app        *App
	definition kindDefinition
	code       *tesselv1.KindCode
	actions    map[string]*actionDefinition
	outline    outline
	trailer    []byte
	// turn is set if the states are readers'.
	turn time.Duration
}

func (k *childKind) Name() string { return k.definition.Name }

func (k *childKind) New() kind.State { return &state{kind: k, text: k.definition.Initial} }

func (*childKind) ExactSince() uint32 { return version.ExactSnapshots }

// state is a subject's, as text. It holds events back until the child has to be asked anyway, so
// that a replay is a few calls, and a standby costs none for most steps. A bad event therefore shows late.
type state struct {
	kind      *childKind
	text      string
	held      []event
	heldBytes int
	// decided has the events of the last decision that are not yet applied, and next is the state after them.
	decided []*tesselv1.Event
	next    string
}

func (s *state) Apply(_ uint64, e *tesselv1.Event) error {
	if len(s.decided) > 0 && s.decided[0] == e {
		if s.decided = s.decided[1:]; len(s.decided) == 0 {
			s.set(s.next)
		}
		return nil
	}
	if why := kind.CannotRead(s.kind.code, kind.Forms{{Name: e.Type, Version: e.Version}}); why != "" {
		return errors.New(why)
	}
	s.held = append(s.held, event{Type: strings.Clone(e.Type), Version: e.Version, Data: string(e.Data)})
	if s.heldBytes += len(e.Data) + eventBytes; s.heldBytes > max(heldEventBytes, len(s.text)) || len(s.held)*len(s.text) >= heldCopyBytes {
		return s.catchUp()
	}
	return nil
}

func (s *state) set(text string) { *s = state{kind: s.kind, text: text} }

func (s *state) catchUp() error {
	if len(s.held) == 0 {
		return nil
	}
	return s.replace(&request{Op: opApply})
}

// replace takes the state that the child makes of this one.
func (s *state) replace(r *request) error {
	got, refused := s.ask(r)
	if refused != nil {
		return refused
	} else if got.State == "" {
		return fmt.Errorf("the app gave no state: %s", got.Stopped)
	}
	s.set(got.State)
	return nil
}

func (s *state) ask(r *request) (*answer, *tesselv1.Refusal) {
	r.Kind, r.State, r.Events, r.TurnMS = s.kind.Name(), s.text, s.held, s.kind.turn.Milliseconds()
	got, refused := s.kind.app.ask(r)
	if refused == nil { // After a failure it must start where it did, to be known again.
		s.text, s.held = r.State, r.Events
	}
	return got, refused
}
