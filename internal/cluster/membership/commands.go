package membership

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// HostOfCommand names a host that is known to have a kind's command, or returns "".
func (v *View) HostOfCommand(kindName, command string) string {
	for _, name := range slices.Sorted(maps.Keys(v.Heard)) {
		if slices.Contains(v.Heard[name].GetCode().Kind(kindName).GetCommands(), command) {
			return name
		}
		for _, told := range v.Heard[name].GetWorkerCommands() {
			if told.Kind == kindName && slices.Contains(told.Commands, command) {
				return told.Worker
			}
		}
	}
	return ""
}

func (v *View) workerCommands() (list []*pb.WorkerCommands) {
	for _, name := range slices.Sorted(maps.Keys(v.Heard)) {
		if member := v.Heard[name]; member.Class != tesselv1.HostClass_SERVER {
			for _, code := range member.GetCode().GetKinds() {
				same := func(c *pb.WorkerCommands) bool { return c.Kind == code.Name && slices.Equal(c.Commands, code.Commands) }
				if len(code.Commands) > 0 && !slices.ContainsFunc(list, same) {
					list = append(list, &pb.WorkerCommands{Worker: name, Kind: code.Name, Commands: code.Commands})
				}
			}
		}
	}
	return list
}

// RelayCommands has a server tell each worker what the others can do, until ctx ends.
func (r *Roster) RelayCommands(ctx context.Context) {
	var told []*pb.WorkerCommands
	for {
		view, changed := r.Watch()
		if now := view.workerCommands(); !slices.EqualFunc(told, now, func(a, b *pb.WorkerCommands) bool { return proto.Equal(a, b) }) {
			told = now
			r.Announce(func(p *pb.Presence) { p.WorkerCommands = now })
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// Handlers narrows the view to the hosts that may have a command, if any of those could take the subject.
func (v *View) Handlers(id, kindName, command string) *View {
	if !v.Mixed(kindName) {
		return v
	}
	if able := v.without(func(m Member) bool { return kind.LacksCommand(m.GetCode().Kind(kindName), command) }); able.Choose(id, kindName, "") != "" {
		return able
	}
	return v
}
