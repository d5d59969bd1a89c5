package actor

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// belongsElsewhere refuses, for now, a command that this host lacks and another has. The journal's refusal would stand for good.
func (a *Subject) belongsElsewhere(command string) *tesselv1.Refusal {
	if a.shard.HostOfCommand == nil || !kind.LacksCommand(a.Kind.Code, command) {
		return nil
	}
	other := a.shard.HostOfCommand(a.Kind.Code.Name, command)
	if other == "" {
		return nil
	}
	why := fmt.Sprintf("its host %s lacks the command %q, which %s has", a.shard.Self.Name, command, other)
	a.shard.Stopped.Note(a.ID, why, a.uptime())
	return refusal.New(refusal.NoHost, "%s", why)
}
