package tessel

import (
	"bytes"
	"math/rand/v2"
	"reflect"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// A handler gets a copy of the state, but that shares its maps, slices and pointers. What it writes there is in no
// event, so it must reach no snapshot. See journal/bugs/a-handler-that-changed-its-state-corrupted-snapshots.md.

const (
	// A print that costs up to cheapPrint is taken around every handler.
	cheapPrint = 48
	// After costlyPrints of any other, less up to printsSpread, a state has paid for a twin. A failover loads
	// hundreds at once, which must not all make theirs together. See journal/a-failover-after-another.md.
	costlyPrints, printsSpread = 192, 128
)

// tamperGuard keeps one state's handlers out of its snapshots.
type tamperGuard[S any] struct {
	// twin is given every event, and no handler. While there is one, snapshots are of it, and prints are spared.
	twin   *S
	costly uint8
	// caught says that the twin has differed. The next decision reports it, and so has the subject loaded again.
	caught bool
}

// watch runs a handler, and reports a change even if that panics.
func (s *state[S]) watch(d *Decision) error {
	k, g := s.kind, &s.guard
	if g.caught {
		d.out.Tampered = true
		return s.handle(d)
	}
	if g.twin == nil && (k.unprintable || g.costly >= costlyPrints) {
		s.makeTwin()
	}
	if k.printer == nil || g.twin != nil && !k.tampers.Load() {
		return s.handle(d)
	}
	before := k.printer.Of(&s.value)
	if before.Cost > cheapPrint && !k.tampers.Load() {
		if g.costly == 0 {
			g.costly = rand.N[uint8](printsSpread)
		}
		g.costly++
	}
	defer func() {
		if d.out.Tampered = k.printer.Of(&s.value) != before; d.out.Tampered {
			k.tampers.Store(true)
		}
	}()
	return s.handle(d)
}

// makeTwin leaves a state that has no snapshot without one, for now.
func (s *state[S]) makeTwin() {
	s.guard.costly = 0
	if data, err := s.kind.snapshots.encode(&s.value); err == nil {
		if twin, err := s.kind.snapshots.decode(data); err == nil {
			s.guard.twin = &twin
		}
	}
}

// encode gives the state as its events alone have made it.
func (s *state[S]) encode() ([]byte, error) {
	k, g := s.kind, &s.guard
	if g.twin == nil {
		return k.snapshots.encode(&s.value)
	}
	data, twinErr := k.snapshots.encode(g.twin)
	// This is far cheaper than a second encoding, whose patches would also come in another order. What is unprintable may be other goroutines'.
	if twinErr != nil || !k.unprintable && reflect.DeepEqual(&s.value, g.twin) {
		return data, twinErr
	}
	if live, err := k.snapshots.encode(&s.value); err != nil || !bytes.Equal(live, data) && !k.sameState(live, data) {
		s.value, *g = *g.twin, tamperGuard[S]{caught: true}
		k.tampers.Store(true)
	}
	return data, nil
}

// Copies implements kind.Twinned.
func (s *state[S]) Copies() int {
	if s.guard.twin != nil {
		return 2
	}
	return 1
}

var _ kind.Twinned = (*state[int])(nil)
