package edge

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// withinReach makes a handler fail if it sends a message that the tractor's credential does not
// allow. The site would not take that step, and every later one would wait behind it.
func withinReach(kinds []kind.Hosted, keys *pki.Keys) []kind.Hosted {
	if keys == nil {
		return kinds
	}
	kinds = slices.Clone(kinds)
	for i := range kinds {
		kinds[i].Kind = confinedKind{kinds[i].Kind, keys}
	}
	return kinds
}

type confinedKind struct {
	kind.Kind
	keys *pki.Keys
}

func (k confinedKind) New() kind.State { return confinedState{k.Kind.New(), k.keys} }

func (k confinedKind) Restore(version uint32, data []byte) (kind.State, error) {
	state, err := k.Kind.Restore(version, data)
	return confinedState{state, k.keys}, err
}

type confinedState struct {
	kind.State
	keys *pki.Keys
}

func (s confinedState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if refused := s.State.Decide(in, out); refused != nil {
		return refused
	}
	for _, message := range out.Messages {
		if message.GetAnswer() != nil {
			continue // It reaches only a subject that has asked.
		}
		if err := s.keys.Identity().CheckMessage(message.GetTo(), message.GetCommand()); err != nil {
			return refusal.New(refusal.HandlerFailed, "%v", err)
		}
	}
	return nil
}
