package host

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// belongsElsewhere refuses, for now, a command that this host lacks and another has. The journal's refusal would stand for good.
func (a *incarnation) belongsElsewhere(command string) *tesselv1.Refusal {
	h := a.table.host
	if h.hostOfCommand == nil || !kind.LacksCommand(a.kind.Code, command) {
		return nil
	}
	other := h.hostOfCommand(a.kind.Code.Name, command)
	if other == "" {
		return nil
	}
	why := fmt.Sprintf("its host %s lacks the command %q, which %s has", h.Self.Name, command, other)
	h.Stopped.Note(a.id, why, a.uptime())
	return refusal.New(refusal.NoHost, "%s", why)
}
