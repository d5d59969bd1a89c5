package uplink

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Mark tells a tractor's link from the other connections to an API port.
const Mark = "TUP"

// greeting is Mark, the tractor's newest version, and its oldest. The first release's ends after the newest.
func greeting(speaks version.Range) []byte {
	return append([]byte(Mark), byte(speaks.Newest), byte(speaks.Oldest))
}

// ReceiveGreeting tells the tractor which version the link speaks, or refuses it.
func (w *Wire) ReceiveGreeting() error {
	start, err := w.take(len(Mark) + 1)
	if err != nil {
		return err
	}
	theirs := version.Range{Oldest: version.First, Newest: uint32(start[len(Mark)])}
	if theirs.Newest > version.First {
		oldest, err := w.take(1)
		if err != nil {
			return err
		}
		theirs.Oldest = uint32(oldest[0])
	}
	agreed, ok := version.WithTractors.Agree(theirs)
	if !ok {
		return refusal.New(refusal.Invalid, "the tractor speaks %v, and this server %v; servers are upgraded before tractors", theirs, version.WithTractors)
	}
	if agreed > version.First {
		w.Send(&pb.Down{Version: agreed})
	}
	return nil
}
