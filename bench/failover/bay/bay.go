// Package bay is a typed kind for the failover benchmark: a storage bay whose state can be made large.
// It uses only what the first release exported, so that both can host it.
package bay

import (
	"fmt"

	"github.com/tessel-freight/tessel"
)

// SlotBytes is about what one slot adds to a snapshot.
const SlotBytes = 64

type (
	// Bay is the state.
	Bay struct {
		Slots []Slot
		// Events counts the events, of which the last is at LastAt.
		Events, LastAt uint64
	}
	// Slot is one place in a bay.
	Slot struct {
		Container string
		Kilograms int
		Tier      int
	}
	// Append is the one command. It replies with the number of events.
	Append struct {
		Payload []byte
		// After, if set, must not be before the last event.
		After *uint64
		// Slots is how many the bay must have from now on.
		Slots int
	}
	// Appended is the one event.
	Appended struct {
		Payload  []byte
		Position uint64
		Slots    int
	}
)

// The kind, with its event and its command.
var (
	Kind    = tessel.Define[Bay]("bay")
	Event   = tessel.Event(Kind, "appended", (*Bay).apply)
	Command = tessel.CommandWithReply(Kind, "append", decide)
)

func (b *Bay) apply(e Appended) {
	for n := len(b.Slots); n < e.Slots; n++ {
		b.Slots = append(b.Slots, Slot{Container: fmt.Sprintf("TSLU%07d-%06d", n, e.Position), Kilograms: 20_000 + n%9000, Tier: n % 5})
	}
	b.Events, b.LastAt = b.Events+1, e.Position
	if len(b.Slots) > 0 {
		b.Slots[b.Events%uint64(len(b.Slots))].Kilograms++
	}
}

func decide(d *tessel.Decision, b Bay, a Append) (uint64, error) {
	if a.After != nil && (*a.After < b.LastAt || *a.After > d.Position()) {
		return 0, tessel.Refuse("overtaken", "the last event is at %d", b.LastAt)
	}
	Event.Record(d, Appended{Payload: a.Payload, Position: d.Position() + 1, Slots: a.Slots})
	return b.Events + 1, nil
}
