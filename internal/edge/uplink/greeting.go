package uplink

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Mark tells a tractor's link from the other connections to an API port.
const Mark = "TUP"

// greeting is Mark, the tractor's newest version, and its oldest.
func greeting(speaks version.Range) []byte {
	return append([]byte(Mark), byte(speaks.Newest), byte(speaks.Oldest))
}

// ReceiveGreeting tells the tractor which version the link speaks, or refuses it.
func (w *Wire) ReceiveGreeting() error {
	start, err := w.take(len(Mark) + 1)
	if err != nil {
		return err
	}
	theirs := version.Range{Newest: version.Of(uint32(start[len(Mark)]))}
	if version.TooOld(theirs.Newest) { // The rest of its greeting may never come.
		return refusal.New(refusal.Invalid, "the tractor runs version %d of Tessel, and this server takes only %v; upgrade the tractor, which keeps its steps until then",
			theirs.Newest, version.WithTractors)
	}
	oldest, err := w.take(1)
	if err != nil {
		return err
	}
	theirs.Oldest = uint32(oldest[0])
	agreed, ok := version.WithTractors.Agree(theirs)
	if !ok {
		return refusal.New(refusal.Invalid, "the tractor speaks %v, and this server %v; servers are upgraded before tractors", theirs, version.WithTractors)
	}
	w.Send(&pb.Down{Version: agreed})
	return nil
}
