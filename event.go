package tessel

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/deepcopy"
)

// EventType is the handle of a kind's event, whose data is an E.
type EventType[E any] struct{ schema *schema[E] }

// Event defines a fact that changes a subject's state. apply runs again
// whenever the state is rebuilt, so it must depend on its arguments alone.
func Event[S, E any](k *Kind[S], name string, apply func(state *S, event E), options ...Option) *EventType[E] {
	s := defineSchema[E](k, eventRole, name, options)
	if apply == nil {
		k.must(fmt.Errorf("%s has no apply function", s))
	}
	copyOf := deepcopy.For[E]()
	register(k, k.events, s, func(state, twin *S, stored *tesselv1.Event) error {
		event, err := s.read(stored.Version, stored.Data)
		if err != nil {
			return err
		}
		if twin == nil {
			apply(state, event)
			return nil
		}
		// A state may keep parts of its event, so a twin needs one of its own.
		var own E
		if copyOf != nil && !s.binary && stored.Version == s.version {
			own = copyOf(event)
		} else if own, err = s.read(stored.Version, stored.Data); err != nil {
			return err
		}
		apply(state, event)
		apply(twin, own)
		return nil
	})
	return &EventType[E]{s}
}

// Name is the type under which the event is stored.
func (e *EventType[E]) Name() string { return e.schema.name() }

// Record adds the event to a decision. It is applied after the handler
// returns, so the handler's own state does not change.
func (e *EventType[E]) Record(d *Decision, event E) {
	if data, ok := encodeOwn(d, e.schema, event); ok {
		stored := d.out.AddEvent()
		stored.Type, stored.Version, stored.Data = e.Name(), e.schema.version, data
	}
}

// Decode returns the events of this type in an entry of one of the kind's
// journals, in order and upgraded to the current version.
func (e *EventType[E]) Decode(entry *Entry) ([]E, error) {
	var events []E
	for _, stored := range entry.GetEvents() {
		if !e.schema.named(stored.Type) {
			continue
		}
		event, err := e.schema.read(stored.Version, stored.Data)
		if err != nil {
			return nil, fmt.Errorf("position %d: %w", entry.Position, err)
		}
		events = append(events, event)
	}
	return events, nil
}
