package nodetest

import (
	"sync/atomic"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// Tariff is one build of a kind whose state is a sum that is owed. The command open adds Deposit, lift adds Fee, and owed replies with the sum.
type Tariff struct {
	Build        uint64
	Fee, Deposit int
	// Applied counts the events that it applies, if it is not nil.
	Applied *atomic.Int64
}

// Hosted gives the kind a name.
func (t Tariff) Hosted(name string) kind.Hosted {
	k := tessel.Define[int](name)
	for command, price := range map[string]int{"open": t.Deposit, "lift": t.Fee} {
		event := tessel.Event(k, command, func(owed *int, _ tessel.None) {
			if *owed += price; t.Applied != nil {
				t.Applied.Add(1)
			}
		})
		tessel.Command(k, command, func(d *tessel.Decision, _ int, _ tessel.None) error {
			event.Record(d, tessel.None{})
			return nil
		})
	}
	tessel.CommandWithReply(k, "owed", func(_ *tessel.Decision, owed int, _ tessel.None) (int, error) { return owed, nil })
	hosted := k.Hosted()
	hosted.Maker = t.Build
	return hosted
}
