package actor

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// KindCounts is what some saved steps of one kind did.
type KindCounts struct {
	Kind                                         *kinds.Kind
	Steps, Opened, Fulfilled, Cancelled, Doubted uint32
}

func (a *Subject) countByKind(f *InFlight) {
	c := a.scratch.countsOf(a.Kind)
	c.Steps++
	c.Doubted += f.doubts
	for _, change := range f.changes {
		switch {
		case change.opened != nil:
			c.Opened++
		case change.settled == nil:
		case change.settled.State == tesselv1.CommitmentState_FULFILLED:
			c.Fulfilled++
		default:
			c.Cancelled++
		}
	}
}

func (s *Scratch) countsOf(k *kinds.Kind) *KindCounts {
	for i := range s.ByKind {
		if s.ByKind[i].Kind == k {
			return &s.ByKind[i]
		}
	}
	s.ByKind = append(s.ByKind, KindCounts{Kind: k})
	return &s.ByKind[len(s.ByKind)-1]
}
