package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	targetsFile    = "targets"
	mostLeftBehind = 256
)

// recallTargets finds the addresses that this server's targets have had, and have no more. It returns what to store, if they have changed.
func (n *lifetime) recallTargets(presence *pb.Presence) *pb.Presence {
	if n.data == nil {
		return nil
	}
	last := new(pb.Presence)
	_ = n.data.Load(targetsFile, last) // Without it, the other servers know.
	present := slices.Collect(maps.Values(presence.Targets))
	left := slices.DeleteFunc(slices.AppendSeq(last.LeftTargets, maps.Values(last.Targets)), func(address uint64) bool { return slices.Contains(present, address) })
	presence.LeftTargets = left[max(len(left)-mostLeftBehind, 0):]
	if maps.Equal(last.Targets, presence.Targets) {
		return nil
	}
	return &pb.Presence{Targets: presence.Targets, LeftTargets: presence.LeftTargets}
}

// storeTargets waits for the site, since a folder must until then stay fit for a restore.
func (n *lifetime) storeTargets(ctx context.Context, targets *pb.Presence) {
	for (n.maps.Map() == nil || n.data.Save(targetsFile, targets) != nil) && syncx.Sleep(ctx, time.Second) {
		continue
	}
}
